# Resolving any number of forks

**The problem.** Each fork was held as its difference from the current state, so n forks took n² of memory. Where no member of ours could merge them, a 513th was soft-failed and its state was lost. Synapse counted 600 of 600.

**The choice.** Resolution needs only each key's values, and the events that are in some auth chains but not in all. One fork that visits each state finds both (`rooms/resolution/crowd.py`). The newest 64 states keep forks of their own, so that their events stay cheap.

| At 2,400 forks, in a trial | An event | The room's memory |
|---|---|---|
| 0.7.0 without its bound | 47 ms | 374 MB |
| **A summary** | 9.8 ms | 36 MB |

Folding the states [was inexact](bugs/folded-extremities-change-state.md), and [refusing forks](bugs/unmergeable-forks-exhaust-memory.md) lost them.

**The cost.** A summary cannot tell what one state added, so it is made again whenever one of its states ends. An event still takes time in proportion to the number of forks, and a trial with 9,600 did not end in 200 s. So past 256, each counts as 16 kB of the room's growth, and the room is frozen in the end. Under a large budget that is late.

Our events now also cite parked extremities behind a cut, from their skeletons. The repair of old folds has lost its bounds, and moves one extremity at a time.

**Tests.** The twin test runs with one and with two forks outside the summary. `tests/rooms/test_room_extremities.py` has 600 forks that nobody may merge.

## Parked extremities at a past moment

A soft-failed event is tested again by the extremities of its moment, which listed at most 64. With more, the present ones stood in, so a sender's later leave hid the event. From level 8 each extremity that ceases to be parked leaves a row that says when, until a cut finds no open gap. Listing them all in each moment lost: that costs every refused event a row as long as the list.

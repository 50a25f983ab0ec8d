# Forks that no member could merge cost time and memory without limit

**Found by** an independent tester of the fixes, a model: `rooms/unmergeable_forks_exhaust_memory`. It came with [the end of folding](folded-extremities-change-state.md).

**How it showed.** A remote admin forbade our member every event, even a repeated join, and sent forks. At 2,450 each took 114 ms, and the worker 463 MB.

**Cause.** Only a merge bounded the parked states, and a merge needs a member who may send something.

**Fix.** Past 512 parked states, twice the number at which a merge is forced, they are folded as before, and from then on at every 32.

**Cost.** In such a room the current state can again differ from the resolution of its forks, and `cairn verify` says so. The state at each event stays exact.

**Options that lost.** A 429 for new forks holds up their server's other rooms, and also the events that would merge them. Soft-failing them hides valid events.
Folding only at every 512 took up to 688 ms for an event after the first fold, since each attempt to merge made the resolver start again.

**Test.** `test_states_that_nobody_may_merge_are_bounded_all_the_same` in `tests/rooms/test_room_extremities.py`.

**Since 0.6.0,** what stayed open here is [fixed or a stated limit](../state-on-a-peers-word.md).

# The governor took a room's messages to be of one size

**Cause.** A room was offered as stretches of equally many events, each reckoned at an equal part of its bytes. With long messages first, a cut freed several times what was needed.

**Fix.** Stretches now hold equal bytes. The parts' indexes give runs of event numbers with their sizes, and `compaction/stretches.py` divides those. The reply keeps its form, so this needs no level.

| Option | Verdict |
|---|---|
| Have the shard stop a cut at what the governor reckoned | Built as a trial. It reads every part's index for each cut, and leaves the share of a room that is too young to cut a guess |
| Keep every extent of every part | The indexes' whole size in memory. Neighbours of like density are merged instead, so an even room has one run a part |

**Cost.** Within a block of 384 kB of JSON, messages still count alike. In an uneven room a stretch may end off a milestone, which costs a block from the vault.

## Measurements from before a cut

Both halves of `weights-lag-behind` were real.

- With recounts spaced out, a cut room of threads weighed 523 kB instead of 60. Rooms are now never weighed by a count that began before the shard's last cut. That costs at most one pass for each weighing. Scaling the room's own figure lost, as the shard's total stayed too high.
- A consent at level 6 wrote a record that did not say that floods were still guessed. Finalizing before the governor's next tick then cut what had been excused. The record now says so.

**Tests.** `tests/budget/test_weighing_rooms.py`, and `test_a_consent_just_before_finalizing_is_none_to_that_cut`.

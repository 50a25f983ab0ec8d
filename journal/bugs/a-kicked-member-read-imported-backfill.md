# A kicked member read later messages after a move from Synapse

**Found by** an independent tester of moves from Synapse, a model: `kicked_member_reads_later_messages`.

**How it showed.** Synapse had missed a kick and backfilled it later. After the move, the kicked member read the backfilled messages that followed it.

**Cause.** Shared history was readable up to the position at which the departure became current. An import stores backfill in its true place, before the step that makes the kick current.

**Fix.** `Sight` also hides an event whose own state holds the reader's departure, or any member event between their join and it. That needs no repair, so it covers those who moved in with 0.6.0.

Two options lost. Making a backfilled kick current during the import misses a backfill that stops short of the kick, and mends nothing already stored. Comparing event numbers misses a kick that raced a change of name.

**Cost.** A former member's reads look up their member event once more for each event. The state that they read is still the room's when the news arrived, as after any gap.

**Test.** `test_a_kicked_member_reads_nothing_that_was_backfilled_after_the_kick` in `tests/importing/test_nobody_gains_access.py`, which failed without the fix.

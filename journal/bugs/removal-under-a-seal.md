# A removal took "not counted" for "nothing left to move"

**Found by** an independent tester of moves, a model: `move/standby_node_remove_loses_data` and `move/rehearsal_ends_node_remove_early`.

**How it showed.** `cairn node remove` on a standby, or during a rehearsal, returned at once and erased the nodes. A third to a half of the
uploads could not be read. The standby's cutover still succeeded.

**Cause.** Unrepaired shards were counted only without a seal, and were otherwise 0. A mirror ignored what `mend` returned, and gave its
proof from a list of what it had once copied.

**Fix.** The count is made whenever the log answers, and is None otherwise. A shard that nobody vouches for is unrepaired. Only a counted zero ends
`remove`, `add --wait` and `replace --wait`, or makes the cluster healthy. Under a seal no catalogue is open, so a shard's planned owner judges every blob in its folder.
A removal also waits out a cutover's seal and an unfinished restore, which writes by the roster that it began with.

A mirror copies again each blob that cannot be read, and gives no proof while a needed blob lacks a fragment that the nodes which answer could hold.
`cairn move cutover` first has the standby read every fragment, outside the pause.

**Cost.** A cutover and a rehearsal begin with one read of the whole copy. A proof takes one more round trip to the new nodes. The calls between nodes changed.

**Twins.** A blob that was written for the old roster, and published only after the count: the removal now waits for staged blobs, and every count mends them too.
A tester of the operator's tools, a model, showed that one as `operations/remove_misses_snapshot_under_way`. A mirror that
restarted without a blob of its own manifest never fetched it: it does now.

**Options that lost.** Refusing `remove` during a move: a move can start during a removal. Having mirrors answer for their blobs: a retired cluster, and a standby
with half a restore, have none, and would never be ready.

**Tests.** `tests/move/test_move_hands_over_whole.py`, `tests/cluster/test_inspector.py`, and `test_shards_that_were_not_counted_promise_nothing` in `tests/cluster/test_health.py`.

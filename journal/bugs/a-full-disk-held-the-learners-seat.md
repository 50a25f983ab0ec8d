# A full disk held the only learner's seat

**Found by** an independent storage tester, a model: `storage/full_disk_blocks_every_rejoin`.

**How it showed.** A node with too little room for the log stayed at "catching up", and no other node that restarted could vote again.

**Cause.** The warden waited for any learner, with no test of progress, and one that failed asked again at once.

**Fix.** A joiner checks for room before it gives up its seat and copy, and rests after a failure (`node/etcd/joining.py`). It says when it has stalled, and the warden then gives the seat to the next.
Progress is the most bytes or the highest index so far, since a database shows in no index until it has all arrived, and a failed transfer starts again from nothing.

**Cost.** A join that failed is tried again after 1 to 30 s, not 0.2 s. A standing gains two fields.

**Tests.** Three in `tests/node/test_node_steps_aside.py`.

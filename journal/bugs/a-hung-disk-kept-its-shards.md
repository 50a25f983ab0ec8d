# A node whose disk hung kept its shards, and could not be removed

**Found by** an independent tester of the core, a model: `core/hung_disk_node_cannot_be_removed`.

**How it showed.** One node's file system was frozen. `cairn node replace` refused it as running, and `cairn node remove` waited for ever for its shards.

**Cause.** A worker's heartbeat needs no disk. It hears of a new roster, and is told to stop, only through its supervisor, which hung.

**Fix.** A worker whose supervisor has failed six calls running, about 15 s, leaves the cluster and ends. The supervisor starts it again if it wakes.

**Cost.** A supervisor that is paused by itself for that long now costs a failover.

**Option that lost.** Treating it as a slow link. The worker would stay in the view with its old roster, and a removal's reading of the fragments waits for every worker to have the new one.

**Test.** `test_a_node_whose_supervisor_hangs_gives_up_its_shards` in `tests/node/test_node_steps_aside.py`. It failed without the fix.

# A machine with the last release took a shard of an upgraded cluster

**Found by** an independent tester of operations, a model: `operations/old_node_takes_shards`. It came with the new version of calls, and was never released.

**How it showed.** A machine that was off during the upgrade came back. Its worker was given a shard that it could not open, and those rooms stopped.

**Cause.** Its calls were refused, but workers reach the log directly, and the log's stamp had not been raised.

**Fix.** The stamp is 3, so 0.4.0 stops with a message that names the formats. A move between the two releases is refused in the same way.

**Test.** `tests/cluster/test_older_workers.py`, seen to fail without the fix.

# `start.wait` did not end a wait for a dead node's ledger

**Found by** an independent tester, a model: `cluster/start_wait_ignores_ledgers`.

**How it showed.** After a power cut, a node voted and then died for good. No shard opened.

**Cause.** The setting was heeded only while the log had no leader.

**Fix.** The leader's supervisor declares a silent minority lost once a closed shard has waited so long for its ledgers, and at least 15 s, which no failover takes.

**Test.** `test_start_wait_also_ends_a_wait_for_a_dead_nodes_ledger` in `tests/node/test_node_unattended_start.py`. It failed without the fix.

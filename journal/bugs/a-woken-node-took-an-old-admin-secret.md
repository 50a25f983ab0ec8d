# A node that woke after a removal took the removed machine's admin secret

**Found by** an independent tester of the operator's tools, a model: `woken_node_takes_old_admin_secret`.

**How it showed.** A node was paused during a removal. Calls with the old secret that reached it as it woke made a lasting admin account.

**Cause.** The secret was compared with the node's outdated file. The request then waited for the shards, and went through once the node had taken up its reserve key.

**Fix.** The front reads the log, and compares again. A node replaces its secret before it takes up the key that lets it read. That costs a read for each call with the operator's secret. The dashboard and the metrics still need no log.

**Options that lost.** Workers that refuse the new key would be stranded if a command had installed it while the node was paused.

**Test.** `tests/operations/test_a_woken_nodes_admin_secret.py` forces the order. A test with real nodes missed the window.

# A cluster that was shrunk to one node could not grow

**Found by** an independent storage tester, a model: `storage/shrunk_to_one_cannot_grow`.

**How it showed.** `cairn node add` said that too many nodes were down, with none down.

**Cause.** It wanted a majority of the larger cluster running, which for one node is two.

**Fix.** One is enough there, as two nodes keep no spare fragment. That is safe now that [a node that never ran](a-joining-node-counted-as-a-lost-disk.md) is no lost disk.

**Twin.** With `up.restart_nodes` off, `cairn up` never started a new node that had the name of a removed one. The same test showed it.

**Cost.** Until the second node runs, records go through etcd, and a restart waits for that node.

**Test.** `test_a_cluster_that_was_shrunk_to_one_node_grows_again` in `tests/node/test_node_log_restarts.py`.

# A host name that led to another node counted that node twice

**Found by** an independent tester of the operator's tools, a model: `operations/alias_host_counts_twice`.

**How it showed.** `cairn node replace c --host localhost`, on a's machine, gave a healthy cluster with a node to spare. Losing that one machine stopped it.

**Cause.** Any certificate of the cluster's authority was accepted at any address, so nothing checked who answered.

**Fix.** A node's certificate already has its host as the roster gives it. Calls between nodes now check that, as etcd's always did. It covers reports, fragments, ledgers and
log recovery in one place. Such a node is down, and can be replaced again.

**Cost.** None. Status says only that the node is down, and not why.

**Options that lost.** Putting the node's name in each kind of answer, which leaves the next kind to forget it. Resolving names in the command, as DNS can change later.

**Test.** `tests/cluster/test_node_identity.py`.

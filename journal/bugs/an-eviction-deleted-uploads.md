# An eviction took a node's say in what is deleted

`cluster/eviction_deletes_uploads`, found by an independent tester of 0.6.0, a model.

**How it showed.** Twelve uploads that only d's file was keeping went within ten seconds of d's eviction.

**Cause.** The declaration of any node outside `roster.nodes` was deleted.

**Fix.** It moves to `c/proxies`, which has a stand-in for every node that may start and has no row, until that node is removed.

**Option that lost.** Leaving the row in place. The rows also say which nodes serve, for the lanes of sending and for the count of nodes that are down.

**Test.** `test_an_evicted_node_keeps_its_say_until_it_is_removed` in `tests/budget/test_agreed_settings.py`.

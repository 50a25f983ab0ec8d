# A node that was added and had never run kept the cluster from starting

**Found by** an independent tester, a model: `cluster/unstarted_node_counts_as_lost`.

**How it showed.** A fourth node was added, and a power cut then destroyed one of the three. `cairn node lost c d` was refused.

**Cause.** The command and the founding counted the roster, not the log's seats.

**Fix.** If every copy that is heard has too few voters for the newest nodes to have had a seat, those that the operator gives up are left out of the next generation. Such a start is always forced, so a node that did run keeps its data.

**Cost.** `start.wait` still needs a majority of the roster.

**Test.** `test_a_node_that_has_never_run_does_not_count_as_a_lost_disk` in `tests/node/test_node_unattended_start.py`. It failed without the fix.

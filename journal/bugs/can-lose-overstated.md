# `can_lose` counted processes, and not fragments

**Found by** an independent storage tester, a model: `storage/interrupted_remove_overstates_can_lose`,
`storage/can_lose_ignores_repair_while_one_is_down` and `storage/k28_healthy_over_blobs_known_lost`.

**How it showed.** Status promised a spare node after an interrupted removal, during a refill with another node down, and after `cairn verify` had found
blobs lost. Losing as many nodes as it allowed lost uploads.

**Cause.** The figure came from the log's voters. Fragments were counted only with every node up, and a shard once found whole stayed so until a node restarted.

**Fix.** Each blob must have as many spares as the staying nodes allow, less those that are down. `can_lose` is the lesser of that and the log's, and 0 unless
every shard has been found to meet it. Ledgers are on the same nodes, so the same bound holds for them. A verdict ends when any node's loss mark changes.
Status names a removal that is unfinished, and blobs that cannot be read.

**Cost.** Each look at the health makes one more call to each storage node. `can_lose` is 0 for a moment after any fault, until the count is in.

**Twins.** `cairn_can_lose_nodes` and the dashboard use the same figure. `cairn node lost` still allows for a minority of all storage nodes, leaving or not: it gives up
a log and a ledger, which have that many spares, and erases no fragment.

**Options that lost.** "Not counted means 0" alone gives 0 whenever a node is down. Making a lost upload an obstacle would hold `cairn up` and `cairn node remove` for ever,
so it ends `healthy` and leaves `ready`.

**Tests.** `tests/node/test_node_redundancy.py`, and `test_a_node_that_is_leaving_is_no_spare` in `tests/cluster/test_health.py`.
The test of a refill at first passed on 0.4.0 too, as the refill was quicker than its look at the status. It now holds the refill back, and fails there.

# Shut ports blamed neither of two nodes, or all of three

**Found by** an independent tester of fixes, a model. Both came with fixes of this release.

**How it showed.** Of two nodes, one whose worker's port was firewalled kept its shards, and requests for them through the other hung.
With the supervisor's port shut on two nodes of three, all three gave up their shards, two of them again and again, with pauses of a few seconds.

**Cause.** A peer that finds half of the nodes shut blames none, and one node is half of two.
A heartbeat says that its node can call a majority, but its reader asked of itself a majority that works both ways. So two nodes that fared alike each gave way to the other.

**Fix.** One shut peer always counts. A node ignores that word from its only peer if it finds that one shut too, so two nodes never blame each other.
A heartbeat counts only against a node that can call no majority itself. Of the three, only the one that reaches nobody now gives up its shards.

**Cost.** No new call or field. If the workers' ports of both of two nodes are shut, neither is blamed, as in larger clusters.

**Option that lost.** A heartbeat that vouches only for links that work both ways. Nobody would be blamed, so the node that reaches nobody would keep shards that it cannot archive, and [fill the log](node-that-reaches-no-peer-keeps-its-shards.md).

**Test.** `test_one_of_two_nodes_is_blamed_if_only_its_workers_ports_are_shut` and `test_heartbeats_blame_only_nodes_that_can_call_no_majority` in `tests/cluster/test_slow_links.py`.

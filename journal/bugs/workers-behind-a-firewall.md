# Shards stayed on a node whose workers nobody could call

**Found by** a reviewer, a model, by reading. A developer showed it on three nodes in network namespaces.

**How it showed.** A firewall dropped connections to one node's shard worker, and to none of its other ports. Requests for its shards through other nodes hung, and the shards never moved. `cairn status` named no node.

**Cause.** Heartbeats leave the worker, and the probes of links go to the supervisor. Nothing tried the workers' own ports.

**Fix.** A supervisor's answer to a probe lists the shard workers that have just reported to it. Each peer opens a TCP connection to them every two seconds, and if one fails says that it cannot call that node.
A node that a majority cannot call already gives up its shards. With the ports dropped or rejected, the held requests were answered after 12 and 10 s, and the shards came back once the rule was gone.

A tester of this fix, a model, found that an outage of DNS then had every node blamed, though all connections stayed up. So a port counts as shut only if the supervisor's takes a connection,
and a peer that finds half of the nodes shut blames none. The test's last two cases were seen to fail without that.

**Cost.** One connection from each other storage node to each shard worker every two seconds, with no handshake. A cluster on one machine makes none.

**Option that lost.** A call to each worker. A busy one would fail it, and overload would then take shards from every node.

**Test.** `test_a_node_whose_workers_ports_are_shut_is_blamed` in `tests/cluster/test_slow_links.py`. It uses what the fix added, so only the run on real nodes shows the failure without it.

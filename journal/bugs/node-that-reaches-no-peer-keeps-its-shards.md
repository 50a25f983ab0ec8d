# A node that reached no peer kept its shards, and filled the log

**Found by** an independent tester of the core, a model.

**How it showed.** One node of three could not call its peers' supervisors, while etcd's ports were open. It kept its shards and could archive nothing.
After 794 messages of 60 kB the log was crowded, and no node could write until the cut ended.

**Cause.** A node blames itself only if a majority is there, and it learned that only from replies to its own probes. With no reply at all, it took the others for dead.

**Fix.** A shard worker's heartbeat says whether its supervisor reaches a majority, and each worker tells its own supervisor what the other nodes' heartbeats say.
A node that keeps shards can read the log, so it always hears this. A view older than two seconds counts for nothing. The tester's script then took all 1,503 messages, also with the port cut both ways.

**Cost.** One more local call from each shard worker twice a second, and a field in its heartbeat. A node whose supervisor reaches nobody for 5 s, for whatever reason, now gives up its shards.

**Options that lost.**

- Putting the caller's word in its probe. That misses a port that is cut both ways.
- Taking a working log as proof of a majority. A port that is shut on every node, or overload everywhere, would blame them all.

**Test.** `test_a_node_that_reaches_no_peer_learns_of_the_majority_from_heartbeats` in `tests/cluster/test_slow_links.py`.

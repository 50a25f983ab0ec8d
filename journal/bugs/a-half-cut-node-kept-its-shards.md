# A node that reached only a minority kept its shards

**Found by** an independent tester of the core, a model: `core/half_cut_node_keeps_shards`.

**How it showed.** One node of five lost its links to three others, and kept the one to the log's leader. Uploads on its shards never worked, and its records filled the log until every send stopped. Status said healthy.

**Cause.** A heartbeat needs only the leader, and calls reach the worker by relay. A blob needs a majority, and nothing judged that.

**Fix.** Each reply to a link's probe says whether its sender reaches a majority. A node that cannot, for five seconds, while a peer says that it can, is treated as one with a slow link.
A probe counts against it only if a majority was there when the probe began. So a dead majority, or a slow start, blames nobody.

**Twin.** A node that can call out but cannot be called, as behind a firewall, took shards that nobody could reach (`core/unreachable_node_takes_shards`, from the same tester).
So the reply also says whether its sender fails to call back, and only contact in both directions counts. Shards can still go there for the few seconds before the verdict.
A firewall that shuts the workers' ports and leaves the supervisor's open is not noticed.

**Cost.** Two more fields in that reply, and the caller's name in the probe. The node's own clients still cannot download.

**Option that lost.** Relaying fragments would send all of that node's blobs through the one link that is left, and keep a node in service that cannot reach its ledgers.

**Test.** `test_a_node_that_misses_a_majority_which_is_there_is_blamed` in `tests/cluster/test_slow_links.py`. Its two cases that blame a node failed without the fix, and so did the twin's test after it.

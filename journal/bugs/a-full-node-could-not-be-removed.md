# A node whose disk was full could not be removed

**Found by** an independent storage tester, a model, by reading. A developer showed it on four nodes, with one node's writes of `cluster.json` made to fail.

**How it showed.** `cairn node remove` waited for the node to hand over its shards, for as long as it was watched.

**Cause.** A supervisor took up a roster only once it had stored it, so it never learned that it was leaving.

**Fix.** One that cannot store a roster in which it is leaving, or is gone, goes by it anyway.

**Cost.** None. Any other change of the roster still waits for room on that disk, as its workers read the file.

**Test.** `test_a_node_whose_disk_is_full_still_learns_that_it_is_leaving` in `tests/node/test_charter_damage.py`. It failed without the fix. With it, the removal on four nodes ended.

# A removal dropped the only good fragment

**Found by** an independent storage tester, a model: `storage/remove_drops_the_only_good_fragment`.

**How it showed.** Of three nodes, one had flipped bits that nothing had read. Removing another lost half of the uploads.

**Cause.** The removal judged by file names. Two nodes have no spare, so a stripe with two names on them was safe without being read.

**Fix.** The shards' owners read every fragment on the nodes that stay, which unlists the damaged ones. The nodes are dropped only on a count that began after that.

**Cost.** A removal reads the whole vault once. Run again after an interruption, it reads it again.

**Twins.** A dead node that is being removed may have the last fragment of a blob. The removal then waits, and says to start or replace it. A blob that
all nodes together cannot read holds no removal, unless a shard cannot be rebuilt without it. A rolling `replace` cannot read the disk that it replaces: unread damage
on a second node is then a second fault.

**Test.** `test_a_removal_first_finds_damage_that_nothing_has_read` in `tests/node/test_node_redundancy.py`.

# After a power cut, one dead machine kept the cluster down

K37, from the project's own papers. An independent storage tester, a model, saw it too. **Fixed where a start is safe. The rest is inherent.**

**Our wrong guess.** 0.5.0 proved on three nodes that no start is safe, and applied that to every size. But on twelve nodes a write is on seven, and at most five disks are old. One silent node leaves a good copy among the rest.

**Fix.** The log (`recovery._holds_every_write`) and each shard's ledgers (`ensembles.is_enough`) go on when the silent nodes, plus the restarted ones up to a largest minority, are fewer than a write's copies.
During a rejoin a write used to be on only six of eleven voters, so the old seat now stays, empty, until the new one votes. The rule still reads the real voters from the best copy, since a node that was just added has no seat.
`start.wait` forces a start for those who want one. It is off, because of the second world below.

**Cost.** While a node of twelve rejoins, the log needs seven of the other eleven, as when it is down, and not six. In an even cluster, the last node to boot joins as a learner.

## Why the rest is inherent

Let n nodes acknowledge a write once q have it, and let up to m disks be old. To serve with any m nodes down, q is at most n − m. After a power cut, s nodes are silent and s + m ≥ q.
Take the silent nodes, and enough of the others to make q: at most m more. The nodes that answer see the same disks in two worlds:

1. Nothing was written after those disks' state, and the silent nodes are dead.
2. Those q nodes alone acknowledged one more write. The ones among them that answer were rolled back, and the silent nodes are slow to boot.

The second has at most m bad disks, so the promise covers its write. Whatever starts in the first world starts in the second, and loses it. No timeout separates them, as a boot can be later than any, and no mark on a disk, as it is rolled back too.
With m the largest minority, q − m is 1 for odd n and 2 for even n. So s may be 0 or 1, which is what Cairn allows. Two nodes have no majority without both. Only state outside the disks, such as a TPM's counter, could do better.

**A second reader, a model, checked this proof, and it holds.** It needs no power cut: with r nodes restarted, put the lesser of r and m for m. So five nodes with two dead wait after one restart, even in the middle of an eviction.
It assumes that the silent nodes could vote. The rule also waited for a fourth node that had been added and never started, which nothing requires, and no longer does.
A fifth is still awaited, as it and two old disks could have held a later generation.

**Tests.** `tests/node/test_node_unattended_start.py`. The wait is asserted, in the second world, by `test_a_write_survives_the_schedule_on_which_stock_etcd_loses_it` in `tests/node/test_node_old_disks.py`.

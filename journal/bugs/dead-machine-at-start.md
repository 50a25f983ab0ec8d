# After a power cut, one dead machine keeps the cluster down

K37, from the project's own papers. An independent storage tester, a model, saw it too. **It is open, and no fix keeps the other promises.**

Take three nodes, of which a and b return after a power cut, with copies that agree. They see the same in two worlds:

1. c is dead, and a and b have every write. Starting is right.
2. a was down for the last writes, which b and c acknowledged. b's disk has gone back to before them, and c is slow to boot. Starting loses those writes, though only one disk is bad.

No timeout tells the two apart, as c can be later than any. A mark of a clean stop does not either, since an old disk can hold one.
A counter outside the disks would, such as a TPM or a witness on another site, and that is a new feature.

So the cluster waits, `cairn status` names the node, and `cairn node lost` is the operator's word that it is the first world.

**Test.** `tests/known_bugs/storage/test_dead_machine_keeps_the_cluster_down.py` shows the first world. The second is
`test_a_write_survives_the_schedule_on_which_stock_etcd_loses_it` in `tests/node/test_node_old_disks.py`, which any automatic start would fail.

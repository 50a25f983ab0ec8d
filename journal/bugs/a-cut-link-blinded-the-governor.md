# A cut link hid a node's growth from the governor

**Found by** an independent tester of the core, a model: `cut_link_blinds_governor`.

**How it showed.** With the link between two of three nodes cut, data passed its space in four runs of four, and the disks once held 1,839 MB of a budget of 1,800.

**Cause.** A node whose supervisor did not answer the governor counted at its last size, as if dead, while the others went on writing to it.

**Fix.** If such a node still has a worker in the view, the governor asks that worker for the node's disk. Calls to workers already take a detour round a cut link.

**Cost.** A reading takes up to 1.5 s more while a silent node is still in the view. A node that is cut off from the governor and has no worker in the view still counts at its last size.

**Test.** `tests/budget/test_a_node_behind_a_cut_link.py`, which was seen to fail without the fix.

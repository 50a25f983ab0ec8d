# Removing or replacing a node erased what it should have set aside

**Found by** an independent tester of fixes, a model.

**How it showed.** `cairn node remove`, which `cairn node lost` advises, deleted [`set-aside/`](paused-node-declared-lost.md). `cairn node replace` erased the log of such a node before it had made its copy.

**Cause.** Removal deleted the whole directory. Only the node itself made the copy, and a successor ignored declarations about earlier generations.

**Fix.** Both commands first do what the node would on its return, and spare the copy. If that fails, `replace` refuses, and `remove` leaves the directory and names it. A successor that starts on the old disk makes the copy too.

**Cost.** The operator must delete the copy. A node that was declared lost cannot be replaced in its own directory while that disk is full.

**Test.** `tests/node/test_node_declared_lost_returns.py`, seen to fail in all four ways without the fix.

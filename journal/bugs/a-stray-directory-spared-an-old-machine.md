# `cairn node replace` shut nothing out on a machine that had once tried the wrong name

**Found by** an independent tester, a model: `cluster/stray_directory_spares_old_machine`.

**How it showed.** The replaced machine's token worked, and it could export the signing key.

**Cause.** Any `nodes/NAME` was taken to show that this was the node's own machine, and a refused start leaves one.

**Fix.** A node marks its directory once it votes, or answers at the roster's address. Without the mark, the old machine is shut out. A refused first start also removes what it made.

**Cost.** Replacing a node on its own machine, with its directory emptied, now changes the secrets.

**Test.** `test_a_start_under_the_wrong_name_spares_no_machine` in `tests/operations/test_shutting_out_without_a_node.py`. It failed without the fix.

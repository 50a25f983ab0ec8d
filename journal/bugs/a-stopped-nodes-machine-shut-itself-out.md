# A removal cut off commands and backups on a stopped node's machine

**Found by** an independent tester, a model: `remove_from_stopped_nodes_machine`.

**How it showed.** `cairn node remove` there said that every node was down, and the continuous backup stopped. No release had this.

**Cause.** Only a node took up its [reserve key](a-down-node-kept-a-removed-machine-in.md).

**Fix.** A command does so for a node of its machine that is not running, at its start and every two seconds.

**Test.** `test_a_removal_can_be_given_on_a_stopped_nodes_machine` in `tests/operations/test_shutting_out_without_a_node.py`. It failed without the fix.

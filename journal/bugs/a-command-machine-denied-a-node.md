# On a machine that only runs commands, `cairn node lost` denied the awaited node

**Found by** an independent tester, a model: `cluster/lost_from_command_machine_is_refused`.

**How it showed.** The status said "waiting for e", and the command "There is no node e".

**Cause.** With no log, a command believed this machine's `cluster.json`.

**Fix.** Every command on such a machine first takes the newest roster from the nodes that answer.

**Test.** `test_a_command_machine_goes_by_the_nodes_that_answer` in `tests/operations/test_shutting_out_without_a_node.py`. It failed without the fix.

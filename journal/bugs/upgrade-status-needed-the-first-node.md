# `cairn upgrade status` failed whenever the first node was down

**Found by** an independent tester, a model: `backup/upgrade_status_needs_first_node`.

**How it showed.** It ended with "The cluster did not answer".

**Cause.** Its one read of the log was not retried, and a command tries the first member first.

**Fix.** It is retried.

**Test.** `test_a_command_machine_goes_by_the_nodes_that_answer` in `tests/operations/test_shutting_out_without_a_node.py`. It failed without the fix.

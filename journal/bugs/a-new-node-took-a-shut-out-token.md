# A new node accepted the admin token of a machine that was shut out

**Found by** an independent tester, a model: `cluster/new_node_takes_shut_out_token`.

**How it showed.** With the first node down, an export from the operator's directory had the old admin secret.

**Cause.** That directory asked only the first node, hid the failure, and never asked again.

**Fix.** Commands there ask every node until they have the new secret, and an export fails unless one answers.

**Cost.** A node that was exported so by 0.6.0 keeps that secret until the next removal, as it cannot be told from one that the operator chose.

**Test.** `test_a_command_machine_goes_by_the_nodes_that_answer` in `tests/operations/test_shutting_out_without_a_node.py`. It failed without the fix.

# A dead node's kernel delivered its old calls

**Found by** an independent tester with its own record of requests, a model: `record/dead_node_delivers_old_write`.

**How it showed.** A node was killed while its link was cut. Clients repeated their writes elsewhere, and made newer ones. When the link healed, 3 of 12 had the old value back.

**Cause.** A connection was [reset](given-up-call-runs-again.md) only when its process closed it. After a kill the kernel closes it in the ordinary way, and goes on sending.

**Fix.** A dialed connection is set to be reset from the start. An orderly close with no open call undoes that, so notices still arrive. A relay resets both its connections.

**Not closed.** Bytes that have left the dead machine, and that the network holds for seconds. A fresh roll call after each silence would stop those, at a round trip for most calls of a quiet cluster.

**Test.** `test_the_kernel_of_a_killed_caller_sends_nothing_more` in `tests/cluster/test_given_up_calls.py`, seen to fail without the fix.

# A command overwrote an admin secret that the operator had just written

**Found by** an independent tester, a model: `desk_takes_leaked_secret_back`.

**How it showed.** `cairn status` on a command machine put the leaked secret back. No release had this.

**Cause.** [The fix for stale exports](a-new-node-took-a-shut-out-token.md) fetched the secret at every command.

**Fix.** A file names the list of keys for which it was last replaced, so it is fetched once for each.

**Cost.** A directory of 0.6.0 has no such file, so its first command still fetches the nodes' secret.

**Test.** `test_an_admin_secret_that_was_written_by_hand_stays` in `tests/operations/test_shutting_out_without_a_node.py`. It failed without the fix.

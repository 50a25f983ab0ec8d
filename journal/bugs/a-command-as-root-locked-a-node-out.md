# A command under sudo kept that machine's node from starting

**Found by** an independent tester, a model: `cluster/command_as_root_locks_node_out`.

**How it showed.** The node ended with "Permission denied: cluster.json".

**Cause.** Files are replaced by new ones, which were root's.

**Fix.** Root gives a new file to the directory's owner, if the old file was that user's or the directory is private.

**Options that lost.** Refusing root would break scripts, and containers whose directory belongs to a user of the host.

**Test.** `test_root_leaves_a_private_directorys_files_to_its_owner` in `tests/node/test_as_operators_set_up.py`. It failed without the fix.

# Commands went by a stale copy of the roster

**Found by** an independent tester of the operator's tools, a model: `operations/stale_copy_evicts_healthy_node`.

**How it showed.** From a copy of the directory in which no node ran, status called a healthy node down. The `replace` that it advised set that node's host back to the dead one.

**Cause.** Only a running node refreshes `cluster.json`, and commands read nothing else.

**Fix.** Status and everything that waits on it, `node add`, `remove` and `replace`, backups and `move start` take the roster from the log. They keep it in memory, so that looking changes no file.

**Cost.** One more read of the log. A copy so old that it names no running node still reaches nothing.

**Test.** `test_a_stale_copy_of_the_directory_goes_by_the_logs_roster` in `tests/node/test_node_paused_is_not_lost.py`.

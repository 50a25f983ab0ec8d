# A stopped encrypted backup left a shard in the clear

**Found by** an independent tester, a model: `known/killed_backup_leaves_plain_shard`.

**How it showed.** After SIGTERM, `TMPDIR` kept the text of private events for good.

**Cause.** Only the command itself deleted its scratch folder.

**Fix.** A small child waits for the command's end, however it comes, and deletes the folder. The next run deletes any that a loss of power has left.

**Options that lost.** A signal handler would miss SIGKILL.

**Cost.** Folders that 0.6.0 left, `.scratch-*` in `TMPDIR`, must be deleted by hand.

**Test.** `test_a_killed_command_leaves_no_opened_shard` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

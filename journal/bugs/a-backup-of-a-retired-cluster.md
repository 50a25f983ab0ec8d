# A backup of a retired cluster never ended

**Found by** an independent tester of backups, a model, by reading. It feared that such a backup would become the newest. A developer ran it.

**How it showed.** On a machine that had missed the handover, and so still had the key, `cairn backup` had not ended after 100 s. It took no backup, but it holds the directory's lock, which the new cluster's backups need.

**Cause.** Only the absence of the key said that the server had moved.

**Fix.** Each try at an instant asks the log, after it has read the heads, and refuses once the server is handed over.

**Cost.** One read of the log.

**Test.** `test_a_machine_that_missed_the_handover_takes_no_backup` in `tests/move/test_move_hands_over_whole.py`. It failed without the fix.

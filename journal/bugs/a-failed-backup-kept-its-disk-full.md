# What a failed backup had copied kept every later one from ending

**Found by** an independent tester, a model: `backup/failed_backup_keeps_disk_full`.

**How it showed.** After one flood of uploads, every run ended with a full disk, though the flood had been deleted.

**Cause.** Files were deleted only after a success.

**Fix.** Each run first deletes the blobs that no backup lists and the server no longer has. A shard that does not answer keeps its own.

**Test.** `test_what_a_failed_run_left_goes_before_the_next_one_copies` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

# One damaged upload on a single node stopped every backup

**Found by** an independent tester, a model: `backup/one_bad_upload_stops_all_backups`.

**How it showed.** Backups failed with advice about `--rate`, for good.

**Cause.** A missing blob was always taken for one that the server had just dropped.

**Fix.** One that is missing on all nodes and still listed is named in the point as lost. The rest is saved and restored, with a warning, and the blob is asked for again. The last backup without a loss is kept, as it may hold that data in an earlier form.

**Cost.** 0.6.0 cannot restore such a backup, so [it waits for level 7](a-backup-with-a-loss-was-no-way-back.md).

**Test.** `test_an_upload_that_the_server_has_lost_stops_no_backup` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

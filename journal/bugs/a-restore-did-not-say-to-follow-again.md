# With `backup.required`, the steps after a restore failed unexplained

**Found by** an independent tester, a model: `restore_step_fails_with_backup_required`.

**How it showed.** `cairn user add` got a 503.

**Cause.** The restored settings require a continuous backup, and no step said to start it first.

**Fix.** The command and the manual say so. The refusal is right.

**Test.** `test_an_upload_that_the_server_has_lost_stops_no_backup` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

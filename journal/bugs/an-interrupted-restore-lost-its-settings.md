# An interrupted restore left out the backup's settings

**Found by** an independent tester of the operator's tools, a model: `operations/interrupted_restore_loses_settings`.

**How it showed.** A restore was killed while it made its directory. Run again, it succeeded with an empty `cairn.toml`, so history that `history.min_age` had protected could be cut.

**Cause.** The backup's settings were written after the directory was complete, and the second run took the empty file for the operator's.

**Fix.** They are written first. Wherever the directory's settings differ from the backup's, the command now saves those beside them and says so. It had done that only for a running cluster.

**Test.** `test_the_backups_settings_outlive_an_interruption` in `tests/backup/test_backups.py`, seen to fail without the fix.

**A twin.** A restore that died after it had lifted the seal refused to run again, as the directory was "not empty". It now leaves a file `restoring` until it ends, and with that file a second run finishes the first.
See `test_a_restore_that_dies_at_its_very_end_is_run_again`, which fails without it.

# With `--keep 1`, finalizing deleted the only backup that the old release could restore

**Found by** an independent tester, a model: `finalize_deletes_way_back`.

**How it showed.** It was gone seconds after `cairn upgrade finalize`.

**Cause.** It counted like any other backup.

**Fix.** The last backup of a lower level stays until it is four days old, beyond `--keep`.

**Test.** `test_the_way_back_from_an_upgrade_stays_for_days_whatever_is_kept` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

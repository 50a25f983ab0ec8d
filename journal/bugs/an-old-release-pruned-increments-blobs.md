# After going back, 0.5.0 deleted files of the continuous backup

**Found by** an independent tester, a model: `backup/going_back_spoils_continuous_backup`.

**How it showed.** Its nightly backup listed the continuous one as kept, which was then incomplete.

**Cause.** 0.5.0 knows no increments, and deletes the blobs that only they list.

**Fix.** In a directory that 0.5.0 made, those blobs are also linked or copied beside the increments, where a restore looks second.

**Options that lost.** Raising the label would stop 0.5.0 from restoring, and any other change of it would stop 0.6.0 from writing. A point for each upload is too slow for a large server.

**Test.** `test_a_release_that_knows_no_increments_cannot_spoil_them` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

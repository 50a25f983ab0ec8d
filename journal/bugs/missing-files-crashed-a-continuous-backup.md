# A continuous backup crashed at every start after a shard's files were deleted

**Found by** an independent tester, a model: `missing_files_crash_follow`.

**How it showed.** Each start ended in `BlobMissing`.

**Cause.** After the first missing file, it copied the shard afresh but trusted the files that it had not read yet.

**Fix.** A segment that cannot be read puts all of the manifest's files in doubt.

**Test.** `test_a_segment_that_has_gone_unnoticed_is_copied_again` in `tests/backup/test_confirmed_means_restorable.py`. It failed without the fix.

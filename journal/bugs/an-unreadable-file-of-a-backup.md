# A backup's unreadable file was never mended, and a damaged one cost other files

**Found by** an independent tester, a model: `backup/unreadable_file_is_never_mended`.

**How it showed.** One `EIO` ended the daily check, and the backup said that it was up to date. By reading, a damaged point or increment also let the blobs that it listed be deleted.

**Cause.** Only a wrong checksum counted as damage, and a damaged list counted as an empty one.

**Fix.** A read error is damage, and names its file. The check also reads the point and its increments. A backup that cannot be read, or is of a later format, keeps every blob that was there when that was first seen. A folder that cannot be listed is an error.

**Options that lost.** Deleting nothing while any backup is damaged would let replaced snapshots fill the disk for days.

**Test.** `make_a_blob_unreadable` in `tests/backup/test_confirmed_means_restorable.py`, and `test_a_file_that_fails_for_a_while_loses_no_blob` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

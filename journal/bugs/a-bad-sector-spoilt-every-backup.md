# One bad sector spoilt every kept backup

**Found by** a developer, a model, as what [an earlier fix](a-backup-confirmed-over-a-changed-file.md) left.

**How it showed.** A bit of a blob was flipped with no sign from the file system. The next change of a secret got a 200, and a restore refused the directory.

**Cause.** Files had checksums, and nothing to rebuild them from.

**Fix.** [Parity for each file](../parity-in-backups.md).

**Test.** `tests/backup/test_bad_sectors.py`.

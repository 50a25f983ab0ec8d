# A restore rebuilt `backup.json` without saying so

**Found by** a tester of backups, a model.

**How it showed.** One byte of `backup.json` was changed. The restore succeeded with no warning, which hid that the disk was failing.

**Cause.** That file has no checksum, so it was always read through its parity, past the code that notes a rebuilt file.

**Fix.** The rebuilt bytes are compared with the file, and a difference or a read error is reported like any other file's. It costs one more read of a small file.

**Test.** `test_a_restore_says_that_it_rebuilt_the_label` in `tests/backup/test_bad_sectors.py`.

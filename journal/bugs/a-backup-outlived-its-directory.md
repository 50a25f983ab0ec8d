# A continuous backup confirmed into a directory that no restore could use

**Found by** an independent tester, a model: `backup/follow_outlives_its_directory`.

**How it showed.** The storage was unmounted or emptied. With `backup.required`, a change of password still got a 200, and a restore brought the old one back.

**Cause.** A successful write counted as saved. Writes went by path and made any missing parents, so they landed under the bare mount point.

**Fix.** See [the design](../confirming-a-restore.md). Writes go through the locked directory's descriptor, each instant checks that a restore would find its files, and the log remembers the mount.

**Cost.** One `stat` for each shard and instant, and a listing of each folder that has changed. Increments that 0.6.0 left under a mount point are of no use: delete them.

**Test.** `tests/backup/test_confirmed_means_restorable.py`, which failed without the fix.

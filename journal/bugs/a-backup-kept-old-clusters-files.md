# After each restore, a continuous backup kept one more copy of every upload

**Found by** an independent tester, a model: `backup/follow_keeps_old_clusters_files`.

**How it showed.** 68, 128 and then 189 MB for one backup of 60 MB.

**Cause.** Tidying spared a file by its name, in whichever cluster's folder it lay.

**Fix.** It compares the cluster too.

**Test.** `test_an_earlier_clusters_copy_of_an_upload_goes` in `tests/backup/test_what_tidying_spares.py`. It failed without the fix.

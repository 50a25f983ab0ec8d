# A backup under sudo locked the service out of its directory

**Found by** an independent tester, a model: `sudo_backup_locks_service_out`.

**How it showed.** Later backups ended with "Permission denied".

**Cause.** The new folders were root's.

**Fix.** Root becomes the user who owns both the cluster's secrets and the backups.

**Options that lost.** Giving new folders to the directory's owner could hand the signing key to whoever owns a mount.

**Test.** `test_under_sudo_a_backup_is_taken_as_the_directorys_owner` in `tests/backup/test_confirmed_means_restorable.py`. It failed without the fix.

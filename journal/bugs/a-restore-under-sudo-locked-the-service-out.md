# A restore under sudo locked the service out

**Found by** a tester of the operator's tools, a model: `restore_under_sudo_locks_service_out`.

**How it showed.** After `sudo cairn restore` into the service's empty directory, 32 files were root's, and the service could not start. `sudo cairn init` left `secrets/` to root in the same way.

**Cause.** Only files that are replaced whole were given to the directory's owner. Folders, the log and the engines were not.

**Fix.** Both commands end by giving that owner what they have made, even if they fail. They follow no link, and leave alone a server whose secrets are root's, or an open directory with other things in it.
At first a volume's `lost+found` and a prepared `cairn.toml` counted as such, which a tester of this fix found: `sudo_restore_on_a_volume`.

**Option that lost.** Becoming that user first, as a backup does. Root may be the only one who can read the backup.

**Cost.** Two walks of the directory, under sudo alone.

**Test.** `tests/backup/test_restoring_under_sudo.py`.

# Peers kept a device that a restore had lost

**Found by** an independent tester of backups, a model: `backup/restore_leaves_lost_device_with_peers`.

**How it showed.** Synapse went on listing the lost device of a member who had none at the time of the backup.

**Cause.** The update that makes peers fetch a list was sent only for members with a device to name.

**Fix.** For the others it names a made-up device as deleted. It costs an update for each such account.

**Not checked.** What peers keep of accounts that are newer than the backup.

**Test.** `tests/backup/test_what_a_restore_lost.py`.

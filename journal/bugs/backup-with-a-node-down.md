# With a node down, a backup failed over any dropped blob

**Found by** an independent tester of backups, a model: `backup/backup_fails_with_a_node_down`.

**How it showed.** With one of three nodes dead, deleting an upload during a backup made it exit with 1 after a minute.

**Cause.** The vault says that a blob is missing only if every node answers, and only that answer began a new round.

**Fix.** When a blob cannot be read, the backup asks whether its shard still lists it. If not, a later instant is chosen. The vault's rule stays, as it keeps lost disks from passing for a deletion.

**Cost.** None.

**Twins.** `cairn verify` began a shard again for the same reason, and now passes over a blob that is no longer listed. A move asks again with a newer manifest, so it was not affected.
A backup never took up a new roster: it does now.

**Test.** `test_a_blob_is_dropped_under_a_backup_with_a_node_down` in `tests/backup/test_backups_stay_true.py`.

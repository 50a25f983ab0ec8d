# One blob name could mean two contents

**Found by** two independent testers, both models: `backup/backup_overwrites_earlier_backup` and `move/resumed_copy_keeps_stale_blobs`.

**How it showed.** A server was put back from a copy of its directory. The next backup overwrote an earlier one's files, and a resumed move kept the standby's
earlier bytes. Either way one member's upload came back as another's, and `cairn verify` found nothing.

**Cause.** A name was an epoch and a counter, and both come round again. A backup compared only lengths and endings, and a mirror nothing.

**Fix.** New names have a random part for each opening of a shard. Names without one are compared by the size and checksum that the vault's fragments carry:

- A backup never replaces a sound file. On a difference it goes on in a new directory, `blobs/CLUSTER+1`, which its point names. So it does if an earlier backup needs such a file
  and that is damaged or gone, as a new file would make that backup look whole.
- A mirror compares them when it starts, and whenever the old shard has a new owner. It deletes those that differ, once every node of the standby is up.

A mirror also drops its log and engine if its records do not give the old cluster's digest, or if its head or manifest is ahead.

**Cost.** Names are 13 bytes longer. After such a rollback, one backup is a full copy. The calls between clusters changed. No stored format did.

**What cannot be put right.** A backup whose files were overwritten before this holds no trace of what they were.

**Twins.** The standby's count of attempts could be ahead, so that cutovers timed out: a new attempt now begins past it. A damaged backup counted towards `--keep`,
so a sound one was deleted in its place.

**Options that lost.** Naming a backup's files by their content would change its format, and copy every existing backup again. Dropping all of a mirror's blobs is needless.

**Tests.** `tests/move/test_move_after_a_rollback.py` and `tests/backup/test_backups_stay_true.py`.

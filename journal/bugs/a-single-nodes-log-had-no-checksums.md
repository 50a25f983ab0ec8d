# A single node's log had no checksums

**Found by** a developer, a model, as a twin of `storage/flipped_bit_in_one_log_copy`.

**How it showed.** A flipped bit in `log.sqlite` changed or hid a row. The log holds each shard's manifest, so a hidden row has the shard's blobs swept away.
After a crash, a flipped bit in `log.sqlite-wal` silently dropped every later commit.

**Cause.** SQLite checks no page, and takes the first bad frame of its write-ahead file for a write that the crash left unfinished.

**Fix.** The log uses cksumvfs, as the engine does. A call that meets a damaged page fails, and `cairn status` says to restore a backup.
Before it opens, `storage/logs/sqlite_wal.py` looks for a sound frame that follows a commit beyond the first bad one. That commit had been synced, so the node refuses to start and leaves the file alone.

**Cost.** Eight bytes a page, and one `VACUUM` at the upgrade. A stock `sqlite3` can read the file, but must not write to it. The server now stops over damage that it might have outlived.

**What cannot be had.** One disk cannot mend itself, and damage to the very last commit before a crash looks exactly like an unfinished write.

**Twin.** [A damaged record on etcd's leader](a-damaged-record-reached-a-joiner.md).

**Test.** `tests/storage/test_embedded_log_damage.py`. Its cases of damage failed without the fix.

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

## That fix had three faults

Testers, models, found them in 0.5.0.

| Find | Cause |
|---|---|
| `stress/upgrade_breaks_single_log`: a log of over 2 MB never opened after the upgrade | The `VACUUM` spilled pages from SQLite's cache before the first page had told cksumvfs to compute checksums. The kept directory of 0.4.0 was too small to spill. A failed rollback then hid the error |
| `outside/flipped_bit_in_a_running_wal`: a changed or hidden row, with no error | SQLite checks write-ahead frames only in recovery, and a checkpoint gives a bad page a fresh checksum |
| `outside/torn_commit_passes_for_damage`: a sound log was refused after a power cut | A frame's header can lie in two sectors, so its commit mark can be an older frame's |

**One mechanism ends the first two.** The log keeps each row's checksum in memory, checks every read against them, and commits their XOR with each write.
It reads all rows at its start. That check does not depend on how SQLite moves pages, so an old file needs no rewriting, and the `VACUUM` is gone.
A file that 0.5.0 ruined is known by the blank checksum of its second page. Its blank checksums are filled in, and its other pages are still checked.

**The third needs the scan of frames,** since a log that has lost its last commits agrees with its own digest. A bad frame's mark now counts only if its header lies within one sector.
So damage to the last frame of the last commit but one also passes for an unfinished write, in the 3% of places where a header straddles two sectors.

| Option that lost, all reasoned | Why |
|---|---|
| `cache_spill = OFF` for the `VACUUM` | Holds the log in memory twice, and mends only the first fault |
| A rollback journal in place of the write-ahead file | Would end all three, for three or four syncs a commit in place of one |
| A VFS that checks frames as they are read | Takes the interpreter's lock for every page |
| A second file with the number of the last commit, in place of the scan | Unsynced it lags by up to 30 s at a power cut, and synced it doubles the syncs |

**Cost.** One more page in each commit, about 200 bytes of memory a row, and a read of the log at each start. Damage anywhere now stops the start.
Of 42 cases in the test file, 25 failed without the fix.

## Lost files passed for a sound log

A second tester, a model, killed a writer 16 times and damaged each remainder in 40 ways. In format 2 no flipped bit or zeroed block changed a row. Lost files were not noticed, on a running server either:

| Damage after a kill | What happened | Fix |
|---|---|---|
| `log.sqlite` deleted or emptied | The server started with no accounts, and was healthy. The guard asked only whether the folder had any file | The guard asks for the database |
| `log.sqlite-wal` deleted or shortened | About 75 of 1,500 acknowledged messages were gone, and the server was healthy. An older log agrees with its own digest | The log counts its commits, and writes the count to `commit-count` before each |

The second file lost above as a replacement for the scan. Beside the scan it needs no sync: after a power cut it may prove less, and never too much. It costs one `pwrite` a commit, which was not measured.
A refusal leaves the files alone, so the write-ahead file can be put back. Deleting the count accepts the loss, which is usually less than a restore's.

## A log from an earlier release

A log that 0.5.0 left has no digest or count, so its first opening had only the checksums of pages. There, one zeroed page in 20 went unnoticed, probably since a page of zeros has the checksum zero.

**Fix.** Before such a log gets its digest, SQLite checks its structure, and `node/old_log.py` checks that each shard's records match their checksums and run from the manifest to the head.
Engines and the vault hold only what was committed. So an engine that is past the head, a blob of a later epoch, or a segment or snapshot with a later position shows lost commits. The node then refuses, before a sweep deletes that evidence. A file `accept-loss` overrules it.
In 100 zeroed pages and 100 flipped bits for each of the busy logs of 0.4.0 and 0.5.0, no row changed unnoticed.

**A wrong guess.** I expected the kept directories, which were killed under load, to show a deleted write-ahead file. None of the five does: up to 83 records of a shard were only in that file. So the test flushes an engine or writes a segment for them.

**What cannot be known.** Take a server that is killed just after a checkpoint, and whose database something then opens and closes, as a failed start does. That deletes the write-ahead file, and nothing is lost.
Take another that commits more after the checkpoint, is killed before any flush or trim, and loses the file. Those commits touched no other file, so the two directories are the same, and the first must open.
Likewise, before 0.5.0 a row such as the budget had no checksum, and with a flipped bit it is a row that the operator could have set.
A second reader, a model, checked this, and it holds. Release 0.5.0 locked the database exclusively, so no `-shm` file is left to tell the two directories apart.

**Cost.** Two more readings of the log and an opening of each engine, once.

**Test.** `tests/storage/test_damage_before_the_upgrade.py`.

# A continuous backup confirmed over a file that had been written to

**Found by** a developer, a model, as what [an earlier fix](../confirming-a-restore.md) left.

**How it showed.** A blob of a running backup was overwritten. The next change of a secret got a 200, and a restore refused the directory.

**Cause.** Before it confirmed, the backup looked only at folders' times, which a write inside a file leaves alone.

**Fix.** It watches its folders with inotify (`backup/touches.py`). Before each confirmation it reads every needed file that was touched, unless its inode, size and time are those of its last reading. A folder that was not watched all the while, as after an overflow, counts as wholly touched.
At a start it first reads the blobs that have changed since the newest point was written, so a write while it was down is found too.

| Option that lost, all reasoned | Why |
|---|---|
| `stat` every file at every instant | There is a file for each upload, and up to 20 instants a second |
| Confirm nothing after a start until all is read | Every restart would refuse new devices' keys for as long as the whole backup takes to read |
| A library that watches files | Those deliver events from another thread, so no call can say that none is pending |

**Cost.** A watch for each shard, about 100 bytes of memory a file, and a `stat` of each at a start. After `chown -R` or `cp -al`, the next start reads everything before it confirms.

**What stays** is `backup-confirms-over-unread-damage`: damage of which the kernel knows nothing. Another machine's write to a network mount is found by a `stat` of every file, with 20 s between passes. Only reading shows a bad sector. Either may come just after any look, so no backup can rule it out. [Parity](../parity-in-backups.md) now makes a bad sector harmless.

**Test.** `tests/backup/test_files_changed_in_place.py`. The expected failure that it replaces passed with the fix. The new one writes through a mapped page.

## How soon it is found

The files were read once a day, however few they were, and from the kernel's cache if it had them, which hides a bad sector. The backup now drops a blob from the cache first, and rests a hundred times as long as the last pass took: at least 20 s, and at most a day.
Reading without a rest lost, by arithmetic: at 150 MB/s it is 4,700 TB a year, where a hundredth is 47. It would only shorten the window to one pass.

**What no server can avoid.** Each file has a last read before a reply. Take two runs that are alike up to that read, in one of which the disk then spoils the file past its parity. The server hears the same in both, so it confirms in both or in neither.

**Test.** `test_larger_damage_is_found_by_reading_and_replaced` in `tests/backup/test_bad_sectors.py`.

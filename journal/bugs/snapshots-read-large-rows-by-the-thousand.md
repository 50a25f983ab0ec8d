# A snapshot read large rows a thousand at a time

**Found by** a developer, a model, from where a shard worker died when it had 90 MiB to spare. It is one cause of `memory-bounds`.

**Cause.** Snapshots and sealing read the engine in pages of 1,000 and 256 rows, whatever their size. With messages of 60 kB a page took up to 60 MB, was copied three times, and became one blob of the snapshot, of which a restore reads 16 ahead.

**Fix.** `read_slice` reads 32 rows at a time, and ends a page at 1 MiB. Blobs that were stored stay until the shard's next snapshot, within a day.

| Spare memory, for 1,200 such messages, one run each | Before | After |
|---|---|---|
| 70 MiB | | One 500 |
| 90 MiB | Died after 301 | |
| 110 MiB | Died, in [an earlier run](bounds-ignore-the-memory-at-hand.md) | All stored |

**An option that lost,** by reasoning. A worker could refuse large events while little is spare. But the allocator keeps what is freed, so the refusal might last for good, where a restart loses nothing and ends the shortage.

**What stays.** The caches' least sizes still add up, and a move's check of its copy still reads 1,000 rows at a time, as both clusters must cut their pages alike. So `memory-bounds` stays open.

**Test.** `test_large_rows_make_no_large_blob` in `tests/cluster/test_snapshots.py`.

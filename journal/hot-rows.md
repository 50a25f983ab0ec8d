# What hot rows cost

An event puts about six rows in the engine, and sealing later deletes most of them. Snapshots copy the rows in between.
In a 21-minute run of `bulk` this upkeep raised an event's cost by half in the first eight minutes, RocksDB's threads most of all.
On twelve machines, `bulk` stopped at 17,500 events/s, because the event loop that held the busiest room was full.

## The options, side by side

Four servers ran at once on a crowded machine, each with one shard worker, and every answer was correct. All missed the latency limits there.

    python -m sim run bulk --scale 0.01 --shards 6 --compact 10s --rate 1300 --budget 7GB --seconds 220 \
        --set processes.shard_workers=1 --set processes.fronts=2

CPU is in seconds, over the last 100 s or so. The other processes, which did not change, took 68.4 to 69.4 s in all four.
Shares are of about 7,000 samples of the worker's Python thread. There was one run of each.

| | Loop | RocksDB's threads | Packers | Applying commits | Reading for snapshots, and encoding them | Peak memory |
|---|---|---|---|---|---|---|
| Before | 47.9 | 7.2 | 6.8 | 6.8% | 7.0% | 332 MB |
| Changes 1 and 2 | 47.6 | 6.2 | 4.4 | 7.4% | 3.7% | 337 MB |
| Those, and a draft of change 3 | 47.8 | 4.4 | 5.2 | 7.0% | 5.0% | 348 MB |
| Changes 1 and 2, and the write-back layer | 48.5 | 0.6 | 4.4 | 11.2% | 5.7% | 455 MB |

The three changes as they were kept then ran beside the old code for 300 s. Both held the limits. CPU is for the last 180 s or so.

| | Loop | RocksDB's threads | Packers | Applying commits | Snapshots | Other processes |
|---|---|---|---|---|---|---|
| Before | 81.1 | 11.4 | 11.5 | 8.7% | 8.0% | 126.0 |
| After | 83.6 | 9.5 | 8.3 | 8.9% | 6.8% | 127.6 |

So RocksDB's threads take a sixth less, and packers a quarter less. **The loop gained nothing that could be measured,** and neither did one room's limit.
The second pair does not separate change 3 from change 1. No run was long enough to show whether the rise over eight minutes is smaller.

## What was kept

1. **A table is sealed after 32,768 writes.** Only the largest table used to be sealed, so small rows stayed hot for many minutes.
   In `room_benchmark busy` with 150,000 events, snapshots read 2.7 rows an event where they read 4.5, and wrote 85 bytes where they wrote 95 to 98.
   Parts took 98 bytes and not 85, as the small rows reached the vault within the run. This is the only change that touches the loop.
2. **A packed event is checked once.** The packer recomputed each event's ID and spelling, and then unpacked the whole block and compared it,
   which proves the same. Now only a block that fails is packed again with the checks. An ID that the block has met is no longer decoded.
   The bytes are identical. The best of 30 timings, which varied widely, fell from 36.0 to 31.6 µs for a member event, and from 33.7 to 33.0 for a message.
   In a profile of the packer under `bulk`, whose events fork and so cite more, the two steps were about 15%.
   The rest of the packers' fall in the tables is unexplained: it may be the fewer, larger runs of events that change 1 allows, or noise.
3. **A busy engine with room puts off its full compaction,** and lets four new files wait where two did. Sealing deletes without end,
   so the rule "when deletions reach a quarter of the rows" kept firing. The draft in the table dropped the rule altogether.

## What lost: a write-back layer

[write_back.py](alternatives/write_back.py) sits under the `Engine` interface, so no stored format changes. It moves the sealed tables and queues of
a busy shard into dictionaries, and back when the shard is quiet or memory is short. A marker in the engine makes a crash empty such a shard, which is then restored.
It agreed with a plain engine under random calls, and every state that a crash could leave was checked.

It removes nine tenths of the work of RocksDB's threads, which is a tenth of the worker's CPU. But it moves work *onto* the loop, which is what runs out first.
It also takes 120 MB more, and a killed worker loses its copies of busy shards. It would be worth another look where cores are short and no room is hot.

**The wrong guess** was that a dictionary costs a tenth of what a memtable does. A lone assignment may. But each row must also be routed to its table,
counted in bytes and noted for a sorted index. With a Python loop over the rows, writing took 11.2% of the loop against RocksDB's 8.4%, in `room_benchmark busy`.
With `map` and `compress` over each table's slice it was still dearer, as the table shows. A likely reason is that a commit has few rows for each table.
An earlier prototype gained 7% of the loop, but it served no scans, counted no bytes and deleted no rows one by one.

## Not done

- **Hot rows only in memory and the log.** Freezing all tables at one sequence number would remove the deletions from records, the scans from sealing,
  and the hot rows from snapshots. That is where the loop's gain is, and a layer under the engine cannot have it. Its ceiling is the 15 to 20% of the loop
  that storage takes. It changes records, manifests and every way of restoring a shard.
- **Rarer snapshots.** By arithmetic, 0.3% more of the budget for segments would save 1.3% of the loop in the run above, and lengthen every restore.
- **Leaving expiring runs unmerged.** Merging was 4% of the packer's time in a run of 45 s, since dense blocks are copied. Without it a read meets hundreds of runs.
- **Scanning with rocksdict's `items`.** It takes 0.26 µs a row against 0.34, and offers no status by which to tell damage from the end of a range.

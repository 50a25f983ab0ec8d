# Sealed tables: one merge tree for everything that grows

**Problem.** A byte costs about 4× in the engine and 1.71× in the vault. Bodies, anchors, records,
state history and the auth graph all grow with history, and each could have had a format of its own.

**Choice.** One log-structured merge tree with the interface of a plain table, and a codec for each
table. Room code does not know where a row is. Separate formats were only reasoned about: they might
save a byte or two a row, and each would need its own crash safety.

**Merging needs no saved progress.** A step writes one blob and, in one commit, raises the lower bound
of the blobs that it read. The table is valid between any two steps, and scratch space is one blob.

**Dropping.** The first plan was a hook that says whether a key is dead. But a hook cannot say that a
whole blob is dead without reading it, and a pinned body behind the cut would be an exception inside
it. A range tombstone that applies only to older blobs does both. It also erases redactions: an
overwrite is a drop of one key and a put, and any tombstone a day old forces a rewrite. The hook
remains for anchors, whose random keys say nothing of their age.

## Where packing runs

15,000 messages, while the event loop does small busy turns. Two runs each, on an overloaded machine
(`alternatives/packing_on_a_thread.py`):

| | Time to pack | Loop turns a second |
|---|---|---|
| A thread | 6.5 and 6.6 s | 5,700 and 5,900 |
| A child process | 1.5 and 1.7 s | 7,300 and 7,700 |

The process won on both counts. It costs an interpreter for each shard worker that has ever sealed.

## Sealing beside live events

`python -m tests.rooms.room_benchmark stalls --events 400000` times each turn of the loop at 2,000 events/s in one room. Packing was
already in a child, but a part's rows were gathered as objects, and the collector walked them all for up to 290 ms. Their removal
from the engine then came in one commit, of 10 to 27 ms. Now each page is encoded as it is read, and a commit removes 512 rows, or
twice what others wrote meanwhile. On two shared cores:

| | Turns over 10 / 20 / 50 ms | Longest | p99 of a reply |
|---|---|---|---|
| Before | 640 / 91 / 10 | 298 ms | 460 ms |
| Sealing in short steps | 363 / 17 / 0 | 42 ms | 421 ms |
| Snapshots too: encoded by the page, and read in the back lane | 134 / 10 / 0 | 27 ms | 96 ms |

We had blamed sealing for the replies' p99, and it was mostly the snapshots. The longest steps that remain are single scans in RocksDB.

## Memory

Building a room of 2 million events added 693 MB to its owner. Nothing leaked: the caches had been sized one at a time, and came to
that. Their sum is what counts.

| | Before | After |
|---|---|---|
| Decoded blocks / new blobs | 128 / 64 MiB | 32 / 16 MiB |
| RocksDB's block cache / each memtable | 128 / 32 MiB | 32 / 16 MiB |
| Events | 64 MiB | 24 MiB |
| Added while the room was built | 693 MB | 295 MB |
| The same, with 12 MiB of auth graph nodes, and fixed thresholds in glibc's allocator | | 260 MB |

The three builds ran on different machines, so they do not show what the smaller caches cost in time. Nor was that measured in a
process with thousands of rooms.

## Block size

8,192 messages from 200 senders. Unpacking took 16 to 26 µs an event at every size.

| Events in a block | 32 | 64 | 128 | 256 | 1,024 |
|---|---|---|---|---|---|
| Bytes an event | 156 | 140 | 128 | 118 | 104 |

A read of one event unpacks its whole block on the event loop, about 5 ms at 256. That is the most we
would stall for, so 1,024 lost despite its 12%. Merges copy full blocks without unpacking them, as
packing and checking costs 50 to 100 µs an event.

## Filters

Every incoming event looks for an ID that is absent. A Bloom filter with 8 probes gave 2.6% false
hits at 8 bits a key, 0.31% at 12 and 0.03% at 18. A false hit costs a read of about 1.5 ms. The
oldest run holds most keys and gets 12 bits; the many small runs above it get 18. The fuse filters
that we had tried are smaller, but had to be compiled or gave wrong answers.

## What failed

- The model test timed out rather than failed. Sealing had outrun merging, and a table had over 70
  runs, each of which slowed the merges further. Sealing now waits after 16 unmerged runs, and a merge
  fetches its inputs together.
- A read that waits for the vault lets other operations write. Returning what was true when it began
  would be linearizable, and would still break every caller that reads and then writes. So a read
  starts again after a wait, keeping the blocks that it fetched.
- With only each block's first and last key in the index, a scan of a room's newest rows would fetch a
  block from every run, since blocks span rooms (seen by reading, not measured). The index lists each
  room's keys in each block.

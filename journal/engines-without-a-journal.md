# Engines with no journal of their own

**Problem.** Every row is already durable in the log before an engine sees it. An engine's own
write-ahead log stores it again, inside a budget that may be 20 MB for the whole server.

RocksDB, 80,000 rows of 316 bytes in batches of 20, one run on a busy machine:

| | Write, µs a row | On disk afterwards |
|---|---|---|
| With its write-ahead log, unsynced | 5.3 | 25.7 MB |
| Without | 4.0 | 0.06 MB: the rows were still in the memtable |

**Choice.** None. Memtables reach the disk whole and in order, so a crash leaves a prefix of the
writes, which is all that restoring needs. A flush every 30 s bounds how far behind that is.

SQLite without syncs can be left in any state by a loss of power, and has no checksums to show it.
Syncing at checkpoints would stall the event loop (reasoned, not run). So it has no journal either:
a clean stop records the file's hash, and any other file is thrown away. The price is a full restore
after each crash, which a single node with much live data will feel.

**Surprises.**

- rocksdict 0.3.29's `set_iterate_lower_bound` sets the *upper* bound. The model test caught it at
  once. Our first guess, a type byte before the bound, was wrong. Without a lower bound a reverse
  scan can wade through any number of deleted rows below its range, and sealing deletes rows in bulk.
  So the scan gives up after 64 skipped rows, finds the lowest live row from below, and stops there.
- An iterator held by an exception's traceback keeps the database open, so an engine that had just
  reported damage could not be reopened.
- We expected the write-ahead log to be preallocated. In this build it is not.

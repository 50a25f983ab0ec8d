# A nearly empty server refused key backups

**Found by** the script `move/sqlite_pages_stop_sends`, which could no longer set its scene. It was a regression from [the members' pool](../owners-of-rows.md), and was never released.

**How it showed.** Eight members each backed up 0.9 MB of keys on a 100 MB server with no history. On SQLite seven got a 403, and on RocksDB the script stopped too. 0.6.0 took them all. A refused backup can cost its owner their keys.

**Causes.** The pool priced every byte at four, the cost in a cluster, and did so on top of SQLite's padding: 16 MB for a backup that took 5. And its 22% held whether or not anything else wanted the disk.

**Fix.** A measured row counts for what the governor reckons that it takes. Key backups may also take history's unused room, within their owners' shares, until four fifths of it is full. The governor tells the shards that figure, which no flood of backups changes, so it may come late.
What they borrow is taken from their owners' weights, and does not count against the other kinds.

| Option | Verdict |
|---|---|
| The true price alone | Enough for RocksDB. On SQLite these backups really take 40 MB |
| A table for SQLite's long rows, with no padding | Still 18 MB against a limit of 17, by arithmetic, and a new engine format |
| A larger fixed pool | A flood would cut that much more history on a full server |
| Lending to every kind | When history grew later, nobody could store more account data |

**Cost.** Key backups that came first leave later history less room, down to a fifth.

**Tests.** `tests/budget/test_the_members_pool.py`, and `test_an_empty_server_takes_each_members_key_backup`. The script passes unchanged on both engines.

# A node with a dead disk kept its shards

**Found by** an independent storage tester, a model: `storage/dead_disk_under_running_node`.

**How it showed.** One node's file system gave EIO while its processes lived. Its rooms stopped until someone killed it.

**Cause.** A failed engine told its worker so by deleting a file, which that disk refused. The supervisor's own check raised on the same disk.

**Fix.** The failure is also kept in memory, and an engine whose directory cannot be written to is not opened again. The supervisor touches its directory every 2 s, and stops with the reason on any error but a lack of room.

**Twins.** One node's 500 no longer ends `cairn status`. An unreadable ledger file no longer keeps its node from starting. A copy of the log that cannot be erased is never started from.

**Cost.** None. A disk that hangs gives no error: [a-hung-disk-kept-its-shards.md](a-hung-disk-kept-its-shards.md).

**Tests.** `tests/node/test_node_steps_aside.py`, `tests/storage/test_engines.py` and `tests/storage/test_ledger_files.py`.

# A flipped bit hid rows of a SQLite engine

**Found by** an independent storage tester, a model: `storage/sqlite_flipped_byte_hides_row`.

**How it showed.** One bit of a page's count of cells hid 128 of 600 rows with no error. The next snapshot made that permanent on every node.

**Cause.** Only rows had checksums, and only rows that were found were checked.

**Fix.** Each page has one, through SQLite's cksumvfs, which the apsw wheel ships. A damaged page condemns the engine, which is rebuilt. The extension makes itself the default for the process, so the default is put back.
RocksDB already checks whole blocks.

**Cost.** 8 bytes and a checksum for each page. The engine's format is `sqlite 2`, so each SQLite engine is restored from the vault once, at the upgrade.

**Test.** `tests/storage/test_sqlite_pages.py`.

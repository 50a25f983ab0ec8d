"""The SQLite engine.

It keeps no journal and never syncs while it runs, so a crash can leave the file in any state.
Closing records the file's hash, and a file without a matching hash is thrown away: an empty engine
is a prefix of the writes too. Each page has a checksum for what happens while it runs, since damage
to a page's header or to a key would hide rows. Each row has one too, for damage in the cache.
"""

import asyncio
import hashlib
import logging
from collections.abc import Iterable
from typing import Any
from zlib import crc32

import apsw
import xxhash

from cairn.storage.checked_sqlite import PAGE_CHECKSUM_BYTES, connect
from cairn.storage.engine import Row, Write
from cairn.storage.engines.buffers import follow_spare_memory
from cairn.storage.engines.directory import EngineDirectory

logger = logging.getLogger(__name__)

MAX_CACHE_BYTES = 128 << 20
PAGE_BYTES = 8192
"""A row of over a quarter of a page takes a whole one besides, and events have about 1 kB."""
VACUUM_STEP_PAGES = 64
ROWS_PER_COMMIT = 1024
"""Bounds the pages that one commit writes, and so the stall."""

_USABLE_BYTES, _ROW_HEADER_BYTES = PAGE_BYTES - PAGE_CHECKSUM_BYTES, 12
_LEAST_IN_PLACE, _MOST_IN_PLACE = ((_USABLE_BYTES - 12) * part // 255 - 23 for part in (32, 64))
_OVERFLOW_BYTES = _USABLE_BYTES - 4

_SCAN = "SELECT key, value, crc FROM rows WHERE key >= ? AND key < ? ORDER BY key {} LIMIT ?"
_FORWARD, _BACKWARD = _SCAN.format("ASC"), _SCAN.format("DESC")


class SqliteEngine:
    FORMAT = b"sqlite 2\n"
    COMPRESSES = False

    def __init__(self, home: EngineDirectory, disk_allowance_bytes: int) -> None:
        self._home = home
        self._file = home.data / "rows.sqlite"
        self._receipt = home.data / "closed"
        if self._file.exists():
            if not self._receipt.exists() or self._receipt.read_bytes() != self._hash_file():
                raise home.condemn("the file is not as it was at the last clean stop")
            self._receipt.unlink()
        cache_bytes = min(max(disk_allowance_bytes // 8, 1 << 20), MAX_CACHE_BYTES)
        self._cache_bytes = cache_bytes
        self._is_open = True
        self._uncommitted_rows = 0
        self._db = connect(self._file)
        self._cursor = self._db.cursor()
        self._query(f"PRAGMA page_size = {PAGE_BYTES}")
        self._db.reserve_bytes("main", PAGE_CHECKSUM_BYTES)
        # A transaction spans many writes, so that a busy page is written once for them all.
        self._query(
            f"""PRAGMA auto_vacuum = INCREMENTAL; PRAGMA locking_mode = EXCLUSIVE;
            PRAGMA journal_mode = OFF; PRAGMA synchronous = OFF; PRAGMA temp_store = MEMORY;
            PRAGMA secure_delete = ON; PRAGMA cache_size = -{cache_bytes >> 10};
            CREATE TABLE IF NOT EXISTS rows (key BLOB PRIMARY KEY, crc, value) WITHOUT ROWID;
            BEGIN"""
        )
        follow_spare_memory(self)

    def resize_buffers(self, share: float) -> None:
        if self._is_open:
            size = min(self._cache_bytes, int(MAX_CACHE_BYTES * share))
            self._query(f"PRAGMA cache_size = -{size >> 10}")

    def padding(self, row_bytes: int) -> int:
        """The rest of its last overflow page: https://sqlite.org/fileformat2.html#b_tree_pages"""
        if (payload := row_bytes + _ROW_HEADER_BYTES) <= _MOST_IN_PLACE:
            return 0
        rest = (payload - _LEAST_IN_PLACE) % _OVERFLOW_BYTES
        return 0 if _LEAST_IN_PLACE + rest <= _MOST_IN_PLACE else _OVERFLOW_BYTES - rest

    def get(self, key: bytes) -> bytes | None:
        found = self._query("SELECT value, crc FROM rows WHERE key = ?", key)
        return self._checked(key, *found[0])[1] if found else None

    def scan(self, start: bytes, end: bytes, limit: int, reverse: bool = False) -> list[Row]:
        found = self._query(_BACKWARD if reverse else _FORWARD, start, end, max(limit, 0))
        return [self._checked(*row) for row in found]

    def write(self, writes: Iterable[Write]) -> None:
        self._home.check()
        last = dict(writes).items()
        puts = [(key, crc32(value, crc32(key)), value) for key, value in last if value is not None]
        deletes = [(key,) for key, value in last if value is None]
        try:
            self._cursor.executemany("REPLACE INTO rows VALUES (?, ?, ?)", puts)
            self._cursor.executemany("DELETE FROM rows WHERE key = ?", deletes)
            self._uncommitted_rows += len(last)
            if self._uncommitted_rows >= ROWS_PER_COMMIT:
                self._uncommitted_rows = 0
                self._cursor.execute("COMMIT; BEGIN")
        except apsw.Error as error:
            raise self._explain(error) from error

    def clear(self, start: bytes, end: bytes) -> None:
        self._query("DELETE FROM rows WHERE key >= ? AND key < ?", start, end)

    def watch_files(self) -> None:
        """With no journal, the file is whole only once it is closed."""

    async def reclaim(self) -> None:
        ((free_pages,),) = self._query("PRAGMA freelist_count")
        for _ in range(free_pages // VACUUM_STEP_PAGES + 1):
            if not self._is_open:
                return
            self._query(f"PRAGMA incremental_vacuum({VACUUM_STEP_PAGES}); COMMIT; BEGIN")
            await asyncio.sleep(0)

    def close(self) -> None:
        if not self._is_open:
            return
        self._is_open = False
        try:
            if not self._home.has_failed:
                self._cursor.execute("COMMIT")
                self._receipt.write_bytes(self._hash_file())
        except (apsw.Error, OSError) as error:
            logger.warning("The engine did not close cleanly: %s", self._home.condemn(error))
        self._db.close(force=True)
        self._home.release()

    def _query(self, sql: str, *bindings: bytes | int) -> list[Any]:
        self._home.check()
        try:
            return self._cursor.execute(sql, bindings).fetchall()
        except (apsw.Error, UnicodeDecodeError) as error:
            raise self._explain(error) from error

    def _checked(self, key: object, value: object, crc: object) -> Row:
        if type(key) is bytes and type(value) is bytes and crc32(value, crc32(key)) == crc:
            return key, value
        raise self._home.condemn("a row does not match its checksum")

    def _explain(self, error: Exception) -> Exception:
        return self._home.condemn(error) if self._is_open else RuntimeError("The engine is closed")

    def _hash_file(self) -> bytes:
        hasher: Any = xxhash.xxh3_128
        with self._file.open("rb") as file:
            return bytes(hashlib.file_digest(file, hasher).digest())

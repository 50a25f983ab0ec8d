"""The RocksDB engine.

It has no write-ahead log: the cluster's log is that already. Memtables reach the disk whole and
in order, so a crash leaves a prefix of the writes.
"""

import asyncio
import logging
import threading
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from typing import Any

import rocksdict
from rocksdict import ReadOptions, WriteBatch

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Files, Row, Scan, Write
from cairn.storage.engines.buffers import follow_spare_memory
from cairn.storage.engines.directory import EngineDirectory

logger = logging.getLogger(__name__)

MAX_MEMTABLE_BYTES = 16 << 20
BLOCK_CACHE_BYTES = 32 << 20
"""The system's page cache is behind it, so a miss costs only decompression."""
FEW_ROWS = 64
"""Up to this many rows are cleared one by one, because each range tombstone slows every read."""
FLUSH_INTERVAL_S = 30.0
"""Bounds how far behind a crash leaves the engine."""
ERASE_INTERVAL_S = 6 * 3600.0
"""Bounds how long a deleted or overwritten value stays in a file."""
COMPACTION_REST_FACTOR = 10
BUSY_ROWS = 4096
"""Written between two calls of `reclaim`. At that pace RocksDB's own compactions drop deleted rows
soon enough, and a full one is worth its cost only if the files have grown by much of the allowance
since the last, or have outgrown it."""
AMPLE_SHARE_OF_ALLOWANCE = 1 / 4
MAX_SKIPPED_ROWS = 64
MAX_OPEN_FILES = 512
_FILE_BYTES = "total-sst-files-size"


@dataclass(frozen=True, slots=True)
class RocksFiles:
    path: str

    @contextmanager
    def opened(self) -> Iterator[Scan]:
        """The engine may delete a file meanwhile, and then the read fails."""
        options = rocksdict.Options(raw_mode=True)
        options.set_max_open_files(MAX_OPEN_FILES)
        options.set_skip_stats_update_on_db_open(True)
        read_only = rocksdict.AccessType.read_only()
        db = _aside(rocksdict.Rdict, self.path, options, {"default": options}, read_only)
        try:
            yield partial(_aside, _ascend, db)
        finally:
            # Or an idle packer would keep deleted files on the disk.
            with suppress(Exception):
                db.close()


def _aside(read: Callable[..., Any], *arguments: object) -> Any:
    try:
        return read(*arguments)
    except Exception as error:  # rocksdict raises nothing more specific.
        # The traceback's frames hold an iterator, which would keep the database open.
        raise Unavailable(f"The engine's files could not be read: {error}") from (
            error.with_traceback(None)
        )


class RocksEngine:
    FORMAT = b"rocksdb 2\n"
    COMPRESSES = True

    def __init__(self, home: EngineDirectory, disk_allowance_bytes: int) -> None:
        self._home = home
        self._compacting = threading.Lock()
        self._is_open = True
        self._allowance_bytes = disk_allowance_bytes
        self._compacted_bytes = 0
        self._deletions = self._recent_rows = 0
        self._has_cleared = False
        self._flushed_at = self._compacted_at = self._rest_until = monotonic_s()
        self._unlogged = rocksdict.WriteOptions()
        self._unlogged.disable_wal = True  # type: ignore[method-assign,assignment]
        self._blocks = rocksdict.Cache(BLOCK_CACHE_BYTES)
        self._memtable_bytes = _memtable_bytes(disk_allowance_bytes)
        try:
            options = _options(disk_allowance_bytes, self._blocks)
            # Or a database that exists gets its options from its own file, less filters and cache.
            families = {"default": options}
            self._db: Any = rocksdict.Rdict(str(home.data), options, families)
        except Exception as error:  # rocksdict raises nothing more specific.
            raise home.condemn(error) from error
        follow_spare_memory(self)

    def resize_buffers(self, share: float) -> None:
        self._blocks.set_capacity(int(BLOCK_CACHE_BYTES * share))
        size = _memtable_bytes(self._allowance_bytes, share)
        if self._is_open and size != self._memtable_bytes:
            self._memtable_bytes = size
            try:
                self._db.set_options({"write_buffer_size": str(size)})
            except Exception as error:
                raise self._explain(error) from error

    def get(self, key: bytes) -> bytes | None:
        self._home.check()
        try:
            return self._db.get(key)  # type: ignore[no-any-return]
        except Exception as error:
            raise self._explain(error) from error

    def scan(self, start: bytes, end: bytes, limit: int, reverse: bool = False) -> list[Row]:
        self._home.check()
        if start >= end or limit <= 0:
            return []
        try:
            if reverse:
                return self._scan_down(start, end, limit)
            return _ascend(self._db, start, end, limit)
        except Exception as error:
            # The traceback's frames hold an iterator, which would keep the database open.
            raise self._explain(error.with_traceback(None)) from error

    def write(self, writes: Iterable[Write]) -> None:
        batch = WriteBatch(raw_mode=True)
        for key, value in writes:
            if value is None:
                batch.delete(key)
                self._deletions += 1
            else:
                batch[key] = value
        self._recent_rows += len(batch)
        self._apply(batch)

    def clear(self, start: bytes, end: bytes) -> None:
        rows = self.scan(start, end, FEW_ROWS)
        if len(rows) < FEW_ROWS:
            self.write((key, None) for key, _ in rows)
            return
        batch = WriteBatch(raw_mode=True)
        batch.delete_range(start, end)
        self._has_cleared = True
        self._apply(batch)

    def watch_files(self) -> Callable[[], Files | None]:
        """A memtable has fewer rows than before only if it is a new one."""
        active = partial(self._figure, "num-entries-active-mem-table")
        last_rows = active()

        def poll() -> Files | None:
            nonlocal last_rows
            if last_rows:
                last_rows = rows if (rows := active()) >= last_rows else 0
            if last_rows or self._figure("num-immutable-mem-table"):
                return None
            return RocksFiles(str(self._home.data))

        return poll

    def padding(self, row_bytes: int) -> int:
        return 0

    async def reclaim(self) -> None:
        now = monotonic_s()
        is_busy, self._recent_rows = self._recent_rows >= BUSY_ROWS, 0
        if now >= self._rest_until and self._is_wasteful(now, is_busy):
            self._deletions, self._has_cleared = 0, False
            await asyncio.to_thread(self._flush, then_compact=True)
            self._compacted_bytes = self._figure(_FILE_BYTES) if self._is_open else 0
            self._flushed_at = self._compacted_at = ended = monotonic_s()
            self._rest_until = ended + COMPACTION_REST_FACTOR * (ended - now)
        elif now > self._flushed_at + FLUSH_INTERVAL_S:
            self._flushed_at = now
            await asyncio.to_thread(self._flush, then_compact=False)

    def close(self) -> None:
        if not self._is_open:
            return
        self._is_open = False
        with self._compacting:
            try:
                self._db.close()
            except Exception as error:
                logger.warning("The engine did not close cleanly: %s", self._home.condemn(error))
        self._home.release()

    def _scan_down(self, start: bytes, end: bytes, limit: int) -> list[Row]:
        """rocksdict's lower bound is broken: it sets the upper one.

        So nothing stops an iterator from wading through deleted rows far below the range. If it
        meets many, we find the lowest row from below, and stop at that one.
        """
        try:
            return _descend(_cursor(self._db, end, MAX_SKIPPED_ROWS), start, limit)
        except Exception as error:
            if not str(error).startswith("Result incomplete"):
                raise
        lowest = _ascend(self._db, start, end, 1)
        return _descend(_cursor(self._db, end), lowest[0][0], limit) if lowest else []

    def _apply(self, batch: WriteBatch) -> None:
        self._home.check()
        try:
            self._db.write(batch, self._unlogged)
        except Exception as error:
            raise self._explain(error) from error

    def _is_wasteful(self, now: float, is_busy: bool) -> bool:
        if self._has_cleared or now > self._compacted_at + ERASE_INTERVAL_S:
            return True
        ample_bytes = self._compacted_bytes + self._allowance_bytes * AMPLE_SHARE_OF_ALLOWANCE
        if is_busy and self._figure(_FILE_BYTES) < min(ample_bytes, self._allowance_bytes):
            return False
        return self._deletions > self._figure("estimate-num-keys") // 4

    def _figure(self, name: str) -> int:
        return self._db.property_int_value(f"rocksdb.{name}") or 0

    def _flush(self, then_compact: bool) -> None:
        with self._compacting:
            if not self._is_open:
                return
            # A handle of its own, as rocksdict lets only one thread borrow each.
            db = self._db.get_column_family("default")
            options = rocksdict.CompactOptions()
            options.set_exclusive_manual_compaction(False)
            options.set_bottommost_level_compaction(
                rocksdict.BottommostLevelCompaction.force_optimized()
            )
            try:
                db.flush()
                if then_compact:
                    db.compact_range(None, None, options)
            except Exception as error:
                raise self._explain(error) from error
            finally:
                del db

    def _explain(self, error: Exception) -> Exception:
        """RocksDB's own faults come as a bare `Exception`. Any other is the caller's mistake."""
        if type(error) is Exception and self._is_open:
            return self._home.condemn(error)
        return RuntimeError(f"The engine was misused: {error!r}")


def _cursor(db: Any, end: bytes, most_skipped: int = 0) -> Any:
    options = ReadOptions()
    options.set_iterate_upper_bound(end)
    options.set_max_skippable_internal_keys(most_skipped)
    return db.iter(options)


def _ascend(db: Any, start: bytes, end: bytes, limit: int) -> list[Row]:
    rows: list[Row] = []
    cursor = _cursor(db, end)
    cursor.seek(start)
    while (key := cursor.key()) is not None:
        rows.append((key, cursor.value()))
        if len(rows) == limit:
            return rows
        cursor.next()
    cursor.status()
    return rows


def _descend(cursor: Any, start: bytes, limit: int) -> list[Row]:
    rows: list[Row] = []
    cursor.seek_to_last()
    while (key := cursor.key()) is not None and key >= start:
        rows.append((key, cursor.value()))
        if len(rows) == limit or key == start:
            return rows
        cursor.prev()
    cursor.status()
    return rows


def _memtable_bytes(disk_allowance_bytes: int, share: float = 1.0) -> int:
    return max(min(disk_allowance_bytes // 16, int(MAX_MEMTABLE_BYTES * share)), 256 << 10)


def _options(disk_allowance_bytes: int, blocks: rocksdict.Cache) -> rocksdict.Options:
    memtable_bytes = _memtable_bytes(disk_allowance_bytes)
    table = rocksdict.BlockBasedOptions()
    table.set_bloom_filter(10, False)
    table.set_block_cache(blocks)
    options = rocksdict.Options(raw_mode=True)
    options.create_if_missing(True)
    options.set_block_based_table_factory(table)
    options.set_compression_type(rocksdict.DBCompressionType.lz4())
    options.set_write_buffer_size(memtable_bytes)
    options.set_max_write_buffer_number(4)
    options.set_memtable_prefix_bloom_ratio(0.05)
    options.set_memtable_whole_key_filtering(True)
    options.set_target_file_size_base(memtable_bytes)
    options.set_max_bytes_for_level_base(4 * memtable_bytes)
    options.set_max_compaction_bytes(8 * memtable_bytes)
    options.set_level_compaction_dynamic_level_bytes(True)
    # The newest files wait for each other in an eighth of the allowance. Each slows every scan.
    waiting_files = min(max(disk_allowance_bytes // 8 // memtable_bytes, 2), 4)
    options.set_level_zero_file_num_compaction_trigger(waiting_files)
    if memtable_bytes < MAX_MEMTABLE_BYTES:
        # Only where disk is short. Sealing puts so many deletions in nearly every file, and each
        # is then merged into every level: see journal/off-the-owners-loop.md.
        options.add_compact_on_deletion_collector_factory(4096, 2048, 0.3)
    options.set_max_background_jobs(3)
    options.set_max_open_files(MAX_OPEN_FILES)
    options.set_manifest_preallocation_size(0)
    options.set_max_manifest_file_size(memtable_bytes // 4)
    options.set_keep_log_file_num(1)
    options.set_max_log_file_size(64 << 10)
    options.set_stats_dump_period_sec(0)
    options.set_stats_persist_period_sec(0)
    return options

"""The log of a server with one node: a SQLite file, synced before any commit is answered."""

import asyncio
import errno
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import apsw

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.checked_sqlite import PAGE_CHECKSUM_BYTES, connect, is_damage
from cairn.storage.engine import Row
from cairn.storage.errors import UnknownFormat
from cairn.storage.files import sync_directory
from cairn.storage.log import Change, Span
from cairn.storage.logs.limits import ANSWER_TIMEOUT_S, measure_commit
from cairn.storage.logs.sqlite_wal import has_damaged_commit

T = TypeVar("T")

FORMAT_VERSION = 1
PAGE_BYTES = 4096
MAX_WAL_BYTES = 4 << 20
MAX_WAITING_BYTES = 64 << 20
_CALL_OVERHEAD_BYTES = 1024
WIPE_WHEN_QUIET_S, WIPE_ANYWAY_S = 5.0, 3600.0


class DamagedLog(Unavailable):
    def __init__(self, directory: Path) -> None:
        super().__init__(
            f"the only copy of the log, in {directory}, is damaged, so its disk may be failing. "
            "Restore a backup into a new --dir"
        )


@dataclass(frozen=True, slots=True)
class _Call:
    work: Callable[[], Any]
    reply: asyncio.Future[Any]


class EmbeddedLog:
    """Calls that arrive during one sync share the next, in one transaction on one thread."""

    def __init__(self, directory: Path, disk_allowance_bytes: int) -> None:
        self._allowance_bytes = disk_allowance_bytes
        self._directory = directory
        self.damage: DamagedLog | None = None
        """Once a call has met a damaged page. Only such calls fail."""
        try:
            self._db = _open(directory, min(disk_allowance_bytes // 8, MAX_WAL_BYTES))
        except apsw.Error as error:
            if is_damage(error):
                raise DamagedLog(directory) from error
            if isinstance(error, apsw.FullError):
                raise OSError(errno.ENOSPC, str(error), str(directory)) from error
            raise
        self._thread = ThreadPoolExecutor(1, "log")
        self._waiting: list[_Call] = []
        self._waiting_bytes = 0
        self._drain_task: asyncio.Task[None] | None = None
        self._is_open = True
        self._size_bytes = self._measure()
        self._unwiped: tuple[float, float] | None = None
        """When the first and the last deletion were made whose bytes may still be on disk."""

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        return await self._submit(partial(self._commit, changes), measure_commit(changes))

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        return await self._submit(partial(self._read, spans), 0)

    async def glance(self, spans: Sequence[Span]) -> list[list[Row]]:
        return await self.read(spans)

    def is_led_here(self) -> bool:
        return False

    def is_crowded(self) -> bool:
        return self._size_bytes > self._allowance_bytes // 2

    async def close(self) -> None:
        self._is_open = False
        if self._drain_task is not None:
            await self._drain_task
        self._thread.shutdown()
        self._db.close()

    async def _submit(self, work: Callable[[], T], size_bytes: int) -> T:
        if not self._is_open or self._waiting_bytes > MAX_WAITING_BYTES:
            raise Unavailable("The log is closed or too far behind")
        reply: asyncio.Future[T] = asyncio.get_running_loop().create_future()
        self._waiting.append(_Call(work, reply))
        self._waiting_bytes += size_bytes + _CALL_OVERHEAD_BYTES
        if self._drain_task is None:
            self._drain_task = asyncio.create_task(self._drain())
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                return await reply
        except TimeoutError:
            raise Unavailable("The log's disk is slow") from None

    async def _drain(self) -> None:
        loop = asyncio.get_running_loop()
        while self._waiting:
            calls, self._waiting, self._waiting_bytes = self._waiting, [], 0
            try:
                results = await loop.run_in_executor(self._thread, self._transact, calls)
            except Exception as error:
                if is_damage(error):
                    self.damage = DamagedLog(self._directory)
                for call in calls:
                    if not call.reply.done():
                        call.reply.set_exception(Unavailable(f"The log failed: {error!r}"))
                continue
            for call, result in zip(calls, results, strict=True):
                if not call.reply.done():
                    call.reply.set_result(result)
        self._drain_task = None

    def _transact(self, calls: list[_Call]) -> list[Any]:
        with self._db:
            results = [call.work() for call in calls]
        self._size_bytes = self._measure()
        self._wipe_if_due()
        return results

    def _wipe_if_due(self) -> None:
        """Trimmed records may hold redacted content, and a quiet log would never write over it."""
        if self._unwiped is not None:
            (first, last), now = self._unwiped, monotonic_s()
            if now > min(first + WIPE_ANYWAY_S, last + WIPE_WHEN_QUIET_S):
                self._db.execute("PRAGMA wal_checkpoint(TRUNCATE)").fetchall()
                self._unwiped = None

    def _commit(self, changes: Sequence[Change]) -> list[bool]:
        return [self._try(change) for change in changes]

    def _try(self, change: Change) -> bool:
        db = self._db
        for key, expected in change.expect:
            if db.execute("SELECT value FROM log WHERE key = ?", (key,)).get != expected:
                return False
        if change.delete:
            now = monotonic_s()
            self._unwiped = (self._unwiped[0] if self._unwiped else now), now
        db.executemany("DELETE FROM log WHERE key >= ? AND key < ?", change.delete)
        db.executemany(
            "INSERT INTO log VALUES (?, ?) ON CONFLICT DO UPDATE SET value = excluded.value",
            change.put,
        )
        return True

    def _read(self, spans: Sequence[Span]) -> list[list[Any]]:
        sql = "SELECT key, value FROM log WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        return [self._db.execute(sql, (s.start, s.end, s.limit or -1)).fetchall() for s in spans]

    def _measure(self) -> int:
        return int(self._db.execute("PRAGMA page_count").get) * PAGE_BYTES


def _open(directory: Path, wal_bytes: int) -> apsw.Connection:
    directory.mkdir(parents=True, exist_ok=True)
    with suppress(FileNotFoundError):
        if has_damaged_commit((directory / "log.sqlite-wal").read_bytes()):
            raise DamagedLog(directory)
    _give_checksums(directory / "log.sqlite")
    db = connect(directory / "log.sqlite")
    db.execute(
        f"""PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = WAL;
        PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA temp_store = MEMORY;
        PRAGMA secure_delete = FAST;
        PRAGMA wal_autocheckpoint = {max(wal_bytes // PAGE_BYTES, 16)};
        PRAGMA journal_size_limit = {wal_bytes * 5 // 4};
        CREATE TABLE IF NOT EXISTS log (key BLOB PRIMARY KEY, value BLOB NOT NULL);
        PRAGMA user_version = {FORMAT_VERSION}"""
    ).fetchall()
    sync_directory(directory)
    sync_directory(directory.parent)
    return db


def _give_checksums(path: Path) -> None:
    """To a new file, or to one from before they were kept. That is one transaction."""
    with closing(connect(path)) as db:
        db.execute("PRAGMA locking_mode = EXCLUSIVE").fetchall()
        if (version := db.execute("PRAGMA user_version").get) not in (0, FORMAT_VERSION):
            raise UnknownFormat(f"The log in {path.parent}", version, FORMAT_VERSION)
        if db.reserve_bytes("main") != PAGE_CHECKSUM_BYTES:
            db.execute(
                f"""PRAGMA journal_mode = DELETE; PRAGMA page_size = {PAGE_BYTES};
                PRAGMA synchronous = EXTRA; PRAGMA fullfsync = ON; PRAGMA temp_store = MEMORY"""
            ).fetchall()
            db.reserve_bytes("main", PAGE_CHECKSUM_BYTES)
            db.execute("PRAGMA auto_vacuum = FULL; VACUUM").fetchall()

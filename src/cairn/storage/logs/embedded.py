"""The log of a server with one node: a SQLite file, synced before any commit is answered."""

import asyncio
import errno
import logging
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, TypeVar

import apsw

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.checked_sqlite import (
    PAGE_CHECKSUM_BYTES,
    connect,
    fill_in_blank_checksums,
    is_damage,
)
from cairn.storage.engine import Row
from cairn.storage.errors import UnknownFormat
from cairn.storage.files import sync_directory
from cairn.storage.log import Change, Span, single
from cairn.storage.logs import commit_count
from cairn.storage.logs.limits import ANSWER_TIMEOUT_S, measure_commit
from cairn.storage.logs.row_checksums import RowChecksums
from cairn.storage.logs.sqlite_wal import has_damaged_commit

logger = logging.getLogger(__name__)

T = TypeVar("T")
CheckOld = Callable[[Iterable[Row]], None]

FORMAT_VERSION = 2
"""Format 1 has no digest or count of commits. Before 0.5.0, pages had no checksums."""
FILE_NAME = "log.sqlite"
PAGE_BYTES = 4096
MAX_WAL_BYTES = 4 << 20
MAX_WAITING_BYTES = 64 << 20
_CALL_OVERHEAD_BYTES = 1024
WIPE_WHEN_QUIET_S, WIPE_ANYWAY_S = 5.0, 3600.0
_ROWS = "SELECT ifnull(CAST(key AS BLOB), x''), ifnull(CAST(value AS BLOB), x'') FROM log"
"""Damage can change the type of a value."""
_COMMITS = "SELECT ifnull(max(CAST(commits AS INTEGER)), 0) FROM digest"
_DIGEST_PAGE = "SELECT rootpage FROM sqlite_schema WHERE name = 'digest'"
_MISSING_COMMITS = (
    f"Its newest commits are missing. Put back {FILE_NAME}-wal, or restore a backup into a new "
    f"--dir. To go on without those commits, delete {commit_count.FILE_NAME} there, start the "
    "server and run cairn verify"
)


class DamagedLog(Unavailable):
    def __init__(self, directory: Path, remedy: str = "Restore a backup into a new --dir") -> None:
        super().__init__(
            f"the only copy of the log, in {directory}, is damaged, so its disk may be failing. "
            + remedy
        )


@dataclass(frozen=True, slots=True)
class _Call:
    work: Callable[[], Any]
    reply: asyncio.Future[Any]


class EmbeddedLog:
    """Calls that arrive during one sync share the next, in one transaction on one thread."""

    def __init__(
        self, directory: Path, disk_allowance_bytes: int, check_old: CheckOld | None = None
    ) -> None:
        """`check_old` is given the rows of a log of format 1, and may refuse it."""
        self._allowance_bytes = disk_allowance_bytes
        self._directory = directory
        self.damage: DamagedLog | None = None
        """Once a call has met damage. Only such calls fail."""
        self._checksums = RowChecksums()
        wal_bytes = min(disk_allowance_bytes // 8, MAX_WAL_BYTES)
        try:
            self._db = _open(directory, wal_bytes, self._checksums, check_old)
        except apsw.Error as error:
            if is_damage(error):
                raise DamagedLog(directory) from error
            if isinstance(error, apsw.FullError):
                raise OSError(errno.ENOSPC, str(error), str(directory)) from error
            raise
        self._count = commit_count.CountWriter(directory)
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
        self._count.close()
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
                reason = self._note_failure(error)
                for call in calls:
                    if not call.reply.done():
                        call.reply.set_exception(Unavailable(f"The log failed: {reason}"))
                continue
            for call, result in zip(calls, results, strict=True):
                if not call.reply.done():
                    call.reply.set_result(result)
        self._drain_task = None

    def _note_failure(self, error: Exception) -> str:
        if not is_damage(error):
            return repr(error)
        if self.damage is None:
            self.damage = DamagedLog(self._directory)
            logger.error("The log failed (%s): %s", error, self.damage)
        return str(self.damage)

    def _transact(self, calls: list[_Call]) -> list[Any]:
        db, checksums = self._db, self._checksums
        digest = checksums.digest()
        try:
            db.execute("BEGIN")
            results = [call.work() for call in calls]
            if checksums.digest() != digest:
                sql = "UPDATE digest SET value = ?, commits = commits + 1 RETURNING commits - 1"
                self._count.write(db.execute(sql, (checksums.digest(),)).get)
            db.execute("COMMIT")
        except Exception:
            checksums.roll_back()
            if db.in_transaction:  # SQLite ends it after some errors.
                db.execute("ROLLBACK")
            raise
        checksums.commit()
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
            if dict(self._read_span(single(key))).get(key) != expected:
                return False
        if change.delete:
            now = monotonic_s()
            self._unwiped = (self._unwiped[0] if self._unwiped else now), now
        db.executemany("DELETE FROM log WHERE key >= ? AND key < ?", change.delete)
        db.executemany(
            "INSERT INTO log VALUES (?, ?) ON CONFLICT DO UPDATE SET value = excluded.value",
            change.put,
        )
        for start, end in change.delete:
            self._checksums.delete(start, end)
        for key, value in change.put:
            self._checksums.put(key, value)
        return True

    def _read(self, spans: Sequence[Span]) -> list[list[Row]]:
        return [self._read_span(span) for span in spans]

    def _read_span(self, span: Span) -> list[Row]:
        sql = f"{_ROWS} WHERE key >= ? AND key < ? ORDER BY key LIMIT ?"
        rows: list[Any] = self._db.execute(sql, (span.start, span.end, span.limit or -1)).fetchall()
        if not self._checksums.matches(span, rows):
            raise apsw.CorruptError("The rows are not those that were written")
        return rows

    def _measure(self) -> int:
        return int(self._db.execute("PRAGMA page_count").get) * PAGE_BYTES


def _open(
    directory: Path, wal_bytes: int, checksums: RowChecksums, check_old: CheckOld | None
) -> apsw.Connection:
    directory.mkdir(parents=True, exist_ok=True)
    wal = b""
    with suppress(FileNotFoundError):
        wal = (directory / f"{FILE_NAME}-wal").read_bytes()
    if has_damaged_commit(wal):
        raise DamagedLog(directory)
    with suppress(FileNotFoundError):
        fill_in_blank_checksums(directory / FILE_NAME, PAGE_BYTES)
    with ExitStack() as on_failure:
        db = connect(directory / FILE_NAME)
        on_failure.callback(db.close)
        # A refusal leaves the files as they are, so that a missing one can be put back.
        on_failure.callback(db.config, apsw.SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1)
        db.execute("PRAGMA locking_mode = EXCLUSIVE").fetchall()
        if (version := db.execute("PRAGMA user_version").get) > FORMAT_VERSION:
            raise UnknownFormat(f"The log in {directory}", version, FORMAT_VERSION)
        if not db.execute("PRAGMA page_count").get:
            db.execute(f"PRAGMA page_size = {PAGE_BYTES}")
            db.reserve_bytes("main", PAGE_CHECKSUM_BYTES)
            db.execute("PRAGMA auto_vacuum = FULL")
        db.execute(
            f"""PRAGMA journal_mode = WAL;
            PRAGMA synchronous = FULL; PRAGMA fullfsync = ON; PRAGMA temp_store = MEMORY;
            PRAGMA secure_delete = FAST;
            PRAGMA wal_autocheckpoint = {max(wal_bytes // PAGE_BYTES, 16)};
            PRAGMA journal_size_limit = {wal_bytes * 5 // 4}"""
        ).fetchall()
        try:
            commits = db.execute(_COMMITS).get if version == FORMAT_VERSION else 0
            if commits < commit_count.read_count(directory):
                raise DamagedLog(directory, _MISSING_COMMITS)
            page = db.execute(_DIGEST_PAGE).get
            if page and commits < commit_count.count_in_frames(wal, page):
                raise DamagedLog(directory)
            if version == 1:
                if db.execute("PRAGMA integrity_check(1)").get != "ok":
                    raise DamagedLog(directory)
                if check_old:
                    check_old(db.execute(f"{_ROWS} ORDER BY key"))
            _load(db, version, checksums)
        except apsw.SQLError as error:  # A table or a column is missing.
            raise DamagedLog(directory) from error
        sync_directory(directory)
        sync_directory(directory.parent)
        on_failure.pop_all()
    return db


def _load(db: apsw.Connection, version: int, checksums: RowChecksums) -> None:
    """Read every row, and compare them with the digest. An older file is given its first."""
    if not version:
        db.execute("CREATE TABLE IF NOT EXISTS log (key BLOB PRIMARY KEY, value BLOB NOT NULL)")
    for key, value in db.execute(f"{_ROWS} ORDER BY key"):
        checksums.put(key, value)
    checksums.commit()
    if version < FORMAT_VERSION:
        db.execute(
            f"""BEGIN; CREATE TABLE digest (value BLOB NOT NULL, commits INTEGER NOT NULL);
            INSERT INTO digest VALUES (?, 0);
            PRAGMA user_version = {FORMAT_VERSION}; COMMIT""",
            (checksums.digest(),),
        )
    if db.execute("SELECT CAST(value AS BLOB) FROM digest").get != checksums.digest():
        raise apsw.CorruptError("The rows do not match their digest")

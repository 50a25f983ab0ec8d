"""What the cluster's log says of its continuous backup. A cluster has at most one."""

import socket
from pathlib import Path

import msgspec
import psutil
from humanfriendly import format_timespan

from cairn.cluster.deployment.home import SetupError
from cairn.cluster.directory import BACKUP_KEY, View, decode, encode
from cairn.cluster.levels import FIRST_FORMAT_WITH_LEVELS, NEWEST_LEVEL
from cairn.cluster.ownership.viewing import FRONT_TIMEOUT_S
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import Change, Log, read_key

SILENCE_S = 15.0
"""A backup that has saved nothing for this long is taken to be down. A failover takes less."""


class Report(msgspec.Struct, frozen=True):
    place: str
    """The machine and the directory."""
    began_ms: int
    saved_ms: int | None = None
    """The last instant that it has saved."""
    number: int = 0
    """It rises while instants are being saved, so that fronts need compare no clocks."""
    newest_level: int = FIRST_FORMAT_WITH_LEVELS
    mount: str = ""
    """Where the directory's storage is mounted."""


class BackupStatus(msgspec.Struct, frozen=True):
    place: str
    lag_ms: int
    """Since the last instant that was saved, or since the first copy began."""
    has_saved: bool

    def warnings(self) -> list[str]:
        if not self.has_saved:
            return [f"The continuous backup to {self.place} has not finished its first copy."]
        if self.lag_ms < SILENCE_S * 1000:
            return []
        return [
            f"The continuous backup to {self.place} is {format_timespan(self.lag_ms // 1000)} "
            "behind, so a restore would undo newer sign-outs and passwords. Check cairn backup "
            "--follow there, or give it up with cairn backup --unfollow."
        ]


def backup_status(view: View) -> BackupStatus | None:
    if view.backup is None:
        return None
    report = decode(view.backup, type=Report)
    lag_ms = max(0, now_ms() - (report.saved_ms or report.began_ms))
    return BackupStatus(report.place, lag_ms, report.saved_ms is not None)


async def unfollow(log: Log) -> None:
    await log.commit([Change(delete=[(BACKUP_KEY, BACKUP_KEY + b"\0")])])


class Reporter:
    def __init__(self, log: Log, path: Path) -> None:
        self._log = log
        self._place = f"{socket.gethostname()}:{_printable(path)}"
        mounts = {Path(each.mountpoint) for each in psutil.disk_partitions(all=True)}
        self._mounts = [_printable(at) for at in (path, *path.parents[:-1]) if at in mounts] + ["/"]
        """Those that lead to the directory, the innermost first."""
        self._reported_at = self._steady_since = -SILENCE_S
        self.has_first_copy = False

    async def require_usual_place(self) -> None:
        """Call it before anything is written: a bare mount point looks like a new directory."""
        if await read_key(self._log, BACKUP_KEY) is None:
            return
        if (mount := (await self._read())[1].mount) and mount not in self._mounts:
            raise SetupError(
                f"Nothing is mounted at {mount}, where the continuous backup was. Mount it. "
                "To back up to this machine's own disk instead, run cairn backup --unfollow first."
            )

    async def enrol(self) -> None:
        await self._log.commit([Change([(BACKUP_KEY, None)], [self._first_row()])])
        self.has_first_copy = (await self._read())[1].saved_ms is not None

    async def begin_first_copy(self) -> None:
        """The directory has nothing to go on from, whatever was once saved at its path."""
        self.has_first_copy, (stored, last) = False, await self._read()
        if last.saved_ms is not None:
            await self._replace(stored, self._first_row())

    async def report(self, saved_ms: int) -> bool:
        """Whether every front has had time to hear that the backup runs, and so waits for it.

        Until then the status goes on showing the earlier lag.
        """
        stored, last = await self._read()
        is_unbroken = monotonic_s() < self._reported_at + SILENCE_S - FRONT_TIMEOUT_S
        is_heard = is_unbroken and monotonic_s() > self._steady_since + FRONT_TIMEOUT_S
        shown_ms = saved_ms if is_heard else last.saved_ms
        report = Report(
            self._place, last.began_ms, shown_ms, last.number + 1, NEWEST_LEVEL, self._mounts[0]
        )
        await self._replace(stored, (BACKUP_KEY, encode(report)))
        self._reported_at = monotonic_s()
        if not is_unbroken:
            self._steady_since = self._reported_at
        self.has_first_copy |= is_heard
        return is_heard

    def _first_row(self) -> Row:
        return BACKUP_KEY, encode(
            Report(self._place, now_ms(), None, 0, NEWEST_LEVEL, self._mounts[0])
        )

    async def _replace(self, stored: bytes, row: Row) -> None:
        if not (await self._log.commit([Change([(BACKUP_KEY, stored)], [row])]))[0]:
            raise Unavailable("The report was changed meanwhile")

    async def _read(self) -> tuple[bytes, Report]:
        if (stored := await read_key(self._log, BACKUP_KEY)) is None:
            raise SetupError("This continuous backup was given up with cairn backup --unfollow.")
        if (report := decode(stored, type=Report)).place != self._place:
            raise SetupError(
                f"The server has a continuous backup to {report.place}. To replace it, stop "
                "that one and run cairn backup --unfollow."
            )
        return stored, report


def _printable(path: Path) -> str:
    return bytes(path).decode(errors="replace")

"""A joiner's manners. There is one learner's seat, so one that cannot use it must not keep it."""

import asyncio
import shutil
from collections.abc import Awaitable

import humanfriendly

from cairn.node.directories import NodeDirectory
from cairn.node.etcd import wal
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.files import allocated_bytes

FIRST_REST_S, LAST_REST_S = 1.0, 30.0
STALL_S = 20.0
"""And twice the last rest besides, in case the machine is only slow."""


class Joining:
    def __init__(self, directory: NodeDirectory) -> None:
        self._directory = directory
        self._rest_s = self._rest_until = self._moved_at = 0.0
        self._failure = ""
        self._most_bytes = self._index = 0

    @property
    def is_stalled(self) -> bool:
        return monotonic_s() > self._moved_at + STALL_S + 2 * self._rest_s

    async def require_ready(self, database_bytes: int) -> None:
        """Call before the old seat and copy are given up."""
        if monotonic_s() < self._rest_until:
            raise Unavailable(self._failure)
        if (lacking := wal.FILE_BYTES + database_bytes - await asyncio.to_thread(self._room)) > 0:
            size = humanfriendly.format_size(-(-lacking // 10**6) * 10**6)
            raise Unavailable(f"its disk is too full to take the log, so free at least {size}")

    def begin(self) -> None:
        self._most_bytes, self._index, self._moved_at = 0, 0, monotonic_s()

    async def look(self) -> int:
        """The index of the last entry that has come."""
        index = (await asyncio.to_thread(wal.read, self._directory.etcd)).last_index
        await self.note_progress(index)
        return index

    async def keep_looking(self, work: Awaitable[None]) -> None:
        """Until `work` ends. A learner that waits for a slow leader has not stalled."""
        working = asyncio.ensure_future(work)
        try:
            while not (await asyncio.wait([working], timeout=STALL_S / 3))[0]:
                await self.look()
            working.result()
        finally:
            working.cancel()

    async def note_progress(self, index: int) -> None:
        """A database shows in no index until it has all arrived. A failed try frees its bytes."""
        size = await asyncio.to_thread(allocated_bytes, self._directory.etcd)
        if size > self._most_bytes or index > self._index:
            self._moved_at = monotonic_s()
        self._most_bytes, self._index = max(size, self._most_bytes), max(index, self._index)

    def note_failure(self, reason: str) -> None:
        self._rest_s = min(max(2 * self._rest_s, FIRST_REST_S), LAST_REST_S)
        self._failure, self._rest_until = reason, monotonic_s() + self._rest_s

    def note_success(self) -> None:
        self._rest_s = self._rest_until = 0.0

    def _room(self) -> int:
        self._directory.log.mkdir(exist_ok=True)
        return shutil.disk_usage(self._directory.log).free + allocated_bytes(self._directory.etcd)

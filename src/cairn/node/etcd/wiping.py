"""Ridding a member's files, once a day, of records that were deleted and may since be redacted.

They linger in the database's free pages, and in the write-ahead file, which goes only once it is
full and behind a snapshot. All members go by the date, so that what one was sent by another on
joining is wiped with the rest.
"""

import asyncio
from collections.abc import Awaitable, Callable
from contextlib import suppress

from cairn.cluster.deployment.home import write_whole
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import wal
from cairn.node.etcd.control import Control
from cairn.node.etcd.upkeep import DEFRAGMENT_CHANCE, defragment
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance
from cairn.storage.log import Change

DAY_S = 24 * 3600
LOOK_INTERVAL_S = 1.0
FILLER_KEY, FILLER_BYTES = b"n/filler", 128 << 10
FILLER_REST_S = 0.005
"""For each storage node, as all fill at once and each one's filler serves all."""


class Wiper:
    def __init__(
        self, directory: NodeDirectory, control: Control, rejoin: Callable[[], Awaitable[None]]
    ) -> None:
        self._directory = directory
        self._control = control
        self._rejoin = rejoin
        self._last_old_file = ""

    def forget(self) -> None:
        """The member has new files."""
        self._last_old_file = ""

    async def wipe_if_due(self, node_count: int) -> None:
        today = b"%d\n" % (clock.wall_s() // DAY_S)
        if await asyncio.to_thread(self._last_day, today) == today:
            return
        while names := await asyncio.to_thread(self._file_names):
            self._last_old_file = self._last_old_file or names[-1]
            if names[0] > self._last_old_file:
                break
            # Once the file has turned over, only the count of commits to a snapshot is wanting.
            await self._fill(FILLER_BYTES if names[-1] == self._last_old_file else 0)
            await asyncio.sleep(FILLER_REST_S * node_count)
        if names and chance.random() < DEFRAGMENT_CHANCE:
            await self._compact()
            await defragment(self._control, self._rejoin)
            await asyncio.to_thread(write_whole, self._directory.etcd_wiped, today)
            self.forget()

    async def _compact(self) -> None:
        """A deleted value stays among the old revisions until then."""
        revision = (await self._control.status()).header.revision
        try:
            await self._control.compact(revision, is_physical=True)
        except Unavailable as error:
            if "has been compacted" not in str(error):
                raise

    def _last_day(self, today: bytes) -> bytes:
        with suppress(FileNotFoundError):
            return self._directory.etcd_wiped.read_bytes()
        write_whole(self._directory.etcd_wiped, today)
        return today

    def _file_names(self) -> list[str]:
        return [path.name for path in wal.files(self._directory.etcd)]

    async def _fill(self, size: int) -> None:
        """The guard never holds, so this reaches the write-ahead file and not the database."""
        await self._control.commit(Change([(FILLER_KEY, b"")], [(FILLER_KEY, bytes(size))]))

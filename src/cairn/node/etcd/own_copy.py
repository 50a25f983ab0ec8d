"""A supervisor's care of its copy of the log, which must always be readable without etcd."""

import asyncio
import contextlib
from collections.abc import Callable, Sequence

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.roster import NodeEntry
from cairn.net.rpc.peers import remote
from cairn.node.children import Child, Program, python_module
from cairn.node.etcd import copy_files, wal
from cairn.node.etcd.copy_files import Copy
from cairn.node.etcd.process import EtcdProcess
from cairn.node.etcd.replay import Image, replay
from cairn.node.etcd.standing import ask_each, standing
from cairn.node.etcd.upkeep import released_files
from cairn.node.etcd.wal import DamagedCopy
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

PART_BYTES = 1 << 20
ANSWER_TIMEOUT_S = 60.0


class OwnCopy:
    def __init__(
        self, access: Access, process: EtcdProcess, on_line: Callable[[str, bytes], None]
    ) -> None:
        self._access = access
        self._process = process
        self._data = process.data
        self._database = process.data / "member/snap/db"
        self._on_line = on_line
        self._reading, self._folding = asyncio.Lock(), asyncio.Lock()
        self._last_read: tuple[object, Copy | DamagedCopy] | None = None
        self._based_database = 0
        """The inode of the last database beside which the base was seen to be usable."""

    def forget(self) -> None:
        self._last_read, self._based_database = None, 0

    def free_memory(self) -> None:
        self._last_read = None

    async def read(self) -> Copy:
        """Raises `DamagedCopy` if the copy cannot be used."""
        async with self._reading:
            nodes = self._access.charter.roster.storage()
            try:
                paths = [*wal.files(self._data), *self._data.glob(copy_files.PREVIOUS)]
                changes = [(path, path.stat().st_mtime_ns) for path in paths]
                stamp = nodes, changes, self._process.is_running
                if self._last_read is None or self._last_read[0] != stamp:
                    self._last_read = stamp, await asyncio.to_thread(self._read_files, nodes)
            except FileNotFoundError:
                raise Unavailable("The log's files are changing") from None
            except OSError as error:
                raise DamagedCopy(f"the log cannot be read: {error}") from None
            if isinstance(found := self._last_read[1], DamagedCopy):
                raise DamagedCopy(*found.args)
            return found

    async def confirmed(self, witnesses: Sequence[NodeEntry]) -> Copy:
        """The stopped copy, to found a generation from.

        Rows that rest on a database are worked out again from other nodes' bases and this node's
        entries, until a result has checksums behind it, or two results agree.
        """
        copy = await self.read()
        if copy.summary is None or copy.summary.is_verified:
            return copy
        log, results = await asyncio.to_thread(wal.read, self._data), [copy.rows]
        for node in witnesses:
            base = await self._fetch_base(node) if node.name != self._access.node else None
            image = base and await asyncio.to_thread(replay, base, log, log.last_index)
            if image and image.position == copy.summary.position:
                if (rows := copy_files.lasting_rows(image)) in results or image.is_verified:
                    return replace(copy, rows=rows, summary=replace(copy.summary, is_verified=True))
                results.append(rows)
        if len(results) > 1:
            raise Unavailable(
                "the copies of the log differ, and were written without checksums. Stop the node "
                "whose disk is at fault, put another node's log/etcd/member/snap/db in place of "
                "its own, delete its log/etcd/member/base, and start it"
            )
        return copy

    async def needs_care(self) -> bool:
        """Whether `require_base` or `keep_small` may have work."""

        def look() -> bool:
            try:
                is_based = self._database.stat().st_ino == self._based_database
                return not is_based or len(wal.files(self._data)) > 1
            except OSError:
                return True

        return await asyncio.to_thread(look)

    async def keep_small(self) -> None:
        """Delete the write-ahead files that etcd has released, once the base covers them."""
        if released := await asyncio.to_thread(released_files, self._data):
            if not await self.fold():
                self._based_database = 0
                return
            for path in released:
                await asyncio.to_thread(path.unlink)

    async def require_base(self) -> None:
        """Fetch another node's base if the running member's entries do not follow on from ours.

        They cease to when a snapshot replaces the database, or if one of the files is damaged.
        """
        database = (await asyncio.to_thread(self._database.stat)).st_ino
        if database == self._based_database:
            return
        log = await asyncio.to_thread(wal.read, self._data)
        if not await asyncio.to_thread(copy_files.has_base, self._data, log):
            await self._adopt_base(log)
        self._based_database = database

    async def fold(self) -> bool:
        """In another process, as it can take seconds, and heartbeats pass through this one."""
        async with self._folding:
            flags = [] if self._process.is_running else ["--stopped"]
            command = [*python_module(copy_files.__name__), str(self._data), *flags]
            code = await Child(Program("log", command), self._on_line).launch()
        if code not in (0, copy_files.NO_BASE_EXIT_CODE):
            raise Unavailable("The log's base was not brought up to date")
        return code == 0

    def read_base(self, offset: int) -> bytes:
        try:
            with (self._data / copy_files.BASE).open("rb") as file:
                file.seek(offset)
                return file.read(PART_BYTES)
        except OSError as error:
            raise Unavailable(f"The log's base cannot be read: {error}") from None

    def _read_files(self, nodes: list[NodeEntry]) -> Copy | DamagedCopy:
        try:
            return copy_files.read_copy(self._data, nodes)
        except DamagedCopy as damage:
            return DamagedCopy(*damage.args)  # Its traceback would keep the files in memory.

    async def _adopt_base(self, log: wal.WriteAheadLog) -> None:
        access = self._access
        others = [node for node in access.charter.roster.storage() if node.name != access.node]
        if not others:
            raise DamagedCopy("its write-ahead files or their base are damaged")
        heard = await ask_each(others, lambda at: access.dialer.call(at, standing))
        led = [node for node in others if node.name in heard and heard[node.name].has_leader]
        for node in sorted(led, key=lambda node: not heard[node.name].is_leader):
            base = await self._fetch_base(node)
            if base and base.is_verified and replay(base, log, 0):
                async with self._folding:
                    return await asyncio.to_thread(copy_files.store_base, self._data, base)
        raise Unavailable("no other node has given it the log's base")

    async def _fetch_base(self, node: NodeEntry) -> Image | None:
        call, address, parts = self._access.dialer.call, node.address(), list[bytes]()
        with contextlib.suppress(Unavailable, MatrixError, TimeoutError):
            if await asyncio.wait_for(call(address, fold_base), ANSWER_TIMEOUT_S):
                while not parts or len(parts[-1]) == PART_BYTES:
                    asking = call(address, read_base, len(parts) * PART_BYTES)
                    parts.append(await asyncio.wait_for(asking, ANSWER_TIMEOUT_S))
                return await asyncio.to_thread(copy_files.parse, b"".join(parts), Image)
        return None


@remote("etcd.fold_base")
async def fold_base(copy: OwnCopy) -> bool:
    return await copy.fold()


@remote("etcd.read_base")
async def read_base(copy: OwnCopy, offset: int) -> bytes:
    return await asyncio.to_thread(copy.read_base, offset)

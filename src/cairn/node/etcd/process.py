"""The etcd process of one node, and its directory."""

import asyncio
import contextlib
import logging
import shutil
import signal
import time
from collections.abc import Awaitable, Callable, Iterator, Mapping

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.roster import ROSTER_KEY
from cairn.node.children import Child
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import wal
from cairn.node.etcd.binary import find_etcd
from cairn.node.etcd.control import Control
from cairn.node.etcd.program import etcd_program
from cairn.node.etcd.recovery import LogCopy
from cairn.node.ports import bind_address
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

POLL_S = 0.05
START_PATIENCE_S = 300.0
RESIGN_PATIENCE_S = 2.0
FAILED_STARTS_OF_A_DAMAGED_COPY = 2


class EtcdProcess:
    def __init__(
        self, access: Access, directory: NodeDirectory, on_line: Callable[[str, bytes], None]
    ) -> None:
        find_etcd()
        self.data = directory.etcd
        self._access = access
        self._directory = directory
        self._on_line = on_line
        self._child: Child | None = None
        self._life: asyncio.Task[int] | None = None
        self._reading = asyncio.Lock()
        self._copy: tuple[object, LogCopy | None] = (None, None)
        self._failed_starts = 0

    @property
    def is_running(self) -> bool:
        return self._life is not None and not self._life.done()

    def has_files(self) -> bool:
        return bool(wal.files(self.data))

    async def has_ever_written(self) -> bool:
        try:
            return self.has_files() and not await asyncio.to_thread(wal.is_blank, self.data)
        except FileNotFoundError:
            raise Unavailable("The log's files are changing") from None

    async def read_copy(self) -> LogCopy | None:
        """A copy that etcd keeps refusing counts as none, so that the others go on without it."""
        if self._failed_starts >= FAILED_STARTS_OF_A_DAMAGED_COPY:
            return None
        async with self._reading:
            try:
                stamp = [(path, path.stat().st_mtime_ns) for path in wal.files(self.data)]
                if stamp != self._copy[0]:
                    self._copy = (stamp, await asyncio.to_thread(wal.read_copy, self.data))
            except FileNotFoundError:
                raise Unavailable("The log's files are changing") from None
            return self._copy[1]

    async def start_empty(self, peers: Mapping[str, str], *, is_founding: bool) -> None:
        await asyncio.to_thread(shutil.rmtree, self.data, ignore_errors=True)
        self._failed_starts = 0
        await self._start(peers, f"--initial-cluster-state={'new' if is_founding else 'existing'}")

    async def start_from_disk(self, *flags: str) -> None:
        if not self.has_files():
            raise Unavailable("the copy of the log has gone")
        node = self._access.entry()
        await self._start({node.name: node.log_peer_address}, *flags)

    async def make_seed(self) -> None:
        """Make the copy a cluster of one that refuses writes, on a port that no worker uses."""
        await asyncio.to_thread(wal.commit_whole_log, self.data)
        address = self._access.entry().log_seed_address
        control = Control(address, self._access.credentials)
        try:
            private = f"--listen-client-urls=https://{bind_address(self._access.charter, address)}"
            await self.start_from_disk("--force-new-cluster", private)
            await self.persist(lambda: control.read(ROSTER_KEY))
            await self.persist(control.bar_writes)
        finally:
            await self.kill()
            await control.close()

    async def persist(self, attempt: Callable[[], Awaitable[object]]) -> None:
        """Repeat `attempt` until it succeeds, for as long as etcd runs."""
        deadline = time.monotonic() + START_PATIENCE_S
        while self.is_running and time.monotonic() < deadline:
            with contextlib.suppress(Unavailable):
                await attempt()
                self._failed_starts = 0
                return
            await asyncio.sleep(POLL_S)
        code = self._life.result() if self._life and self._life.done() else None
        self._failed_starts += code is not None and code > 0
        raise Unavailable(f"etcd did not start (exit code {code}); see the node's process log")

    async def outlasts(self, seconds: float | None) -> bool:
        if self._life is not None:
            await asyncio.wait([self._life], timeout=seconds)
        return self.is_running

    async def resign(self) -> None:
        """On SIGTERM, a leader hands over before it ends."""
        if self._child is not None:
            await self._child.stop(RESIGN_PATIENCE_S)

    @contextlib.contextmanager
    def paused(self) -> Iterator[None]:
        child = self._child
        if child is not None:
            child.send(signal.SIGSTOP)
        try:
            yield
        finally:
            if child is not None:
                child.send(signal.SIGCONT)

    async def kill(self) -> None:
        if self._child is not None:
            self._child.send(signal.SIGKILL)
        await self.outlasts(None)

    async def _start(self, peers: Mapping[str, str], *flags: str) -> None:
        await self.kill()
        self._child = Child(
            etcd_program(self._access, self._directory, peers, *flags), self._on_line
        )
        self._life = self._child.launch()

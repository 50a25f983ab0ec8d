"""The etcd process of one node, and its directory."""

import asyncio
import contextlib
import logging
import os
import re
import shutil
import signal
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.deployment.roster import ROSTER_KEY
from cairn.node.children import Child
from cairn.node.directories import NodeDirectory
from cairn.node.etcd import wal
from cairn.node.etcd.binary import (
    Release,
    find_etcd,
    note_release,
    stored_obstacle,
    succession_obstacle,
)
from cairn.node.etcd.control import Control
from cairn.node.etcd.program import etcd_program
from cairn.node.etcd.recovery import LogCopy
from cairn.node.ports import bind_address
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

POLL_S = 0.05
START_PATIENCE_S = 300.0
RESIGN_PATIENCE_S = 2.0
FAILED_STARTS_OF_A_DAMAGED_COPY = 2
RETRIAL_REST_S = 10.0
MAX_REASON_BYTES = 400
_FATAL = re.compile(rb'^(panic:|flag provided)|"level":"(fatal|panic)"')


class UnusableCopy(Unavailable):
    """It cannot be read, or etcd keeps refusing it. The others go on without it if they can."""


class EtcdProcess:
    def __init__(
        self, access: Access, directory: NodeDirectory, on_line: Callable[[str, bytes], None]
    ) -> None:
        self._etcd = find_etcd()
        self.has_had_fit_program = self.is_paused = False
        self.data = directory.etcd
        self._access = access
        self._directory = directory
        self._on_line = on_line
        self._child: Child | None = None
        self._life: asyncio.Task[int] | None = None
        self._reading = asyncio.Lock()
        self._copy: tuple[object, LogCopy | None] = (None, None)
        self._failed_starts = 0
        self._failure = ""
        self._retrial_at: float | None = None
        self._last_words = ""

    @property
    def is_running(self) -> bool:
        return self._life is not None and not self._life.done()

    async def choose_program(self, peers: Iterable[str] | None) -> None:
        """Call before anything is changed, as the program may have been replaced since it last ran.

        `peers` are the releases of the members to be joined, or None for a start from the disk.
        """
        try:
            etcd = await asyncio.to_thread(find_etcd)
        except SetupError as error:
            raise Unavailable(str(error)) from error
        if peers is None:
            obstacle = stored_obstacle(self._directory, etcd.release)
        else:
            # A cluster behaves as its oldest member does.
            oldest = min(filter(None, map(Release.parse, peers)), default=etcd.release)
            obstacle = succession_obstacle(oldest, etcd.release)
        if obstacle:
            raise Unavailable(obstacle)
        self._etcd, self.has_had_fit_program = etcd, True

    def has_files(self) -> bool:
        return bool(wal.files(self.data))

    async def has_ever_written(self) -> bool:
        try:
            return self.has_files() and not await asyncio.to_thread(wal.is_blank, self.data)
        except FileNotFoundError:
            raise Unavailable("The log's files are changing") from None
        except OSError as error:
            raise UnusableCopy(f"the log cannot be read: {error}") from None

    async def read_copy(self) -> LogCopy | None:
        if self._failed_starts >= FAILED_STARTS_OF_A_DAMAGED_COPY:
            raise UnusableCopy(self._failure)
        async with self._reading:
            nodes = self._access.charter.roster.storage()
            try:
                stamp = nodes, [(path, path.stat().st_mtime_ns) for path in wal.files(self.data)]
                if stamp != self._copy[0]:
                    self._copy = (stamp, await asyncio.to_thread(wal.read_copy, self.data, nodes))
            except FileNotFoundError:
                raise Unavailable("The log's files are changing") from None
            except OSError as error:
                raise UnusableCopy(f"the log cannot be read: {error}") from None
            return self._copy[1]

    def condemn(self, reason: str) -> None:
        """End etcd, and offer its copy no more."""
        self._failed_starts = FAILED_STARTS_OF_A_DAMAGED_COPY
        self._failure, self._retrial_at = reason, None
        if self._child is not None:
            self._child.send(signal.SIGKILL)

    def allow_retrial(self) -> None:
        """For when the others cannot go on without this copy. What stopped etcd may have passed.

        The rest begins only now. Two such copies would otherwise take turns, with no rest between
        in which to tell the operator.
        """
        self._retrial_at = self._retrial_at or monotonic_s() + RETRIAL_REST_S
        if monotonic_s() > self._retrial_at:
            self._failed_starts = min(self._failed_starts, FAILED_STARTS_OF_A_DAMAGED_COPY - 1)

    async def start_empty(self, peers: Mapping[str, str], *, is_founding: bool) -> None:
        await asyncio.to_thread(shutil.rmtree, self.data, ignore_errors=True)
        if os.path.exists(self.data):  # etcd would start from what is left, in its old seat.
            raise Unavailable(f"{self.data} cannot be erased")
        self._failed_starts = 0
        await self._start(peers, f"--initial-cluster-state={'new' if is_founding else 'existing'}")

    async def start_from_disk(self, *flags: str) -> None:
        if not self.has_files():
            raise Unavailable("the copy of the log has gone")
        node = self._access.entry()
        await self._start({node.name: node.log_peer_address}, *flags)

    async def leap(self, known_term: int, *, commits_all: bool) -> int:
        if not self.has_files():
            raise Unavailable("the copy of the log has gone")
        return await asyncio.to_thread(
            wal.leap, self.data, known_term, now_ms(), commits_all=commits_all
        )

    async def make_seed(self) -> None:
        """Make the copy a cluster of one that refuses writes, on a port that no worker uses.

        It must first `leap`, and commit all.
        """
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
        deadline = monotonic_s() + START_PATIENCE_S
        while self.is_running and monotonic_s() < deadline:
            with contextlib.suppress(Unavailable):
                await attempt()
                self._failed_starts = 0
                return
            await asyncio.sleep(POLL_S)
        code = self._life.result() if self._life and self._life.done() else None
        self._failed_starts += code is not None and code > 0
        self._failure = f"etcd did not start (exit code {code}): {self._last_words}"
        self._retrial_at = None
        raise Unavailable(self._failure)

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
        self.is_paused = True
        try:
            yield
        finally:
            self.is_paused = False
            if child is not None:
                child.send(signal.SIGCONT)

    async def kill(self) -> None:
        if self._child is not None:
            self._child.send(signal.SIGKILL)
        await self.outlasts(None)

    async def _start(self, peers: Mapping[str, str], *flags: str) -> None:
        await self.kill()
        await asyncio.to_thread(note_release, self._directory, self._etcd.release)
        program = etcd_program(self._etcd, self._access, self._directory, peers, *flags)
        self._child = Child(program, self._take_line)
        self._last_words = "see the node's process log"
        self._life = self._child.launch()

    def _take_line(self, name: str, line: bytes) -> None:
        if _FATAL.search(line):
            self._last_words = line[:MAX_REASON_BYTES].decode(errors="replace")
        self._on_line(name, line)

"""The etcd process of one node."""

import asyncio
import contextlib
import re
import signal
from collections.abc import Awaitable, Callable, Iterable, Iterator, Mapping

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.cluster.roster import Trust
from cairn.node.children import Child
from cairn.node.directories import NodeDirectory
from cairn.node.etcd.binary import (
    Release,
    find_etcd,
    note_release,
    stored_obstacle,
    succession_obstacle,
)
from cairn.node.etcd.program import etcd_program, renew_certificate
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

POLL_S = 0.05
START_PATIENCE_S = 300.0
RESIGN_PATIENCE_S = 2.0
MAX_REASON_BYTES = 400
_FATAL = re.compile(rb'^(panic:|flag provided)|"level":"(fatal|panic)"')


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
        self._last_words = self._generation = ""
        self._trust: Trust | None = None

    @property
    def is_running(self) -> bool:
        return self._life is not None and not self._life.done()

    @property
    def trusts_old_keys(self) -> bool:
        return self.is_running and self._trust != self._access.charter.roster.trust

    def renew_certificate(self) -> None:
        if self.is_running:
            renew_certificate(self._access, self._directory, self._generation)

    async def choose_program(self, peers: Iterable[str] | None) -> None:
        """Call before anything is changed, as the program may have been replaced since it last ran.

        `peers` are the releases of the members to be joined, or None for a new generation.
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

    async def start(self, peers: Mapping[str, str], generation: str, *, is_founding: bool) -> None:
        await self.kill()
        await asyncio.to_thread(note_release, self._directory, self._etcd.release)
        program = etcd_program(
            self._etcd, self._access, self._directory, peers, generation, is_founding=is_founding
        )
        self._generation, self._trust = generation, self._access.charter.roster.trust
        self._child = Child(program, self._take_line)
        self._last_words = "see the node's process log"
        self._life = self._child.launch()

    async def persist(self, attempt: Callable[[], Awaitable[object]]) -> None:
        """Repeat `attempt` until it succeeds, for as long as etcd runs."""
        deadline = monotonic_s() + START_PATIENCE_S
        while self.is_running and monotonic_s() < deadline:
            with contextlib.suppress(Unavailable):
                return await self.unless_ended(attempt())
            await asyncio.sleep(POLL_S)
        code = self._life.result() if self._life and self._life.done() else None
        raise Unavailable(f"etcd did not start (exit code {code}): {self._last_words}")

    async def unless_ended(self, work: Awaitable[object]) -> None:
        """Await `work`, but give it up with `Unavailable` if etcd ends first."""
        working = asyncio.ensure_future(work)
        try:
            if self._life is not None:
                await asyncio.wait([working, self._life], return_when=asyncio.FIRST_COMPLETED)
            if not working.done():
                raise Unavailable("etcd has ended")
            working.result()
        finally:
            working.cancel()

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

    def abort(self) -> None:
        if self._child is not None:
            self._child.send(signal.SIGKILL)

    async def kill(self) -> None:
        self.abort()
        await self.outlasts(None)

    def _take_line(self, name: str, line: bytes) -> None:
        if _FATAL.search(line):
            self._last_words = line[:MAX_REASON_BYTES].decode(errors="replace")
        self._on_line(name, line)

"""`cairn backup --follow`: saves one instant after another, and tells the cluster that it has."""

import asyncio
import contextlib
import math
from collections.abc import AsyncIterator
from typing import NoReturn

from cairn.backup.copying import Copier, NameReused, Overtaken
from cairn.backup.instants import Instants
from cairn.backup.replicating import Diverged, Replicator
from cairn.backup.report import SILENCE_S, Reporter
from cairn.backup.shards import RETRY_S, Tell, patiently
from cairn.backup.store import Store
from cairn.backup.taking import ANOTHER_HISTORY, PIN_INTERVAL_S, backing_up, drop_leftovers
from cairn.backup.waiting import HEARTBEAT_S, next_ticket, note_heartbeat
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import SetupError
from cairn.move.cutover import Phase
from cairn.move.source import Source
from cairn.move.state import Standing
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

SHORTEST_REST_S, LONGEST_REST_S = 0.05, 0.5
"""Between instants, with and without a request that waits for the next."""
REPORT_INTERVAL_S = 0.9
RECHECK_INTERVAL_S, LONGEST_SCRUB_REST_S = 20.0, 24 * 3600.0
SCRUB_SHARE = 0.01
"""Of the time, for reading every file. A hard disk is then well within its rated workload."""
UP_TO_DATE = "The backup is up to date, and follows the server."
DIVERGED = "The server has gone back to an earlier state. Its last backup is kept apart."


async def follow(access: Access, store: Store, bytes_per_s: int, keep: int, tell: Tell) -> NoReturn:
    reporter = Reporter(access.log, store.path)
    await patiently(access.catch_up)
    await patiently(reporter.require_usual_place)
    async with backing_up(access, store) as origin, _heartbeats(origin.cluster, reporter):
        await patiently(reporter.enrol)
        await drop_leftovers(origin, store)
        branch, may_resume = store.latest_branch(access.charter.cluster_id), True
        while True:
            # It reads every increment, and the heartbeats must go on meanwhile.
            copier = await asyncio.to_thread(Copier, origin, store, branch, bytes_per_s, tell)
            replicator = Replicator(origin, store, copier, keep, tell)
            try:
                if not (may_resume and await replicator.resume()):
                    await patiently(reporter.begin_first_copy)
                await _Follower(origin, replicator, reporter, tell).run()
            except NameReused:
                tell(ANOTHER_HISTORY)
                branch = store.latest_branch(access.charter.cluster_id, is_new=True)
            except Diverged:
                tell(DIVERGED)
            may_resume = False


@contextlib.asynccontextmanager
async def _heartbeats(cluster: Cluster, reporter: Reporter) -> AsyncIterator[None]:
    """While workers hear them, no change of credentials is confirmed without the backup.

    A first copy can take hours, and promises nothing, so it sends none.
    """

    async def beat() -> None:
        workers = cluster.view.workers.values() if reporter.has_first_copy else ()
        beats = [cluster.dialer.call(each.address, note_heartbeat) for each in workers]
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(HEARTBEAT_S):
                await asyncio.gather(*beats, return_exceptions=True)

    (tasks := Tasks()).repeat(beat, HEARTBEAT_S)
    try:
        yield
    finally:
        tasks.cancel()


class _Follower:
    def __init__(
        self, origin: Source, replicator: Replicator, reporter: Reporter, tell: Tell
    ) -> None:
        self._cluster = origin.cluster
        self._instants = Instants(origin.access.log, origin.cluster)
        self._replicator = replicator
        self._reporter = reporter
        self._tell = tell
        self._is_wanted = asyncio.Event()
        self._waiting: list[asyncio.Event] = []
        """One for each worker's ticket. It is set once a later instant has been saved."""
        self._attended: set[str] = set()
        self._saved_at, self._reported_at = monotonic_s(), -math.inf
        self._tasks = Tasks()

    async def run(self) -> NoReturn:
        self._tasks.repeat(self._replicator.pin_snapshots, PIN_INTERVAL_S)
        self._tasks.repeat(self._replicator.recheck, RECHECK_INTERVAL_S)
        self._tasks.repeat(self._scrub, RECHECK_INTERVAL_S)
        try:
            while True:
                try:
                    await self._save_an_instant()
                except (Unavailable, MatrixError, Overtaken) as error:
                    if monotonic_s() > self._saved_at + SILENCE_S:
                        reason = str(error) or "the server has replaced data that was being copied"
                        self._tell(f"The backup is behind, and goes on trying: {reason}.")
                await asyncio.sleep(SHORTEST_REST_S)
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(LONGEST_REST_S - SHORTEST_REST_S):
                        await self._is_wanted.wait()
        finally:
            self._tasks.cancel()
            await self._replicator.stop()

    async def _scrub(self) -> None:
        """Only reading shows damage that gives no sign, so a small backup is read often."""
        began = monotonic_s()
        await self._replicator.scrub()
        await asyncio.sleep(min((monotonic_s() - began) / SCRUB_SHARE, LONGEST_SCRUB_REST_S))

    async def _save_an_instant(self) -> None:
        for address in {each.address for each in self._cluster.view.workers.values()}:
            if address not in self._attended:
                self._attended.add(address)
                self._tasks.spawn(self._attend(address))
        self._is_wanted.clear()
        covered = len(self._waiting)
        instant = await self._instants.take()
        if Standing.parse(instant.view.departure, None).phase is Phase.HANDED_OVER:
            raise SetupError("The server has moved. Run cairn backup --follow on the new cluster.")
        await self._replicator.save(instant)
        self._saved_at = monotonic_s()
        for _ in range(covered):
            self._waiting.pop(0).set()
        if self._saved_at > self._reported_at + REPORT_INTERVAL_S:
            self._reported_at = self._saved_at
            if await self._reporter.report(instant.taken_ms):
                self._tell(UP_TO_DATE)

    async def _attend(self, address: str) -> None:
        """Answer for the requests that wait at one worker, until a call to it fails."""
        ticket = None
        with contextlib.suppress(Unavailable):
            while True:
                if ticket := await self._cluster.dialer.call(address, next_ticket, ticket):
                    self._waiting.append(is_saved := asyncio.Event())
                    self._is_wanted.set()
                    await is_saved.wait()
        await asyncio.sleep(RETRY_S)
        self._attended.remove(address)

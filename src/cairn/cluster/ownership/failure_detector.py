"""Which workers are to be removed, judged from their heartbeats and their ports.

A worker is *dead* once its heartbeat was seen unchanged for its whole timeout: its lease is over.
One whose heartbeat is late and whose port refuses calls is *expelled* at once, so that its heirs
can get ready. A firewall refuses too, so it may yet be alive, and its lease is waited out all the
same: its last heartbeat stays in the log for as long, and meanwhile no new owner commits.
"""

import asyncio
from collections.abc import Iterable
from dataclasses import dataclass

from cairn.cluster.client import Cluster
from cairn.cluster.directory import WorkerInfo
from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable

REFUSAL_PATIENCE_S = 0.05
"""A refusal takes one round trip. One that comes later counts at the next look."""


@dataclass(slots=True)
class _Sighting:
    """Of one heartbeat."""

    first_at: float
    watched_since: float
    probe: asyncio.Task[bool] | None = None

    def is_refused(self) -> bool:
        probe = self.probe
        return probe is not None and probe.done() and not probe.cancelled() and probe.result()


class FailureDetector:
    def __init__(self, cluster: Cluster, late_s: float, blind_s: float) -> None:
        """With `blind_s` between two looks, silence is counted again from the second."""
        self._late_s = late_s
        self._blind_s = blind_s
        self._cluster = cluster
        self._sightings: dict[tuple[str, int], _Sighting] = {}
        self._looked_at = 0.0

    def note(self, heartbeats: Iterable[WorkerInfo]) -> None:
        """Call after each look at the log, with all that it holds."""
        now = elapsed_s()
        was_blind = now - self._looked_at > self._blind_s
        self._looked_at, earlier = now, self._sightings
        self._sightings = {
            key: earlier.get(key) or _Sighting(now, now) for key in map(_identity, heartbeats)
        }
        for sighting in self._sightings.values() if was_blind else ():
            sighting.watched_since = now

    def lease_end(self, heartbeat: WorkerInfo) -> float:
        """A time by which the lease that this heartbeat earned is certainly over."""
        sighting = self._sightings.get(_identity(heartbeat))
        return (sighting.first_at if sighting else elapsed_s()) + heartbeat.timeout_s

    def is_dead(self, worker: WorkerInfo) -> bool:
        watched_s = self._looked_at - self._sightings[_identity(worker)].watched_since
        return watched_s > worker.timeout_s

    async def refusing(self, workers: Iterable[WorkerInfo]) -> list[WorkerInfo]:
        """Those at whose addresses nothing listens, once any of them is late."""
        sighted = [(worker, self._sightings[_identity(worker)]) for worker in workers]
        late = [each for _, each in sighted if self._looked_at - each.first_at > self._late_s]
        if not late:
            return []
        # All are tried, since workers that die together may send their last heartbeats apart.
        started = []
        for worker, sighting in sighted:
            if sighting.probe is None or (sighting.probe.done() and not sighting.is_refused()):
                sighting.probe = asyncio.create_task(self._is_refused(worker))
                started.append(sighting.probe)
        if started:
            await asyncio.wait(started, timeout=REFUSAL_PATIENCE_S)
        if not any(sighting.is_refused() for sighting in late):
            return []
        return [worker for worker, sighting in sighted if sighting.is_refused()]

    async def _is_refused(self, worker: WorkerInfo) -> bool:
        """Free while a connection to it is open."""
        is_near = worker.node == self._cluster.node
        try:
            await self._cluster.dialer.connect(worker.local_address if is_near else worker.address)
        except Unavailable as error:
            return isinstance(error.__cause__, ConnectionRefusedError)
        return False


def _identity(heartbeat: WorkerInfo) -> tuple[str, int]:
    return heartbeat.incarnation, heartbeat.beat

"""Reserving a standby's disk for each blob and batch of records, before it is written.

One shard worker keeps the claims of all. It grants one only if it fits beside what was measured
and every claim that the measurement may have missed. So a late measurement slows the copy, and a
blob that is larger than the room left is refused.
"""

import asyncio
import math
import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from dataclasses import dataclass
from enum import Enum

from cairn.cluster.budget.pacing import Lane
from cairn.cluster.client import Cluster
from cairn.net.rpc.peers import remote
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.services.budget.meter import Meter
from cairn.services.budget.policy import CLOSES_ABOVE, LEAD_S

MEASURE_INTERVAL_S, ROOMY_INTERVAL_S, ROOMY_SHARE = 0.25, 3.0, 0.25
"""Each measurement costs every node a walk of its disk. They are further apart while all claims
together take under that share of the room left."""
ABANDONED_S = 120.0
"""A claim that is never finished was made by a worker that has died."""
WAIT_S = 0.1
SHORT_FOR_S = 5.0
FULL = "its disk budget is full. Raise that with cairn budget set SIZE --dir NEW"


class Answer(Enum):
    GRANTED = 0
    LATER = 1
    """It may fit once earlier claims have been measured."""
    FULL = 2


@dataclass(slots=True)
class Claim:
    disk_bytes: float
    measured_by_s: float
    """A measurement that begins after this time includes it."""


class ClaimKeeper:
    def __init__(self, meter: Meter, tasks: Tasks) -> None:
        self._meter = meter
        self._tasks = tasks
        self._claims: dict[str, Claim] = {}
        self._headroom: float | None = None
        self._measured_at = -math.inf
        self._measuring: asyncio.Task[None] | None = None

    def grant(self, name: str, blob_bytes: int, row_bytes: int) -> Answer:
        """It never waits for the nodes, as a dead one would hold up a cutover."""
        if self._headroom is None:
            self._measure_every(MEASURE_INTERVAL_S)
            return Answer.LATER
        stripe, row, _ = self._meter.lane_costs()
        size = blob_bytes * stripe + row_bytes * (row - stripe)
        total = size + sum(each.disk_bytes for each in self._claims.values())
        is_roomy = total < ROOMY_SHARE * self._headroom
        self._measure_every(ROOMY_INTERVAL_S if is_roomy else MEASURE_INTERVAL_S)
        if size > self._headroom:
            return Answer.FULL
        if total > self._headroom:
            return Answer.LATER
        self._claims[name] = Claim(size, clock.monotonic_s() + ABANDONED_S)
        return Answer.GRANTED

    def finish(self, name: str) -> None:
        if claim := self._claims.get(name):
            claim.measured_by_s = clock.monotonic_s() + LEAD_S

    def _measure_every(self, interval_s: float) -> None:
        is_due = clock.monotonic_s() > self._measured_at + interval_s
        if is_due and (self._measuring is None or self._measuring.done()):
            self._measuring = self._tasks.spawn(self.measure())

    async def measure(self) -> None:
        began = clock.monotonic_s()
        gauge = await self._meter.read()
        self._headroom = CLOSES_ABOVE[Lane.WRITES] * gauge.space - gauge.data
        # A busy node answers with the measurement that our previous question started.
        seen_s, self._measured_at = self._measured_at, began
        self._claims = {n: each for n, each in self._claims.items() if each.measured_by_s > seen_s}


@remote("move.claim_space")
async def claim_space(keeper: ClaimKeeper, name: str, blob_bytes: int, row_bytes: int) -> Answer:
    return keeper.grant(name, blob_bytes, row_bytes)


@remote("move.finish_claim")
async def finish_claim(keeper: ClaimKeeper, name: str) -> None:
    keeper.finish(name)


class Claimant:
    def __init__(self, cluster: Cluster, tasks: Tasks) -> None:
        self.refused_at = -math.inf
        self._cluster = cluster
        self._short_at = -math.inf
        self._tasks = tasks

    def is_short_of_space(self) -> bool:
        """Whether a claim has lately had to wait, or been refused."""
        return clock.monotonic_s() < self._short_at + SHORT_FOR_S

    def is_full(self) -> bool:
        return clock.monotonic_s() < self.refused_at + SHORT_FOR_S

    @asynccontextmanager
    async def claiming(self, blob_bytes: int = 0, row_bytes: int = 0) -> AsyncIterator[None]:
        """Write inside it, to the vault or to engines. Raises `Unavailable` if there is no room."""
        if not (blob_bytes or row_bytes):
            yield
            return
        name, dialer = secrets.token_hex(8), self._cluster.dialer
        while True:
            address = self._keeper_address()
            answer = await dialer.call(address, claim_space, name, blob_bytes, row_bytes)
            if answer is Answer.GRANTED:
                break
            self._short_at = clock.monotonic_s()
            if answer is Answer.FULL:
                self.refused_at = self._short_at
                raise Unavailable(FULL)
            await asyncio.sleep(WAIT_S)
        try:
            yield
        finally:
            self._tasks.spawn(dialer.call(address, finish_claim, name))

    def _keeper_address(self) -> str:
        if not (workers := self._cluster.view.workers):
            raise Unavailable("No shard worker is up")
        return workers[min(workers)].address

"""Reserving for lasting data: letting in no more than the disks have room for.

The governor sees a write only a second or two after it is made. So it publishes, for each lane,
a rate at which the room that is left would last longer than that. With room to spare the rate is
beyond any machine, and nothing waits. With none it is zero, and the lane is closed.
"""

import asyncio
import enum
import heapq
from contextlib import suppress
from itertools import count
from math import exp
from typing import NamedTuple

from cairn.cluster.client import Cluster
from cairn.cluster.directory import View
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime import clock
from cairn.runtime.tasks import Tasks

POLL_S = 0.1
BURST_S = 0.5
LARGE_BYTES = 64 << 10
"""No request waits for more tokens of its own than this, the size of the largest event."""
DEMAND_S = 2.0
HOLD_S = 20.0
"""Compaction usually makes room within this. Clients give up at 30 s, and peers soon after."""
RETRY_AFTER_MS = 30_000
"""Some clients try only three times, so each wait must be long."""
MAX_HELD = 10_000


class Lane(enum.IntEnum):
    """In the order in which they close. The value is a place in `View.pace`."""

    MEDIA = 0
    WRITES = 1
    ESSENTIALS = 2
    """Redactions and filters, without which a full server could be neither moderated nor read."""


class Pacing:
    def __init__(self, front: Front) -> None:
        self.lanes = [Bucket(front.name, front.cluster, front.tasks, lane) for lane in Lane]
        front.cluster.demand = lambda: [bucket.demand() for bucket in self.lanes]


class _Waiter(NamedTuple):
    """`end` and `start` are places in a weighted fair queue, counted in each owner's bytes."""

    end: int
    arrival: int
    start: int
    size: int
    charge: int
    admitted: asyncio.Future[None]


class Bucket:
    """A token bucket in bytes. Those who wait for it are served fairly by owner.

    A request waits until its tokens are there, and a lighter sender's may take them first. So none
    waits for what a heavier one has written. Only a large request overdraws, and that debt is paid
    before the next large one, or from tokens that nobody wanted.
    """

    def __init__(self, front: str, cluster: Cluster, tasks: Tasks, lane: Lane) -> None:
        self._front = front
        self._cluster = cluster
        self._tasks = tasks
        self._lane = lane
        self._view: View | None = None
        self._rate: float | None = None
        self._tokens = self._debt = 0.0
        self._filled_at = self._counted_at = 0.0
        self._requests = 0.0
        self._waiting: list[_Waiter] = []
        self._has_new_head = asyncio.Event()
        self._arrivals = count()
        self._turns: dict[str, int] = {}
        """Where each waiting owner's last request ends."""
        self._turn = 0
        """The latest start of a request that has been served."""

    def try_take(self, size: int, charge: int) -> bool:
        """`charge` is less than `size` if that is only a claim. Settle with `give_back`."""
        if self._waiting or self._wait_s(size):
            return False
        self._requests += 1
        self._charge(charge)
        return True

    async def take(self, owner: str, size: int, charge: int) -> None:
        """Raises a 429 if there is still no room after a while."""
        if self.try_take(size, charge):
            return
        if len(self._waiting) >= MAX_HELD:
            raise _full()
        if not self._waiting:
            self._tasks.spawn(self._serve())
        self._requests += 1
        start = max(self._turn, self._turns.get(owner, 0))
        self._turns[owner] = start + charge
        admitted = asyncio.get_running_loop().create_future()
        waiter = _Waiter(start + size, next(self._arrivals), start, size, charge, admitted)
        heapq.heappush(self._waiting, waiter)
        if self._waiting[0] is waiter:
            self._has_new_head.set()
        try:
            await asyncio.wait_for(admitted, HOLD_S)
        except TimeoutError:
            raise _full() from None

    def give_back(self, size: int) -> None:
        """For a write that did not happen. Negative for one that was larger than was taken."""
        repaid = min(size, self._debt)
        self._debt -= repaid
        self._tokens += size - repaid

    def demand(self) -> int:
        """About the requests of the last `DEMAND_S`. Bytes would reward the heaviest sender."""
        now, requests = clock.monotonic_s(), self._requests
        self._requests *= exp((self._counted_at - now) / DEMAND_S)
        self._counted_at = now
        return round(requests)

    def _charge(self, size: int) -> None:
        self._tokens -= min(size, LARGE_BYTES)
        self._debt += max(0, size - LARGE_BYTES)

    async def _serve(self) -> None:
        tidied_at = clock.monotonic_s()
        while self._waiting:
            head = self._waiting[0]
            if head.admitted.done():
                heapq.heappop(self._waiting)
            elif wait_s := self._wait_s(head.size):
                self._has_new_head.clear()
                with suppress(TimeoutError):
                    async with asyncio.timeout(min(wait_s, POLL_S)):
                        await self._has_new_head.wait()
                if (now := clock.monotonic_s()) >= tidied_at + POLL_S:
                    tidied_at = now
                    self._forget_those_gone()
            else:
                self._turn = max(self._turn, head.start)
                self._charge(head.charge)
                head.admitted.set_result(None)
        self._turns.clear()

    def _forget_those_gone(self) -> None:
        self._waiting = [each for each in self._waiting if not each.admitted.done()]
        heapq.heapify(self._waiting)
        last = max((each.end for each in self._waiting), default=0)
        self._turns = {o: min(turn, last) for o, turn in self._turns.items() if turn > self._turn}
        if len(self._turns) > MAX_HELD:
            self._turns.clear()

    def _wait_s(self, size: int) -> float:
        if not (rate := self._bytes_per_s()):
            return 0.0 if rate is None else POLL_S
        now, depth = clock.monotonic_s(), max(BURST_S * rate, LARGE_BYTES)
        tokens, self._filled_at = self._tokens + (now - self._filled_at) * rate, now
        is_large = size > LARGE_BYTES
        repaid = min(self._debt, max(0.0, tokens if is_large else tokens - depth))
        self._tokens, self._debt = min(tokens - repaid, depth), self._debt - repaid
        needed = LARGE_BYTES + self._debt if is_large else size
        return max(0.0, (needed - self._tokens) / rate)

    def _bytes_per_s(self) -> float | None:
        if self._view is not (view := self._cluster.view):
            self._view, share = view, share_of(view, self._front, self._lane)
            self._rate = None if view.pace is None else view.pace[self._lane] * share
        return self._rate


def share_of(view: View, front: str, lane: Lane) -> float:
    """Of a lane's rate. The shares that one view gives its fronts add up to one.

    A dead node's clients may all turn to the same front, so half is divided by demand. The rest is
    divided evenly, as a quiet front's demand shows only a second later.
    """
    demands = {
        name: demand[lane]
        for worker in view.workers.values()
        for name, demand in worker.demands.items()
    }
    even, total = 1 / (len(view.fronts()) or 1), sum(demands.values())
    return (even + demands.get(front, 0) / total) / 2 if total else even


def _full() -> MatrixError:
    return retry_later("The server's disk budget is full", RETRY_AFTER_MS)

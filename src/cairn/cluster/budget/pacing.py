"""Reserving for lasting data: letting in no more than the disks have room for.

The governor sees a write only a second or two after it is made. So it publishes, for each lane,
a rate at which the room that is left would last longer than that. With room to spare the rate is
beyond any machine, and nothing waits. With none it is zero, and the lane is closed.
"""

import asyncio
import enum
import heapq
from itertools import count

from cairn.cluster.client import Cluster
from cairn.cluster.front import Front
from cairn.cluster.ownership.directory import View
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime import clock
from cairn.runtime.tasks import Tasks

POLL_S = 0.1
BURST_S = 0.5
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
        self.lanes = [Bucket(front.cluster, front.tasks, lane) for lane in Lane]


class Bucket:
    """A token bucket in bytes. Those who wait for it are served fairly by owner."""

    def __init__(self, cluster: Cluster, tasks: Tasks, lane: Lane) -> None:
        self._cluster = cluster
        self._tasks = tasks
        self._lane = lane
        self._view: View | None = None
        self._rate: float | None = None
        self._tokens = 0.0
        self._filled_at = 0.0
        self._waiting: list[tuple[int, int, int, asyncio.Future[None]]] = []
        self._arrivals = count()
        self._turns: dict[str, int] = {}
        """Weighted fair queueing: where each waiting owner's last request ends, in bytes."""
        self._turn = 0

    def try_take(self, size: int) -> bool:
        if self._waiting or self._wait_s():
            return False
        self._tokens -= size
        return True

    async def take(self, owner: str, size: int) -> None:
        """Raises a 429 if there is still no room after a while."""
        if self.try_take(size):
            return
        if len(self._waiting) >= MAX_HELD:
            raise _full()
        if not self._waiting:
            self._tasks.spawn(self._serve())
        turn = self._turns[owner] = max(self._turn, self._turns.get(owner, 0)) + size
        admitted = asyncio.get_running_loop().create_future()
        heapq.heappush(self._waiting, (turn, next(self._arrivals), size, admitted))
        try:
            await asyncio.wait_for(admitted, HOLD_S)
        except TimeoutError:
            raise _full() from None

    def give_back(self, size: int) -> None:
        """For a write that did not happen. Negative for one that was larger than was taken."""
        self._tokens += size

    async def _serve(self) -> None:
        while self._waiting:
            if wait_s := self._wait_s():
                await asyncio.sleep(min(wait_s, POLL_S))
                self._forget_those_gone()
                continue
            self._turn, _, size, admitted = heapq.heappop(self._waiting)
            if not admitted.done():
                self._tokens -= size
                admitted.set_result(None)
        self._turns.clear()

    def _forget_those_gone(self) -> None:
        self._waiting = [each for each in self._waiting if not each[3].done()]
        heapq.heapify(self._waiting)
        last = max((each[0] for each in self._waiting), default=0)
        self._turns = {o: min(turn, last) for o, turn in self._turns.items() if turn > self._turn}
        if len(self._turns) > MAX_HELD:
            self._turns.clear()

    def _wait_s(self) -> float:
        if not (rate := self._bytes_per_s()):
            return 0.0 if rate is None else POLL_S
        now = clock.monotonic_s()
        self._tokens = min(self._tokens + (now - self._filled_at) * rate, BURST_S * rate)
        self._filled_at = now
        return max(0.0, -self._tokens / rate)

    def _bytes_per_s(self) -> float | None:
        if self._view is not (view := self._cluster.view):
            self._view, sharers = view, len(view.fronts()) or 1
            self._rate = None if view.pace is None else view.pace[self._lane] / sharers
        return self._rate


def _full() -> MatrixError:
    return retry_later("The server's disk budget is full", RETRY_AFTER_MS)

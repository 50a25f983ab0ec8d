"""Starting requests no faster than the front can work on them.

A turn of the event loop would otherwise take up every request that has arrived. Leases, replies
and pushes each cross the loop several times, so they would wait for seconds behind new work. Here
a turn starts only a few milliseconds of it. The rest waits unparsed, in a lane for each kind.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field

from cairn.api.wire import WireRequest

TURN_US = 8000
REQUEST_US, MOST_US = 150, 10_000
BYTES_PER_US = 6
"""These estimate a request's cost. A body is mostly events, whose signatures are checked."""
SURCHARGE_US_PER_S = MOST_SURCHARGE_US = 3000
"""On a front that is behind, a long-poll has much news that it shares with no other reply, and
often a session to rebuild. Counted as cheap, such polls would take the writes' share as well."""
LONGEST_DEFERRAL_S = 15.0
"""Past this a poll counts as cheap again, so that it is answered while tails still reach back."""
LONG_POLL = "/sync"


@dataclass(slots=True)
class _Lane:
    share: int
    waiting: deque[tuple[WireRequest, float]] = field(default_factory=deque)
    served: float = 0.0
    """Cost so far, over its share. The lane with the least goes next."""


class Turnstile:
    def __init__(self, start: Callable[[WireRequest], None]) -> None:
        self.waiting = 0
        self._start = start
        self._loop = asyncio.get_running_loop()
        self._lanes = self._writes, self._polls, self._reads = _Lane(4), _Lane(2), _Lane(1)
        self._spent_us = 0
        self._served = 0.0

    def enter(self, request: WireRequest) -> None:
        if self._spent_us < TURN_US and not self.waiting:
            self._pass(request)
            return
        lane = self._writes if request.method in ("PUT", "POST") else self._reads
        lane = self._polls if request.path.endswith(LONG_POLL) else lane
        if not lane.waiting:
            lane.served = max(lane.served, self._served)  # Idleness earns no credit.
        lane.waiting.append((request, time.monotonic()))
        self.waiting += 1

    def _pass(self, request: WireRequest, surcharge_us: int = 0) -> int:
        size = int(request.headers.get(b"content-length", 0))
        cost_us = min(REQUEST_US + size // BYTES_PER_US + surcharge_us, MOST_US)
        self._start(request)
        if not self._spent_us:
            self._loop.call_soon(self._next_turn)
        self._spent_us += cost_us
        return cost_us

    def _next_turn(self) -> None:
        self._spent_us = 0
        while self.waiting and self._spent_us < TURN_US:
            lane = min((lane for lane in self._lanes if lane.waiting), key=lambda x: x.served)
            (request, since), self._served = lane.waiting.popleft(), lane.served
            self.waiting -= 1
            # A client that gave up will ask again, so working for it now would be wasted.
            if request.connection.is_open:
                surcharge_us = self._surcharge_us(since) if lane is self._polls else 0
                lane.served += self._pass(request, surcharge_us) / lane.share

    def _surcharge_us(self, poll_since: float) -> int:
        """It follows the writes' wait, so polls give way no more than those need."""
        now, writes = time.monotonic(), self._writes.waiting
        if not writes or now > poll_since + LONGEST_DEFERRAL_S:
            return 0
        return min(int((now - writes[0][1]) * SURCHARGE_US_PER_S), MOST_SURCHARGE_US)

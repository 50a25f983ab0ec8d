"""Where requests wait until the process can work on them, in a lane for each kind.

Time: a pass of the event loop would otherwise take up every request that has arrived. Leases,
replies and pushes each cross the loop several times, so they would wait for seconds behind new
work. Here a turn starts only a few milliseconds of it. Lanes share the time that their handlers
are measured to take, and within a lane so do addresses and senders (`turns`).
A request that has waited too long to be served leaves its lane, and is refused out of turn.

Bytes: see `body_window`.
"""

import asyncio
from collections import deque
from collections.abc import Callable, Sequence
from operator import attrgetter
from typing import Generic, TypeVar

from cairn.net.http.body_window import BYPASS_BYTES, BodyWindow
from cairn.net.http.request import HttpRequest
from cairn.net.http.turns import Turns
from cairn.runtime.clock import monotonic_s

R = TypeVar("R", bound=HttpRequest)

TURN_S = 0.004
LEAST_SHARE, LONGEST_TURN_S = 0.5, 0.04
"""Other work can stretch a pass of the loop. Waiting requests still get this share of the time."""
TURN_BYTES = 24 << 10
"""The signatures in this much take about a turn to check."""
LEAST_COST_S = 0.0001
AVERAGED_REQUESTS = 16
MOST_MARKUP, MARKUP_AFTER_S = 8.0, 1.0
"""A lane that gives way pays up to this many times its cost, as others' wait nears that time."""
LONGEST_DEFERRAL_S = 15.0
"""A request that has waited this long no longer gives way."""
REVIEW_S = 1.0
"""How often the lanes are searched for requests that are too late."""
_SERVED = attrgetter("served_s")


class Lane(BodyWindow):
    def __init__(
        self, name: str, share: int, gives_way: bool = False, bypass_bytes: int = BYPASS_BYTES
    ) -> None:
        super().__init__(name, bypass_bytes)
        self.share = share
        self.gives_way = gives_way
        """For long-polls. One that starts later brings more news in its reply, so that work is
        saved, while any other request's is only put off."""
        self.served_s = 0.0
        """What it has been charged, over its share. The lane with the least goes next."""
        self._typical_s = 0.0
        self.waiting = Turns()

    def charge(self, size: int, markup: float) -> float:
        """A request's cost is known only once it ends, so it pays the lane's recent average."""
        self._typical_s += (self.used_s - self._typical_s) / AVERAGED_REQUESTS
        self.used_s = 0.0
        by_size_s = TURN_S * size / TURN_BYTES if size < TURN_BYTES else TURN_S
        cost_s = max(self._typical_s, LEAST_COST_S, by_size_s)
        self.served_s += cost_s * markup / self.share
        return cost_s


class AdmissionQueue(Generic[R]):
    def __init__(
        self,
        lanes: Sequence[Lane],
        lane_of: Callable[[R], Lane],
        is_too_late: Callable[[HttpRequest, float], bool],
        start: Callable[[R], None],
    ) -> None:
        """`is_too_late` says whether `start` only refuses a request that has waited so long."""
        self.waiting = 0
        self._is_too_late, self._too_late = is_too_late, deque[HttpRequest]()
        self._reviewed_at = monotonic_s()
        self._lanes, self._lane_of, self._start = lanes, lane_of, start
        self._loop = asyncio.get_running_loop()
        self._left_s = TURN_S
        """Of this turn. The next is called for once half is used. So a quiet loop has no timer,
        and requests wait only if many come in one pass of the loop."""
        self._is_turn_due = False
        self._called_at = 0.0
        self._served_s = 0.0
        """That of the lane that was served last."""
        self._behind_s = 0.0
        """How long the last request waited, of those that do not give way."""

    def enter(self, request: R) -> None:
        lane = request.lane = self._lane_of(request)
        if self._left_s > 0 and not self.waiting:
            self._pass(request, lane, 0.0)
            if self._left_s < TURN_S / 2:
                self._call_for_turn()
            return
        if not lane.waiting:
            # Idleness earns no credit, and time that nobody else wanted is no debt.
            lane.served_s = self._served_s
        lane.waiting.add(request)
        self.waiting += 1
        self._call_for_turn()

    def _call_for_turn(self) -> None:
        if not self._is_turn_due:
            self._is_turn_due, self._called_at = True, monotonic_s()
            self._loop.call_soon(self._next_turn)

    def _pass(self, request: R, lane: Lane, waited_s: float) -> None:
        markup, request.queued_s = 1.0, waited_s
        if not lane.gives_way:
            self._behind_s = waited_s
        elif 0 < waited_s < LONGEST_DEFERRAL_S:
            markup += (MOST_MARKUP - 1) * min(1.0, self._behind_s / MARKUP_AFTER_S)
        before_s = lane.used_s
        self._start(request)
        first_step_s = lane.used_s - before_s
        cost_s = lane.charge(int(request.headers.get(b"content-length", 0)), markup)
        self._left_s -= max(first_step_s, cost_s)

    def _next_turn(self) -> None:
        self._is_turn_due, now = False, monotonic_s()
        self._left_s = min(max(TURN_S, LEAST_SHARE * (now - self._called_at)), LONGEST_TURN_S)
        try:
            self._refuse_the_late(now)
            while self.waiting and self._left_s > 0:
                lane = min((lane for lane in self._lanes if lane.waiting), key=_SERVED)
                self._served_s = lane.served_s
                request = lane.waiting.take(now)
                self.waiting -= 1
                # A client that gave up will ask again, so working for it now would be wasted.
                if request.connection.is_open:
                    self._pass(request, lane, now - request.arrived_s)  # type: ignore[arg-type]
        finally:
            if self.waiting:
                self._call_for_turn()

    def _refuse_the_late(self, now: float) -> None:
        if now > self._reviewed_at + REVIEW_S:
            self._reviewed_at = now
            for lane in (each for each in self._lanes if not each.gives_way):
                self._too_late += lane.waiting.remove(
                    lambda request: self._is_too_late(request, now - request.arrived_s)
                )
        while self._too_late and self._left_s > 0:
            request = self._too_late.popleft()
            self.waiting -= 1
            self._left_s -= LEAST_COST_S
            if request.connection.is_open:
                request.queued_s = now - request.arrived_s
                self._start(request)  # type: ignore[arg-type]

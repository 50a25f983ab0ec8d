"""Room for one lane's large bodies, from their parsing to the end of their requests.

A parsed body takes many times its size, so only a window of them is worked on. The rest wait
unparsed. Another server has one transaction in flight, so waiting slows it down and loses nothing,
where a refusal would make it back off for minutes.

A request may also wait for something else, such as a silent server. While one keeps the window
from moving, others go past it into a larger class, in which the heaviest party's reads give way.
"""

import asyncio
from collections.abc import Hashable
from contextvars import Context

from cairn.net.http.connection import busy, party_of
from cairn.net.http.request import HttpRequest, Window
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass, Reservation

WINDOW_BYTES, BYPASS_BYTES = 8 * MIB, 32 * MIB
PARSED_WEIGHT = 16
"""The bypass counts bodies at this many times their size, so that it follows the spare memory."""
STALLED_AFTER_S, REVIEW_S = 1.0, 0.25
BYPASS_TURN_BYTES = 128 << 10
"""Those that are let past in one turn of the event loop are all parsed in the next."""


class BodyWindow(Window):
    def __init__(self, name: str, bypass_bytes: int) -> None:
        super().__init__()
        self.inside: dict[HttpRequest, tuple[Reservation, float]] = {}
        self._window = MemoryClass(f"bodies of {name}", WINDOW_BYTES)
        self._bypass = MemoryClass(f"further bodies of {name}", PARSED_WEIGHT * bypass_bytes)
        self._waiting: dict[HttpRequest, asyncio.Future[None]] = {}
        self._review: asyncio.Task[None] | None = None

    async def enter_window(self, request: HttpRequest) -> None:
        """Wait until this body may be parsed, or fail at the request's deadline."""
        self._waiting[request] = turn = asyncio.get_running_loop().create_future()
        try:
            self._let_in()
            if not turn.done():
                if self._review is None or self._review.done():
                    self._review = asyncio.create_task(self._keep_moving(), context=Context())
                await asyncio.wait([turn], timeout=request.deadline_s - monotonic_s())
            if not turn.done():
                raise busy()
        finally:
            self._waiting.pop(request, None)

    def leave_window(self, request: HttpRequest) -> None:
        self.inside.pop(request)[0].release()
        self._let_in()

    def _let_in(self) -> None:
        """First come, first served, but a sender that has its share is passed over."""
        for request in filter(self._has_share, list(self._waiting)):
            reservation = self._window.try_reserve(_owner(request), self._weight(request))
            if not self._admit(request, reservation):
                break

    def _let_past(self, request: HttpRequest) -> bool:
        size = PARSED_WEIGHT * request.unread_bytes
        return self._admit(request, self._bypass.try_reserve(_owner(request), size, request.evict))

    def _admit(self, request: HttpRequest, reservation: Reservation | None) -> bool:
        if reservation is not None:
            self.inside[request] = reservation, monotonic_s()
            self._waiting.pop(request).set_result(None)
        return reservation is not None

    def _weight(self, request: HttpRequest) -> int:
        """No body counts for more than a share, so none shuts all the others out."""
        return min(request.unread_bytes, self._window.owner_bytes)

    def _wanted(self, request: HttpRequest) -> int:
        owner = _owner(request)
        held = self._window.held_by(owner) + self._bypass.held_by(owner) // PARSED_WEIGHT
        return held + self._weight(request)

    def _has_share(self, request: HttpRequest) -> bool:
        return self._wanted(request) <= self._window.owner_bytes

    def _is_stalled(self) -> bool:
        oldest = next(iter(self.inside.values()), None)
        return oldest is not None and monotonic_s() - oldest[1] > STALLED_AFTER_S

    async def _keep_moving(self) -> None:
        while self._waiting:
            due_s = monotonic_s() + REVIEW_S
            self._let_in()
            if self._is_stalled():
                await self._let_the_lightest_past(due_s)
            if self._waiting:
                await asyncio.sleep(due_s - monotonic_s())

    async def _let_the_lightest_past(self, until_s: float) -> None:
        size = 0
        for request in sorted(self._waiting, key=self._wanted):
            if request in self._waiting and self._has_share(request):
                if not self._let_past(request):
                    return
                if (size := size + request.unread_bytes) >= BYPASS_TURN_BYTES:
                    size = 0
                    await asyncio.sleep(0)
                    if monotonic_s() > until_s:
                        return


def _owner(request: HttpRequest) -> Hashable:
    return party_of(request.peer_address()), request.sender

"""Deciding when a long-poll that has news is answered.

A reply costs about the same whether it carries one event or ten. So a front answers at once while
it has CPU to spare, and otherwise in rounds, which lengthen with its load. The replies of a round
share their excerpts, and run while the code is in the processor's caches.
"""

import asyncio
from collections import deque
from typing import ClassVar

from cairn.cluster.settings import Seconds, Section
from cairn.runtime.load import load

MOST_IN_A_TURN = 32
"""An event in a large room wakes thousands, and other requests must get in between them."""
SHORTEST_HOLD_S = 0.002

Waiter = asyncio.Future[None]


class SyncSettings(Section, frozen=True):
    table: ClassVar[str] = "sync"

    longest_hold: Seconds = Seconds(0.45)
    """Between rounds of replies to long-polls, on a front that has no CPU to spare."""


class Pacer:
    def __init__(self, settings: SyncSettings) -> None:
        self.loop = asyncio.get_running_loop()
        """Kept, as asking for it is a system call."""
        self._longest_s = float(settings.longest_hold)
        self._held: tuple[list[Waiter], list[Waiter]] = [], []
        """Without events and with them. At most two for each open request."""
        self._due: deque[Waiter] = deque()

    def hold_s(self, has_events: bool) -> float:
        """Nobody misses typing and receipts for a moment, so they give way first."""
        # The longest hold is reached halfway to a full load, which leaves the rest for writes.
        pressure = min(1.0, 2 * load.hold_s(1.0))
        return self._longest_s * (pressure**4 if has_events else pressure)

    def admits(self, has_events: bool) -> bool:
        """Whether a request that finds news waiting may be answered now."""
        return not (self._held[has_events] or self._due) and (
            self.hold_s(has_events) < SHORTEST_HOLD_S
        )

    def release(self, waiter: Waiter, has_events: bool) -> None:
        """Complete `waiter` in the next round."""
        if not (held := self._held[has_events]):
            if (hold_s := self.hold_s(has_events)) < SHORTEST_HOLD_S:
                self.loop.call_soon(self._start_round, held)
            else:
                self.loop.call_later(hold_s, self._start_round, held)
        held.append(waiter)

    def _start_round(self, held: list[Waiter]) -> None:
        is_running = bool(self._due)
        self._due += held
        held.clear()
        if not is_running:
            self._take_turn()

    def _take_turn(self) -> None:
        due, left = self._due, MOST_IN_A_TURN
        while due and left:
            if not (waiter := due.popleft()).done():
                waiter.set_result(None)
                left -= 1
        if due:
            self.loop.call_soon(self._take_turn)

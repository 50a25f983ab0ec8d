"""Deciding when a long-poll that has news is answered.

A reply costs about the same whether it carries one event or ten. So a front answers at once while
replies are few, and past that rate holds each for a moment, in which more news joins it.
"""

import asyncio
import time
from collections import deque
from typing import ClassVar

from cairn.cluster.settings import Seconds, Section
from cairn.runtime.token_bucket import Credit

TICK_S = 0.02
MOST_IN_A_TURN = 32
"""An event in a large room wakes thousands, and other requests must get in between them."""


class SyncSettings(Section, frozen=True):
    table: ClassVar[str] = "sync"

    prompt_replies_per_second: int = 200
    """How many long-polls a front worker answers each second without holding them."""
    longest_hold: Seconds = Seconds(0.45)


class Pacer:
    def __init__(self, settings: SyncSettings) -> None:
        rate = settings.prompt_replies_per_second
        self.loop = asyncio.get_running_loop()
        """Kept, as asking for it is a system call."""
        self._hold_s = float(settings.longest_hold)
        self._credit = Credit(rate, rate)
        self._held: deque[tuple[float, asyncio.Future[None]]] = deque()
        """At most one for each open request, in the order of their news."""

    def admits(self) -> bool:
        """Whether one more reply may go now."""
        return not self._held and self._credit.spend()

    def release(self, waiter: asyncio.Future[None], news_at: float) -> None:
        """Complete `waiter` when its turn comes, or once its news has waited the longest hold."""
        if self.admits():
            waiter.set_result(None)
            return
        if not self._held:
            self.loop.call_later(TICK_S, self._tick)
        self._held.append((news_at + self._hold_s, waiter))

    def _tick(self) -> None:
        now, held = time.monotonic(), self._held
        # Overdue replies use up credit too, or a front at its busiest would add early ones.
        left = MOST_IN_A_TURN
        while held and left and (self._credit.spend() or held[0][0] <= now):
            waiter, left = held.popleft()[1], left - 1
            if not waiter.done():
                waiter.set_result(None)
        if held:
            self.loop.call_later(TICK_S if left else 0, self._tick)

"""Deciding when a long-poll that has news is answered.

A reply costs about the same whether it carries one event or ten. So a front answers at once while
it has CPU to spare, and otherwise in rounds, which lengthen with its load. The replies of a round
share their excerpts, and run while the code is in the processor's caches. Holding saves no more
than the replies cost, so rounds with few replies stay close together whatever the load.

CPU is short when the front's own loop is nearly full, or when the machine is busy, so that what
the front uses is taken from the shards. A busy front on an idle machine costs nobody anything.
"""

import asyncio
from collections import deque
from typing import ClassVar

from cairn.cluster.settings import Seconds, Section
from cairn.runtime.cores import machine_busy_s
from cairn.runtime.load import Load, load

MOST_IN_A_TURN = 8
"""An event in a large room wakes thousands, and other requests must get in between them. A send
crosses the loop four times, and each crossing waits for a turn."""
SHORTEST_HOLD_S = 0.002
HOLD_PER_REPLY_S = 0.004
"""At this spacing replies take under a tenth of the loop, and a longer hold would gain little."""
CROWDED_LOOP, CROWDED_MACHINE = (0.5, 0.8), (0.3, 0.55)
"""The busy shares between which holds for events rise. Past the second, requests start to queue."""
MACHINE_SAMPLE_S = 0.4
"""The system counts idle time in hundredths of a second."""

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
        self._machine = Load(machine_busy_s, MACHINE_SAMPLE_S)
        self._held: tuple[list[Waiter], list[Waiter]] = [], []
        """Without events and with them. At most two for each open request."""
        self._round_sizes = [0, 0]
        """The replies in the last round of each kind."""
        self._due: deque[Waiter] = deque()

    def hold_s(self, has_events: bool) -> float:
        """Nobody misses typing and receipts for a moment, so they give way first."""
        # The longest hold is reached halfway to a full load, which leaves the rest for writes.
        pressure = min(1.0, 2 * load.hold_s(1.0))
        if has_events and pressure:
            shared = min(pressure, self._machine.pressure(*CROWDED_MACHINE))
            pressure = max(shared, load.pressure(*CROWDED_LOOP)) ** 4
        return min(self._longest_s * pressure, HOLD_PER_REPLY_S * max(1, sum(self._round_sizes)))

    def admits(self, has_events: bool) -> bool:
        """Whether a request that finds news waiting may be answered now."""
        return not (self._held[has_events] or self._due) and (
            self.hold_s(has_events) < SHORTEST_HOLD_S
        )

    def release(self, waiter: Waiter, has_events: bool) -> None:
        """Complete `waiter` in the next round."""
        if not (held := self._held[has_events]):
            if (hold_s := self.hold_s(has_events)) < SHORTEST_HOLD_S:
                self.loop.call_soon(self._start_round, has_events)
            else:
                self.loop.call_later(hold_s, self._start_round, has_events)
        held.append(waiter)

    def _start_round(self, has_events: bool) -> None:
        is_running, held = bool(self._due), self._held[has_events]
        waiting = [waiter for waiter in held if not waiter.done()]
        self._round_sizes[has_events] = len(waiting)
        self._due += waiting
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

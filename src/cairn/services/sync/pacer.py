"""Deciding when a long-poll that has news is answered.

A reply costs about the same whether it carries one event or ten. So a front answers at once while
it has CPU to spare, and otherwise in rounds, which lengthen with its load. The replies of a round
share their excerpts, and run while the code is in the processor's caches. Holding saves no more
than the replies cost, so rounds with few replies stay close together whatever the load.

CPU is short when the front's own loop is nearly full, or when the machine is busy, so that what
the front uses is taken from the shards. A busy front on an idle machine costs nobody anything.
A cluster counts as busy sooner, since a majority of its nodes must be able to do all the work.
"""

import asyncio
from collections import deque
from math import inf
from typing import ClassVar

from cairn.cluster.settings import Seconds, Section
from cairn.runtime.clock import monotonic_s
from cairn.runtime.cores import machine_busy_s
from cairn.runtime.load import Load, load

MOST_IN_A_TURN = 8
"""An event in a large room wakes thousands, and other requests must get in between them. A send
crosses the loop four times, and each crossing waits for a turn."""
SHORTEST_HOLD_S = 0.002
HOLD_PER_REPLY_S = 0.004
"""At this spacing replies take under a tenth of the loop, and a longer hold would gain little."""
EVENTLESS_ROUNDS = 4
"""In the time of one hold. Typing then waits nearly all of it, and often leaves with an event."""
BUSY_LOOP = (0.15, 0.375)
"""The longest hold is reached halfway to a full load, which leaves the rest for writes."""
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
        self._reserve = 1.0
        """By how much the load would grow if the cluster lost all the nodes that it may."""
        self._rounds: list[tuple[list[Waiter], float] | None] = [None, None]
        """The newest that has not left, without events and with them, and when it closes."""
        self._round_sizes = [0, 0]
        """The replies of each kind in the time of one hold, going by the last round."""
        self._due: deque[Waiter] = deque()

    def fit_to(self, nodes: int) -> None:
        self._reserve = max(1.0, nodes / (nodes // 2 + 1))

    def hold_s(self, has_events: bool) -> float:
        """Nobody misses typing and receipts for a moment, so they give way first."""
        reserve = self._reserve
        pressure = load.pressure(BUSY_LOOP[0] / reserve, BUSY_LOOP[1] / reserve)
        if has_events and pressure:
            low, high = CROWDED_MACHINE
            shared = min(pressure, self._machine.pressure(low / reserve, high / reserve))
            pressure = max(shared, load.pressure(*CROWDED_LOOP)) ** 4
        useful_s = HOLD_PER_REPLY_S * reserve * max(1, sum(self._round_sizes))
        return min(self._longest_s * pressure, useful_s)

    def admits(self, has_events: bool) -> bool:
        """Whether a request that finds news waiting may be answered now."""
        return not (self._rounds[has_events] or self._due) and (
            self.hold_s(has_events) < SHORTEST_HOLD_S
        )

    def release(self, waiter: Waiter, has_events: bool) -> None:
        """Complete `waiter` in the next round that is still open."""
        newest = self._rounds[has_events]
        if newest is None or monotonic_s() > newest[1]:
            held, closes_at = list[Waiter](), inf
            if (hold_s := self.hold_s(has_events)) < SHORTEST_HOLD_S:
                self.loop.call_soon(self._start_round, held, has_events, 1)
            elif has_events:
                self.loop.call_later(hold_s, self._start_round, held, has_events, 1)
            else:
                closes_at = monotonic_s() + hold_s / EVENTLESS_ROUNDS
                self.loop.call_later(hold_s, self._start_round, held, has_events, EVENTLESS_ROUNDS)
            newest = self._rounds[has_events] = held, closes_at
        newest[0].append(waiter)

    def _start_round(self, held: list[Waiter], has_events: bool, rounds_in_hold: int) -> None:
        if (newest := self._rounds[has_events]) and newest[0] is held:
            self._rounds[has_events] = None
        is_running = bool(self._due)
        waiting = [waiter for waiter in held if not waiter.done()]
        self._round_sizes[has_events] = len(waiting) * rounds_in_hold
        self._due += waiting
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

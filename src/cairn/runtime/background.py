"""Where long reads and upkeep wait for a turn, so that they cannot crowd out live events.

A live request crosses the event loop several times before its reply. If every long read had a
slice on every turn, each crossing would cost all their slices. Here they share one short slice,
and take it only once the loop has gone quiet, so that it does not fall between two crossings.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from typing import TypeVar
from weakref import WeakKeyDictionary

from cairn.runtime.clock import cpu_s, monotonic_s
from cairn.runtime.scheduler import scheduler

T = TypeVar("T")

SHORTEST_SLICE_S, LONGEST_SLICE_S = 0.0007, 0.004
SHARE_OF_THE_REST = 0.25
"""A slice grows with the time that other work has just had, so a busy loop starves nobody."""
MAX_OWED_S = 0.3
"""Up to this much of that share is put off while the loop is full. A burst of live work then drains
first, and upkeep catches up in the lull that follows."""
QUIET_TURN_S, QUIET_TURNS = 0.00005, 3
"""Waking a task can take a turn or two in which next to nothing happens."""

Turn = Callable[[float], None]
"""Given how long it may run."""


class BackgroundQueue:
    def __init__(self) -> None:
        self.cpu_s = 0.0
        """Spent in its slices."""
        self._waiting: deque[Turn] = deque()
        self._free_since = self._looked_at = 0.0
        self._quiet_turns = 0
        self._owed_s = 0.0
        self._deferring_until = 0.0

    @property
    def is_deferring(self) -> bool:
        return monotonic_s() < self._deferring_until

    def defer_for(self, seconds: float) -> None:
        """Take only the shortest slices of a full loop for so long, however much is owed."""
        self._deferring_until = max(self._deferring_until, monotonic_s() + seconds)

    def join(self, turn: Turn) -> None:
        self._waiting.append(turn)
        if len(self._waiting) == 1:
            unwanted_s = (monotonic_s() - self._free_since) * SHARE_OF_THE_REST
            self._owed_s = max(0.0, self._owed_s - unwanted_s)
            self._give_way()

    async def run(self, work: Callable[[], T]) -> T:
        """For one short step of a task."""
        result: asyncio.Future[T] = asyncio.get_running_loop().create_future()

        def turn(_: float) -> None:
            if not result.done():
                try:
                    result.set_result(work())
                except Exception as error:
                    result.set_exception(error)

        self.join(turn)
        return await result

    def _give_way(self) -> None:
        self._free_since = self._looked_at = monotonic_s()
        self._quiet_turns = 0
        asyncio.get_running_loop().call_soon(self._look)

    def _look(self) -> None:
        now, loop = monotonic_s(), asyncio.get_running_loop()
        is_quiet = now - self._looked_at < QUIET_TURN_S and not scheduler(loop).has_backlog
        self._quiet_turns = self._quiet_turns + 1 if is_quiet else 0
        earned_s = (now - self._free_since) * SHARE_OF_THE_REST
        if earned_s >= LONGEST_SLICE_S or self._quiet_turns >= QUIET_TURNS:
            self._owed_s += earned_s
            is_overdue = earned_s >= LONGEST_SLICE_S and self._owed_s > MAX_OWED_S
            is_long = is_overdue and not self.is_deferring
            self._run_slice(now, LONGEST_SLICE_S if is_long else SHORTEST_SLICE_S)
        else:
            self._looked_at = now
            loop.call_soon(self._look)

    def _run_slice(self, start: float, slice_s: float) -> None:
        end, cpu_before_s = start + slice_s, cpu_s()
        try:
            left_s = max(0.0, end - monotonic_s())
            while self._waiting and left_s >= 0:
                try:
                    self._waiting[0](left_s)
                finally:
                    self._waiting.popleft()
                left_s = end - monotonic_s()
        finally:
            self.cpu_s += cpu_s() - cpu_before_s
            self._free_since = monotonic_s()
            self._owed_s = min(max(0.0, self._owed_s - (self._free_since - start)), MAX_OWED_S)
            if self._waiting:
                self._give_way()


_lanes: WeakKeyDictionary[asyncio.AbstractEventLoop, BackgroundQueue] = WeakKeyDictionary()


def background_queue(loop: asyncio.AbstractEventLoop) -> BackgroundQueue:
    """All the shards of a process share one."""
    return _lanes.setdefault(loop, BackgroundQueue())

"""Where long reads wait for a turn, so that they cannot crowd out live events.

A live request crosses the event loop several times before its reply. If every long read had a
slice on every turn, each crossing would cost all their slices. Here they share one short slice.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from weakref import WeakKeyDictionary

SHORTEST_SLICE_S, LONGEST_SLICE_S = 0.0007, 0.004
SHARE_OF_THE_REST = 0.5
"""A slice grows with the time that other work has just had, so a busy loop starves nobody."""

Turn = Callable[[float], None]
"""Given how long it may run."""


class BackLane:
    def __init__(self) -> None:
        self._waiting: deque[Turn] = deque()
        self._free_since = 0.0

    def join(self, turn: Turn) -> None:
        self._waiting.append(turn)
        if len(self._waiting) == 1:
            self._call_next()

    def _call_next(self) -> None:
        self._free_since = time.monotonic()
        asyncio.get_running_loop().call_soon(self._run)

    def _run(self) -> None:
        earned_s = (time.monotonic() - self._free_since) * SHARE_OF_THE_REST
        try:
            self._waiting[0](min(max(earned_s, SHORTEST_SLICE_S), LONGEST_SLICE_S))
        finally:
            self._waiting.popleft()
            if self._waiting:
                self._call_next()


_lanes: WeakKeyDictionary[asyncio.AbstractEventLoop, BackLane] = WeakKeyDictionary()


def back_lane(loop: asyncio.AbstractEventLoop) -> BackLane:
    """All the shards of a process share one."""
    return _lanes.setdefault(loop, BackLane())

"""How long all the shards of a process may run operations in one turn of the event loop.

A commit or a heartbeat crosses the loop several times. If every waiting operation had its slice
on every turn, a backlog would stretch each crossing, until a worker that was only busy lost its
lease. So a turn is short whatever the backlog, and the rest waits in the shards' queues.

Each crossing is a chain of short callbacks, one for each pass of the loop. After a turn that was
used up the loop makes a few passes without operations, so that a whole chain waits for one turn.
"""

import asyncio
from collections.abc import Callable
from weakref import WeakKeyDictionary

from cairn.runtime.clock import monotonic_s

TURN_S = 0.004
FREE_PASSES = 4
"""From an operation's end, to its round, to the commit proxy, to the socket."""
FREE_S = 0.004
"""They end sooner if they take this long, as when some task does a step of work in each."""


class Scheduler:
    def __init__(self) -> None:
        self._ends_at: float | None = None
        self._waiting: dict[Callable[[], None], None] = {}

    @property
    def has_backlog(self) -> bool:
        return bool(self._waiting)

    def has_time(self) -> bool:
        """Whether another operation may start. The first of a turn always may."""
        if self._ends_at is not None:
            return monotonic_s() < self._ends_at
        self._ends_at = monotonic_s() + TURN_S
        asyncio.get_running_loop().call_soon(self._end_turn, self._ends_at)
        return True

    def join(self, run_queued: Callable[[], None]) -> None:
        """Call back in a later turn, after those that joined before."""
        self._waiting[run_queued] = None
        self.has_time()

    def _end_turn(self, ends_at: float) -> None:
        now = monotonic_s()
        self._next_turn(FREE_PASSES if now >= ends_at else 0, now + FREE_S)

    def _next_turn(self, passes: int, latest: float) -> None:
        if passes and monotonic_s() < latest:
            asyncio.get_running_loop().call_soon(self._next_turn, passes - 1, latest)
            return
        self._ends_at = None
        while self._waiting and self.has_time():
            run_queued = next(iter(self._waiting))
            del self._waiting[run_queued]
            run_queued()


_schedulers: WeakKeyDictionary[asyncio.AbstractEventLoop, Scheduler] = WeakKeyDictionary()


def scheduler(loop: asyncio.AbstractEventLoop) -> Scheduler:
    return _schedulers.setdefault(loop, Scheduler())

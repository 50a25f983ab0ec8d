"""Memory that a task holds across waits, and loses if a lighter party needs it."""

import asyncio
from collections.abc import AsyncIterator, Callable, Hashable
from contextlib import asynccontextmanager
from itertools import count

from cairn.protocol.errors import retry_later
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import RETRY_AFTER_MS, MemoryClass, Reservation

_BETWEEN_TRIES = Backoff(0.05, 1.0, jitter=0.5)


class evictable:
    """A context manager. It gives a function that ends the block with a refusal and a retry."""

    __slots__ = ("_is_evicted", "_task")

    def __enter__(self) -> Callable[[], None]:
        self._task, self._is_evicted = asyncio.current_task(), False
        return self._evict

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        task, self._task = self._task, None
        if task and self._is_evicted and not task.uncancel() and kind is asyncio.CancelledError:
            raise retry_later("The server is busy", RETRY_AFTER_MS) from None

    def _evict(self) -> None:
        if self._task and not self._is_evicted:
            self._is_evicted = True
            self._task.cancel()


class Hold:
    """It is safe from eviction until it is left to lapse."""

    def __init__(self, reservation: Reservation, evict: Callable[[], None]) -> None:
        self._reservation, self._evict = reservation, evict
        self._timer: asyncio.TimerHandle | None = None

    def lapse_in(self, seconds: float) -> None:
        """Call it before a wait whose length the party chooses."""
        self.pin()
        loop = asyncio.get_running_loop()
        self._timer = loop.call_later(seconds, self._reservation.unpin, self._evict)

    def pin(self) -> None:
        self._reservation.pin()
        if self._timer:
            self._timer.cancel()


@asynccontextmanager
async def reserved(
    memory: MemoryClass, owner: Hashable, size: int, patience_s: float
) -> AsyncIterator[Hold]:
    """Waits for room, and refuses with a retry when the patience ends."""
    deadline_s, tries = monotonic_s() + patience_s, count(1)
    while (reservation := memory.try_reserve(owner, size)) is None and monotonic_s() < deadline_s:
        await _BETWEEN_TRIES.wait(next(tries))
    with reservation or memory.reserve(owner, size) as reservation, evictable() as evict:
        hold = Hold(reservation, evict)
        try:
            yield hold
        finally:
            hold.pin()

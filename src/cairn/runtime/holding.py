"""Memory that a task holds across waits, and loses if a lighter party needs it."""

import asyncio
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager
from itertools import count

from cairn.protocol.errors import retry_later
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import RETRY_AFTER_MS, MemoryClass, Reservation
from cairn.runtime.parties import party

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


@asynccontextmanager
async def holding(memory: MemoryClass, size: int, patience_s: float) -> AsyncIterator[Reservation]:
    """Waits for room. Pin the reservation before a step that must not be cut short."""
    deadline_s = monotonic_s() + patience_s
    with evictable() as evict:
        for tries in count(1):
            reserve = memory.try_reserve if monotonic_s() < deadline_s else memory.reserve
            if reservation := reserve(party(), size, evict):
                with reservation:
                    yield reservation
                return
            await _BETWEEN_TRIES.wait(tries)

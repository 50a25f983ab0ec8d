"""Work that callers share while it runs, and that rests after each failure."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any

from cairn.runtime import clock
from cairn.runtime.abandonment import unguarded
from cairn.runtime.backoff import Backoff
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

FAILURES = MemoryClass("recent failures", 8 * MIB)


class PacedWork:
    def __init__(self, backoff: Backoff) -> None:
        self._backoff = backoff
        self._running: dict[Hashable, tuple[asyncio.Task[bool], float]] = {}
        """Each with the time at which it began."""
        self._failures: Cache[Hashable, tuple[int, float]] = Cache(FAILURES)
        """How many in a row, and when the rest ends."""

    async def run(
        self,
        key: Hashable,
        work: Callable[[], Coroutine[Any, Any, bool]],
        patience_s: float | None = None,
    ) -> bool | None:
        """Whether the work succeeded. None if it is resting, or still running.

        Patience counts from when the work began, so slow work delays a series of callers once.
        The work goes on when nobody waits for it any more.
        """
        if key not in self._running:
            if clock.monotonic_s() < self._failures.get(key, (0, 0.0))[1]:
                return None
            task = asyncio.create_task(work(), context=unguarded())
            self._running[key] = task, clock.monotonic_s()
            task.add_done_callback(lambda _: self._finish(key))
        task, began_s = self._running[key]
        left_s = None if patience_s is None else began_s + patience_s - clock.monotonic_s()
        if left_s is None or left_s > 0:
            await asyncio.wait([task], timeout=left_s)
        return task.result() if task.done() else None

    def _finish(self, key: Hashable) -> None:
        task, _ = self._running.pop(key)
        if not task.cancelled() and task.exception() is None and task.result():
            self._failures.pop(key)
        elif not task.cancelled():
            failures = self._failures.get(key, (0, 0.0))[0] + 1
            self._failures[key] = failures, clock.monotonic_s() + self._backoff.delay_s(failures)

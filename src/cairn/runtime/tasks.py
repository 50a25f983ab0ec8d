"""Background tasks that are kept alive, logged when they fail, and stopped together."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar
from weakref import WeakKeyDictionary

from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import unguarded
from cairn.runtime.errors import Explained, Unavailable

logger = logging.getLogger(__name__)

T = TypeVar("T")

GRIDS_S = (1.0, 0.5, 0.25)
EARLY_WAKE_S = 0.005
"""A timer may fire this much before its time."""
_origins: WeakKeyDictionary[asyncio.AbstractEventLoop, float] = WeakKeyDictionary()


def aligned_rest_s(interval_s: float) -> float:
    """Shorten a rest, by half at most, to end together with the process's other periodic rests.

    Waking costs more than most periodic steps do, and steps that run together can share calls.
    Only multiples of a quarter of a second are aligned. Each process has its own phase.
    """
    grid_s = next((each for each in GRIDS_S if interval_s % each == 0), None)
    if not (interval_s and grid_s):
        return interval_s
    loop = asyncio.get_running_loop()
    now = loop.time()
    past_s = (now - _origins.setdefault(loop, now) + EARLY_WAKE_S) % grid_s - EARLY_WAKE_S
    return max(interval_s - past_s, interval_s / 2)


def unwatched(work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
    """For shielded work, whose callers may all have left by the time that it fails."""
    task = asyncio.create_task(work)
    task.add_done_callback(lambda done: done.cancelled() or done.exception())
    return task


class Tasks:
    def __init__(self) -> None:
        self._running: set[asyncio.Task[Any]] = set()

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work, context=unguarded())
        self._running.add(task)
        task.add_done_callback(self._finished)
        return task

    def repeat(self, step: Callable[[], Awaitable[object]], interval_s: float) -> None:
        """Run `step` for ever, resting up to `interval_s` after each run, even a failed one."""

        async def run() -> None:
            while True:
                try:
                    await step()
                except Exception as error:
                    _report(error)
                await asyncio.sleep(aligned_rest_s(interval_s))

        self.spawn(run())

    def cancel(self) -> None:
        for task in self._running:
            task.cancel()

    def _finished(self, task: asyncio.Task[Any]) -> None:
        self._running.discard(task)
        if not task.cancelled() and (error := task.exception()):
            _report(error)


def _report(error: BaseException) -> None:
    if isinstance(error, Unavailable) or (isinstance(error, MatrixError) and error.status == 429):
        logger.debug("Background work is waiting: %s", error)
    elif isinstance(error, Explained):
        logger.error("%s", error)
    else:
        logger.error("Background work failed", exc_info=error)

"""Background tasks that are kept alive, logged when they fail, and stopped together."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import unguarded
from cairn.runtime.errors import Explained, Unavailable

logger = logging.getLogger(__name__)

T = TypeVar("T")


class Tasks:
    def __init__(self) -> None:
        self._running: set[asyncio.Task[Any]] = set()

    def spawn(self, work: Coroutine[Any, Any, T]) -> asyncio.Task[T]:
        task = asyncio.create_task(work, context=unguarded())
        self._running.add(task)
        task.add_done_callback(self._finished)
        return task

    def repeat(self, step: Callable[[], Awaitable[object]], interval_s: float) -> None:
        """Run `step` for ever, resting `interval_s` after each run, whether or not it failed."""

        async def run() -> None:
            while True:
                try:
                    await step()
                except Exception as error:
                    _report(error)
                await asyncio.sleep(interval_s)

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

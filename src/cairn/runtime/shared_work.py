"""Sharing one piece of work among everyone who asks for it at the same time."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from typing import Any, Generic, TypeVar

from cairn.runtime.abandonment import unguarded

T = TypeVar("T")


class SharedWork(Generic[T]):
    def __init__(self) -> None:
        self._running: dict[Hashable, asyncio.Task[T]] = {}

    async def run(self, key: Hashable, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """The result of the work under way for this key, starting it if there is none.

        The work goes on if a caller is cancelled, since others may be waiting.
        """
        task = self._running.get(key)
        if task is None:
            task = self._running[key] = asyncio.create_task(work(), context=unguarded())
            task.add_done_callback(lambda done: self._finish(key, done))
        try:
            return await asyncio.shield(task)
        finally:
            del task  # Its error refers to this frame, and cycles are collected late.

    def close(self, key: Hashable) -> None:
        """Let nobody else join the work under way. Only that work's own call counts."""
        if self._running.get(key) is asyncio.current_task():
            del self._running[key]

    def _finish(self, key: Hashable, task: asyncio.Task[T]) -> None:
        if self._running.get(key) is task:
            del self._running[key]
        if not task.cancelled():
            task.exception()  # Everyone may have left, and then nobody needs to hear of it.

"""Sharing one piece of work among everyone who asks for it at the same time."""

import asyncio
from collections.abc import Callable, Coroutine, Hashable
from functools import partial
from typing import Any, Generic, TypeVar

from cairn.runtime.abandonment import unguarded
from cairn.runtime.parties import Callers, act_for, party

T = TypeVar("T")


class SharedWork(Generic[T]):
    """Work that `is_dispensable` waits for no place once its last caller has left."""

    def __init__(self, is_dispensable: bool = False) -> None:
        self._is_dispensable = is_dispensable
        self._running: dict[Hashable, tuple[asyncio.Task[T], Callers]] = {}

    async def run(self, key: Hashable, work: Callable[[], Coroutine[Any, Any, T]]) -> T:
        """The result of the work under way for this key, starting it if there is none.

        The work goes on if a caller is cancelled, since others may be waiting.
        """
        task, callers = self._running.get(key) or self._start(key, work)
        callers.count(name := party(), 1)
        try:
            return await asyncio.shield(task)
        finally:
            callers.count(name, -1)
            del task  # Its error refers to this frame, and cycles are collected late.

    def close(self, key: Hashable) -> None:
        """Let nobody else join the work under way. Only that work's own call counts."""
        if key in self._running and self._running[key][0] is asyncio.current_task():
            del self._running[key]

    def _start(
        self, key: Hashable, work: Callable[[], Coroutine[Any, Any, T]]
    ) -> tuple[asyncio.Task[T], Callers]:
        callers, context = Callers(party()), unguarded()
        context.run(act_for, callers)
        if self._is_dispensable:
            callers.give_up = partial(self._forget, key, callers)
        task = asyncio.create_task(work(), context=context)
        task.add_done_callback(partial(self._finish, key, callers))
        self._running[key] = task, callers
        return task, callers

    def _forget(self, key: Hashable, callers: Callers) -> None:
        if key in self._running and self._running[key][1] is callers:
            del self._running[key]

    def _finish(self, key: Hashable, callers: Callers, task: asyncio.Task[T]) -> None:
        self._forget(key, callers)
        callers.give_up = None
        if not task.cancelled():
            task.exception()  # Everyone may have left, and then nobody needs to hear of it.

"""Work that one front at a time does for each shard."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from cairn.cluster.front import Front

ADOPT_INTERVAL_S = 0.25
"""The least between two rounds, so that a duty which keeps failing does not spin."""

Duty = Callable[[int], Coroutine[Any, Any, None]]


class Duties:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._running: dict[Duty, dict[int, asyncio.Task[None]]] = {}
        self._ours: set[int] = set()
        self._has_changed = asyncio.Event()
        self._on_view()
        front.cluster.on_view.append(self._on_view)
        front.tasks.repeat(self._adopt, ADOPT_INTERVAL_S)

    def add(self, duty: Duty) -> None:
        """Run it for each shard that this front is in charge of, and again if it ends or fails.

        It is cancelled when another front takes over. For a moment both may run it.
        """
        self._running[duty] = {}
        self._has_changed.set()

    def _on_view(self) -> None:
        ours = set(filter(self._front.is_in_charge, range(self._front.cluster.shard_count)))
        if ours != self._ours:
            self._ours = ours
            self._has_changed.set()

    async def _adopt(self) -> None:
        await self._has_changed.wait()
        self._has_changed.clear()
        for duty, running in self._running.items():
            for index in running.keys() - self._ours:
                running.pop(index).cancel()
            for index in self._ours:
                if index not in running or running[index].done():
                    running[index] = self._front.tasks.spawn(duty(index))
                    running[index].add_done_callback(lambda _: self._has_changed.set())

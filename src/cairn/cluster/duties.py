"""Work that one front at a time does for each shard."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any

from cairn.cluster.front import Front

ADOPT_INTERVAL_S = 0.25

Duty = Callable[[int], Coroutine[Any, Any, None]]


class Duties:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._running: dict[Duty, dict[int, asyncio.Task[None]]] = {}
        front.tasks.repeat(self._adopt, ADOPT_INTERVAL_S)

    def add(self, duty: Duty) -> None:
        """Run it for each shard that this front is in charge of, and again if it ends or fails.

        It is cancelled when another front takes over. For a moment both may run it.
        """
        self._running[duty] = {}

    async def _adopt(self) -> None:
        front = self._front
        ours = set(filter(front.is_in_charge, range(front.cluster.shard_count)))
        for duty, running in self._running.items():
            for index in running.keys() - ours:
                running.pop(index).cancel()
            for index in ours:
                if index not in running or running[index].done():
                    running[index] = front.tasks.spawn(duty(index))

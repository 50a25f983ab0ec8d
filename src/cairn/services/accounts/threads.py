"""Running slow native code beside the event loop. Parties take turns."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from cairn.runtime.places import CLIENT_PATIENCE_S, Places
from cairn.runtime.priority import give_way_to_shards

T = TypeVar("T")


class Threads:
    def __init__(self, name: str, count: int) -> None:
        self._pool = ThreadPoolExecutor(count, name, give_way_to_shards)
        self._places = Places(2 * count)  # So that no thread idles while the loop is busy.

    async def run(self, work: Callable[[], T]) -> T:
        async with self._places.take(CLIENT_PATIENCE_S):
            return await asyncio.get_running_loop().run_in_executor(self._pool, work)

"""Running slow native code beside the event loop, with a bounded queue."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

from cairn.protocol.errors import retry_later

T = TypeVar("T")


class Threads:
    def __init__(self, name: str, count: int, max_waiting: int) -> None:
        self._pool = ThreadPoolExecutor(count, name)
        self._room = count + max_waiting

    async def run(self, work: Callable[[], T]) -> T:
        if self._room == 0:
            raise retry_later("The server is busy", 1000)
        self._room -= 1
        try:
            return await asyncio.get_running_loop().run_in_executor(self._pool, work)
        finally:
            self._room += 1

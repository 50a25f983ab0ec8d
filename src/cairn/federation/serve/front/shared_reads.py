"""Other servers' reads of history: taking turns, and sharing what many of them want."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, TypeVar, cast
from weakref import WeakValueDictionary

from cairn.cluster.front import Front
from cairn.federation.serve.front.read_line import ReadLine
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.shared_work import SharedWork

T = TypeVar("T")

READS_PER_ORIGIN = 3
LAST_SHARDS = MemoryClass("shards last asked about", 3 * MIB)
PAGES = MemoryClass("pages of state", 24 * MIB)


class SharedReads:
    """An origin has only a few places in a shard's queue, and a long answer queues again for each
    page, so the wait for a turn depends on how many servers ask and not on how much they want.
    """

    def __init__(self, front: Front) -> None:
        self.last_shard: Cache[str, int] = Cache(LAST_SHARDS, lambda name, _: 50 + len(name))
        self._shard_of = front.cluster.shard_of
        self._origins: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()
        self.lines = [ReadLine() for _ in range(front.cluster.shard_count)]
        """Live events reach a shard without queueing here, so they outrank history."""
        self._under_way = SharedWork[Any]()
        self._pages: Cache[Hashable, Any] = Cache(PAGES)

    def places_of(self, origin: str) -> asyncio.Semaphore:
        places = self._origins.get(origin)
        if places is None:
            places = self._origins[origin] = asyncio.Semaphore(READS_PER_ORIGIN)
        return places

    async def in_turn(self, origin: str, room_id: str, read: Callable[[], Awaitable[T]]) -> T:
        async with self.places_of(origin):
            return await self._in_line(origin, room_id, read)

    async def shared(
        self,
        origin: str,
        room_id: str,
        name: Hashable,
        read: Callable[[], Awaitable[T]],
        size_of: Callable[[T], int] = lambda _: 0,
    ) -> T:
        """Askers share one read. It is kept for later ones unless its size is given as 0."""
        key = room_id, name
        if (page := self._pages.get(key)) is None:
            async with self.places_of(origin):
                page = await self._under_way.run(key, lambda: self._in_line(origin, room_id, read))
            if size := size_of(page):
                self._pages.put(key, page, size)
        return cast(T, page)

    async def _in_line(self, origin: str, room_id: str, read: Callable[[], Awaitable[T]]) -> T:
        index = self.last_shard[origin] = self._shard_of(room_id)
        async with self.lines[index]:
            return await read()

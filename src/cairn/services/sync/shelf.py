"""Where sessions rest between a device's requests."""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Hashable
from typing import Generic, Protocol, TypeVar

from cairn.cluster.front import Front

IDLE_S = 120.0
MAX_RESTING = 100_000


class Closable(Protocol):
    def close(self) -> None: ...


T = TypeVar("T", bound=Closable)


class Shelf(Generic[T]):
    """A session that is in use is off the shelf, so a device's second request gets its own."""

    def __init__(self, front: Front) -> None:
        self._resting: OrderedDict[Hashable, tuple[T, float]] = OrderedDict()
        front.tasks.repeat(self._close_idle, IDLE_S / 8)

    def peek(self, key: Hashable) -> T | None:
        resting = self._resting.get(key)
        return None if resting is None else resting[0]

    def take(self, key: Hashable) -> T | None:
        resting = self._resting.pop(key, None)
        return None if resting is None else resting[0]

    def put(self, key: Hashable, session: T) -> None:
        if (other := self.take(key)) is not None:
            other.close()
        self._resting[key] = (session, time.monotonic())
        if len(self._resting) > MAX_RESTING:
            self._close_oldest()

    def _close_oldest(self) -> None:
        self._resting.popitem(last=False)[1][0].close()

    async def _close_idle(self) -> None:
        while self._resting and next(iter(self._resting.values()))[1] < time.monotonic() - IDLE_S:
            self._close_oldest()
            await asyncio.sleep(0)

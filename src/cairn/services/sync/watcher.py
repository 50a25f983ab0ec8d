"""One device's note of what has changed since its last reply, and the place where it waits."""

import asyncio
import time

from cairn.services.sync.hub import Hub
from cairn.services.sync.tail import Tail


class Watcher:
    """Each room that it watches is either in `changed`, or has this in its `waiting`."""

    __slots__ = ("_news_at", "_waiter", "changed", "device_id", "hub", "moved", "reader")

    def __init__(self, hub: Hub, user_id: str, device_id: str) -> None:
        self.hub = hub
        self.device_id = device_id
        self.changed: set[Tail] = set()
        self.moved: set[int] = set()
        """Shards with a room in which the user's membership has changed."""
        self._news_at = 0.0
        self._waiter: asyncio.Future[None] | None = None
        self.reader = hub.attach(user_id, self)

    def notice(self, tail: Tail) -> None:
        self.changed.add(tail)
        if not self._news_at:
            self.wake()

    def notice_move(self, shard: int) -> None:
        self.moved.add(shard)
        self.wake()

    def wake(self) -> None:
        """Say that there may be news."""
        if not self._news_at:
            self._news_at = time.monotonic()
            if self._waiter is not None and not self._waiter.done():
                self.hub.pacer.release(self._waiter, self._news_at)

    def watch(self, tail: Tail, position: int) -> None:
        """Be told of whatever follows `position` in a room."""
        if tail.position > position:
            self.notice(tail)
        else:
            tail.waiting.add(self)

    def take_news(self) -> None:
        self._news_at = 0.0

    async def wait(self, timeout_s: float) -> None:
        """Return when there may be news and its turn has come, or after the timeout."""
        if self.hub.is_stopping or (self._news_at and self.hub.pacer.admits()):
            return
        loop = self.hub.pacer.loop
        waiter = self._waiter = loop.create_future()
        timer = loop.call_later(timeout_s, _finish, waiter)
        if self._news_at:
            self.hub.pacer.release(waiter, self._news_at)
        try:
            await waiter
        finally:
            timer.cancel()
            self._waiter = None

    def close(self) -> None:
        self.hub.detach(self.reader, self)


def _finish(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)

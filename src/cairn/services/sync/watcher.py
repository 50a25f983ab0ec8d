"""One device's note of what has changed since its last reply, and the place where it waits."""

import asyncio

from cairn.runtime.clock import monotonic_s
from cairn.services.sync.hub import Hub
from cairn.services.sync.tail import Tail

_NOTHING, _EPHEMERAL, _EVENTS = range(3)


class Watcher:
    """Each room that it watches is either in `changed`, or has this in its `waiting`."""

    __slots__ = (
        "_deadline",
        "_news",
        "_timer",
        "_timer_at",
        "_waiter",
        "author",
        "changed",
        "device_id",
        "hub",
        "moved",
        "reader",
    )

    def __init__(self, hub: Hub, user_id: str, device_id: str, author: str = "") -> None:
        self.hub = hub
        self.device_id, self.author = device_id, author
        self.changed: set[Tail] = set()
        self.moved: set[int] = set()
        """Shards with a room in which the user's membership has changed."""
        self._news = _NOTHING
        self._waiter: asyncio.Future[None] | None = None
        self._timer: asyncio.TimerHandle | None = None
        self._deadline = self._timer_at = 0.0
        self.reader = hub.attach(user_id, self)

    def notice(self, tail: Tail, has_events: bool = True) -> None:
        self.changed.add(tail)
        if self._news <= has_events:
            self.wake(has_events)

    def notice_move(self, shard: int) -> None:
        self.moved.add(shard)
        self.wake()

    def wake(self, has_events: bool = True) -> None:
        """Say that there may be news."""
        if (news := _EVENTS if has_events else _EPHEMERAL) > self._news:
            self._news = news
            if self._waiter is not None and not self._waiter.done():
                self.hub.pacer.release(self._waiter, has_events)

    def watch(self, tail: Tail, position: int) -> None:
        """Be told of whatever follows `position` in a room."""
        if tail.position > position:
            self.notice(tail)
        else:
            tail.waiting.add(self)

    def take_news(self) -> None:
        self._news = _NOTHING

    def wait(self, timeout_s: float) -> asyncio.Future[None]:
        """Done when there may be news and its turn has come, or after the timeout."""
        pacer, has_events = self.hub.pacer, self._news == _EVENTS
        waiter = self._waiter = pacer.loop.create_future()
        if self.hub.is_stopping or (self._news and pacer.admits(has_events)):
            waiter.set_result(None)
            return waiter
        if self._news:
            pacer.release(waiter, has_events)
        # A busy device is answered long before its timeout, so one timer serves many requests.
        self._deadline = monotonic_s() + timeout_s
        if self._timer is None or self._deadline < self._timer_at:
            self._set_timer(timeout_s)
        return waiter

    def close(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self.hub.detach(self.reader, self)

    def _set_timer(self, timeout_s: float) -> None:
        if self._timer is not None:
            self._timer.cancel()
        self._timer_at = self._deadline
        self._timer = self.hub.pacer.loop.call_later(timeout_s, self._on_timer)

    def _on_timer(self) -> None:
        self._timer = None
        if self._waiter is not None and not self._waiter.done():
            if (left_s := self._deadline - monotonic_s()) > 0:
                self._set_timer(left_s + 0.001)
            else:
                self._waiter.set_result(None)

"""The kinds of news that fronts can follow. `audience` sends them, and `feeds` is the other end."""

from collections.abc import Callable, Iterator
from functools import cache
from itertools import count
from typing import Any, Generic, TypeVar

import msgspec
from msgspec import Raw

from cairn.cluster.shard.operations import job, operation, shard_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.subscriptions.audience import Audience, Subject, lease_left_s
from cairn.net.rpc.connection import Connection

T = TypeVar("T")
U = TypeVar("U")
V = TypeVar("V")

PAGE_BYTES = 512 << 10

TOPICS: dict[str, "Topic[Any]"] = {}


class Topic(Generic[T]):
    """A stream of updates for each key, on that key's shard.

    `first` makes the update that starts a follower off. If it can suspend, it must hold the lock
    that the key's publishers hold. Publish a change in the same step that takes its position.
    """

    def __init__(self, name: str, kind: type[T], first: Callable[[Shard, str], T]) -> None:
        self.name = name
        self.first = first
        self.decode: Callable[[Raw], T] = msgspec.msgpack.Decoder(kind).decode
        TOPICS[name] = self

    def start(self, shard: Shard, key: str, front: Connection) -> None:
        """Give a new follower its first update."""
        first = self.first(shard, key)
        shard.local(Audience).greet((self.name, key), front, first, is_first=True)

    def is_followed(self, shard: Shard, key: str) -> bool:
        return (self.name, key) in shard.local(Audience).followers

    def publish(self, shard: Shard, key: str, value: T, urgent: bool = False) -> None:
        """Send once committed. If `urgent`, this operation replies only when all fronts know."""
        audience, subject = shard.local(Audience), (self.name, key)
        if followers := audience.followers.get(subject):
            audience.publish(subject, followers, value, None, urgent)


class MergedTopic(Topic[T], Generic[T, U]):
    """One whose busy keys change far more often than it is worth telling. All the changes to a
    key that are waiting are merged into one update, once for all its followers."""

    def __init__(
        self,
        name: str,
        kind: type[T],
        first: Callable[[Shard, str], T],
        merge: Callable[[Shard, list[U]], T],
    ) -> None:
        super().__init__(name, kind, first)
        self._merge = merge

    def add(self, shard: Shard, key: str, change: U, urgent: bool = False) -> None:
        """Like `publish`. The change must not be altered afterwards."""
        audience, subject = shard.local(Audience), (self.name, key)
        if followers := audience.followers.get(subject):
            audience.publish(subject, followers, change, self._merge, urgent)


Entries = Callable[[Shard, str, str], Iterator[tuple[str, V, int]]]
"""Given a key and a name: each later name in order, its value and their size. Never suspends."""


class PagedTopic(Topic[dict[str, V]]):
    """A dictionary of any size, whose updates are changed entries.

    A new follower is sent it in pages, of which the last is marked as its first update. The front
    merges those, and any changes that came between them.
    """

    def __init__(self, name: str, kind: type[dict[str, V]], entries: Entries[V]) -> None:
        super().__init__(name, kind, lambda shard, key: {})
        self._entries = entries

    def page(self, shard: Shard, key: str, after: str) -> tuple[dict[str, V], str | None]:
        """With the name to go on after, unless it is the last."""
        page, size = {}, 0
        for name, value, entry_bytes in self._entries(shard, key, after):
            page[name], size = value, size + entry_bytes
            if size > PAGE_BYTES:
                return page, name
        return page, None

    def start(self, shard: Shard, key: str, front: Connection) -> None:
        after: str | None = ""
        while after is not None:
            page, after = self.page(shard, key, after)
            shard.local(Audience).greet((self.name, key), front, page, is_first=after is None)
            if after is not None:
                # Each page leaves with its own commit, so that no message holds many.
                shard.wait(shard.run(lambda: None))


@cache
def key_on_shard(index: int, shard_count: int) -> str:
    """The key for a topic that is about a whole shard."""
    return next(key for key in map(str, count()) if shard_of(key, shard_count) == index)


@operation("cluster.follow")
def follow(shard: Shard, index: int, subjects: list[Subject]) -> None:
    if (front := shard.call.caller) is None:
        raise RuntimeError("Only a front can follow a topic")
    for topic, key in subjects:
        TOPICS[topic].start(shard, key, front)
        shard.pause()


@operation("cluster.unfollow")
def unfollow(shard: Shard, index: int, topic: str, key: str) -> None:
    if shard.call.caller is not None:
        shard.local(Audience).remove(shard.call.caller, (topic, key))


@job(5.0)
def forget_departed_fronts(shard: Shard) -> None:
    audience = shard.local(Audience)
    for front in [f for f in audience.followed if not f.is_open and lease_left_s(f) < 0]:
        for subject in list(audience.followed[front]):
            audience.remove(front, subject)
            shard.pause()
        del audience.followed[front]

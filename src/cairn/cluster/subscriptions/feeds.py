"""A front's live copy of the topics that it follows. `topics` is the other end."""

import asyncio
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

import msgspec
from msgspec import Raw

from cairn.cluster.client import CALL_PATIENCE_S, Cluster
from cairn.cluster.subscriptions.topics import (
    FRONT_LEASE_S,
    LOST,
    PUSH,
    RENEW,
    PagedTopic,
    Topic,
    Update,
    follow,
    unfollow,
)
from cairn.net.rpc.connection import NOTHING, Connection, pack
from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

T = TypeVar("T")

AMPLE_LEASE_S = 0.6 * FRONT_LEASE_S
"""With this much left, a renewal and its reply can each wait for a frame to share."""
LEASE_POLL_S = 0.05

_decode_push = msgspec.msgpack.Decoder(tuple[int, int, int, list[Update]]).decode
_decode_lost = msgspec.msgpack.Decoder(tuple[int, int]).decode


@dataclass(slots=True)
class _Source:
    """A worker that pushes to this front."""

    connection: Connection
    lease_end: float = 0.0


class Feeds:
    """All of a front's feeds, and the leases that say whether they can be trusted."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.positions = [0] * cluster.shard_count
        """For each shard, a position up to which every followed key's updates have arrived."""
        self.tasks = Tasks()
        self._feeds: dict[str, Feed[Any]] = {}
        self._epochs = [0] * cluster.shard_count
        self._source_of: list[_Source | None] = [None] * cluster.shard_count
        self._sources: dict[Connection, _Source] = {}
        cluster.dialer.handlers |= {PUSH: self._on_push, LOST: self._on_lost}

    def open(
        self,
        topic: Topic[T],
        on_update: Callable[[str, T, bool], None],
        on_lost: Callable[[str], None],
    ) -> "Feed[T]":
        """Open a topic's one feed. `on_update` takes the key, the value and whether it is first.

        One commit's updates arrive together, and then `positions` moves. After `on_lost` a key is
        no longer followed, and updates may have been missed.
        """
        if topic.name in self._feeds:
            raise RuntimeError(f"Topic {topic.name} already has a feed")
        feed = self._feeds[topic.name] = Feed(self, topic, on_update, on_lost)
        return feed

    def is_leased(self, shard: int) -> bool:
        """Whether every acknowledged urgent update from this shard is known to have arrived."""
        source = self._source_of[shard]
        return source is not None and source.lease_end > elapsed_s()

    def connection_to(self, shard: int) -> Connection | None:
        source = self._source_of[shard]
        return source.connection if source else None

    def _on_push(self, connection: Connection, number: int, body: Raw) -> None:
        shard, epoch, position, updates = _decode_push(body)
        if epoch >= self._epochs[shard]:
            source = self._sources.get(connection) or self._add_source(connection)
            if epoch > self._epochs[shard] or source is not self._source_of[shard]:
                self._lose(shard)
                self._epochs[shard], self._source_of[shard] = epoch, source
            try:
                for topic, key, is_first, value in updates:
                    self._feeds[topic].receive(shard, key, is_first, value)
            except Exception:
                self._lose(shard)
                raise
            self.positions[shard] = position
        if number:
            connection.reply(number, NOTHING)

    def _on_lost(self, connection: Connection, number: int, body: Raw) -> None:
        shard, epoch = _decode_lost(body)
        if epoch >= self._epochs[shard]:
            self._lose(shard)
        connection.reply(number, NOTHING)

    def _lose(self, shard: int) -> None:
        self._source_of[shard] = None
        for feed in self._feeds.values():
            feed.lose(shard)

    def _add_source(self, connection: Connection) -> _Source:
        source = self._sources[connection] = _Source(connection)
        connection.on_close.append(self._remove_source)
        self.tasks.spawn(self._keep_lease(source))
        return source

    def _remove_source(self, connection: Connection) -> None:
        source = self._sources.pop(connection)
        for shard, serving in enumerate(self._source_of):
            if serving is source:
                self._lose(shard)

    async def _keep_lease(self, source: _Source) -> None:
        while True:
            asked = elapsed_s()
            can_wait = source.lease_end - asked > AMPLE_LEASE_S
            seconds = msgspec.msgpack.decode(await source.connection.call(RENEW, NOTHING, can_wait))
            source.lease_end = asked + seconds
            await asyncio.sleep(max(LEASE_POLL_S, asked + seconds / 3 - elapsed_s()))


class Feed(Generic[T]):
    def __init__(
        self,
        feeds: Feeds,
        topic: Topic[T],
        on_update: Callable[[str, T, bool], None],
        on_lost: Callable[[str], None],
    ) -> None:
        self._feeds = feeds
        self._topic = topic
        self._on_update = on_update
        self._on_lost = on_lost
        self._shard_of: dict[str, int] = {}
        self._starting: dict[str, asyncio.Task[None]] = {}
        self._pages: dict[str, Any] = {}
        """What has come so far for the keys of a `PagedTopic` that are starting."""

    def is_current(self, key: str) -> bool:
        """Whether the key is followed under a valid lease, so that the front may answer."""
        shard = self._shard_of.get(key)
        return shard is not None and self._feeds.is_leased(shard)

    async def follow(self, keys: Iterable[str]) -> None:
        """Return at a moment when all of these keys are current. Free if they already are."""
        keys = list(keys)
        deadline = elapsed_s() + CALL_PATIENCE_S
        rest_s = 0.001
        while not all(map(self.is_current, keys)):
            if elapsed_s() > deadline:
                raise Unavailable(f"No owner is serving {self._topic.name}")
            if starting := self._start([key for key in keys if key not in self._shard_of]):
                for task in (await asyncio.wait(starting))[0]:
                    task.result()
            else:
                await asyncio.sleep(rest_s)
                rest_s = min(rest_s * 2, LEASE_POLL_S)

    def drop(self, key: str) -> None:
        shard = self._shard_of.pop(key, None)
        # A follow under way may yet start the key again, and must not then be undone unseen.
        if shard is not None and key not in self._starting:
            self._unfollow(shard, key)

    def receive(self, shard: int, key: str, is_first: bool, value: Raw) -> None:
        if is_first:
            self._shard_of[key] = shard
            update = self._topic.decode(value)
            if self._pages and (pages := self._pages.pop(key, None)):
                update = pages | update
            self._on_update(key, update, True)
            return
        if key in self._starting and isinstance(self._topic, PagedTopic):
            self._pages.setdefault(key, {}).update(self._topic.decode(value))
        if key in self._shard_of:
            self._on_update(key, self._topic.decode(value), False)

    def lose(self, shard: int) -> None:
        for key in [key for key, home in self._shard_of.items() if home == shard]:
            if self._shard_of.pop(key, None) is not None:
                self._on_lost(key)

    def _start(self, keys: list[str]) -> set[asyncio.Task[None]]:
        by_shard = self._feeds.cluster.by_shard(set(keys) - self._starting.keys())
        for shard, batch in by_shard.items():
            task = self._feeds.tasks.spawn(self._ask(shard, batch))
            self._starting |= dict.fromkeys(batch, task)
        return {self._starting[key] for key in keys}

    async def _ask(self, shard: int, keys: list[str]) -> None:
        try:
            await self._feeds.cluster.call(follow, shard, self._topic.name, keys)
        finally:
            for key in keys:
                del self._starting[key]
                self._pages.pop(key, None)
                if key not in self._shard_of:
                    self._unfollow(shard, key)

    def _unfollow(self, shard: int, key: str) -> None:
        if connection := self._feeds.connection_to(shard):
            arguments = pack((shard, self._topic.name, key))
            connection.notify(unfollow.name, pack((shard, b"", arguments)))

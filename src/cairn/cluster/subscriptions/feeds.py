"""A front's live copy of the topics that it follows. `topics` is the other end."""

import asyncio
from collections.abc import Callable, Container, Iterable
from functools import partial
from typing import Any, Generic, TypeVar

import msgspec
from msgspec import Raw

from cairn.cluster.client import CALL_PATIENCE_S, Cluster
from cairn.cluster.subscriptions.audience import LOST, PUSH, Subject, Update
from cairn.cluster.subscriptions.hints import HintSender
from cairn.cluster.subscriptions.serving import FLUSH, FRONT_LEASE_S, GIVE_BACK, RENEW
from cairn.cluster.subscriptions.topics import PagedTopic, Topic, follow, unfollow
from cairn.net.rpc.connection import NOTHING, Connection, pack
from cairn.runtime.batcher import LONGEST_BEAT_S
from cairn.runtime.clock import elapsed_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

T = TypeVar("T")

REFUSED_REST_S = 0.05
"""Before a worker that had no lease to give is asked again."""
KEEP_ALIVE_S = 2 * FRONT_LEASE_S
"""An unused link is tried this often, or its failure would look like a lack of news."""

_decode_push = msgspec.msgpack.Decoder(tuple[int, int, list[Update]]).decode
_decode_lost = msgspec.msgpack.Decoder(tuple[int, int]).decode


class _Source:
    """A worker that pushes to this front. Its lease is renewed only while it is being used."""

    __slots__ = ("connection", "lease_end", "renew_after", "renewal")

    def __init__(self, connection: Connection) -> None:
        self.connection = connection
        self.lease_end = self.renew_after = 0.0
        self.renewal: asyncio.Future[Raw] | None = None

    def renew(self, now: float) -> None:
        if self.renewal is None:
            # With enough left, the call and its reply can each wait for a frame to share.
            self.renewal = self.ask(RENEW, can_wait=self.lease_end - now > 3 * LONGEST_BEAT_S)

    def ask(self, name: str, can_wait: bool = False) -> asyncio.Future[Raw]:
        asked, answer = elapsed_s(), self.connection.call(name, NOTHING, can_wait)
        answer.add_done_callback(partial(self._on_answer, asked))
        return answer

    def _on_answer(self, asked: float, answer: asyncio.Future[Raw]) -> None:
        if answer is self.renewal:
            self.renewal = None
        if not answer.cancelled() and answer.exception() is None:
            seconds, self.connection.far_beat_s = msgspec.msgpack.decode(answer.result())
            self.lease_end = max(self.lease_end, asked + seconds)
            self.renew_after = max(self.renew_after, asked + max(seconds / 2, REFUSED_REST_S))


class Feeds:
    """All of a front's feeds, and the leases that say whether they can be trusted."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.tasks = Tasks()
        self.hints = HintSender(cluster, self.tasks)
        self._unasked: dict[int, tuple[list[Subject], asyncio.Task[None]]] = {}
        self._feeds: dict[str, Feed[Any]] = {}
        self._epochs = [0] * cluster.shard_count
        self._source_of: list[_Source | None] = [None] * cluster.shard_count
        self._sources: dict[Connection, _Source] = {}
        self._keeping_alive: asyncio.Task[None] | None = None
        self._has_left = False
        cluster.dialer.handlers |= {PUSH: self._on_push, LOST: self._on_lost}

    def open(
        self,
        topic: Topic[T],
        on_update: Callable[[str, T, bool], None],
        on_lost: Callable[[str], None],
    ) -> "Feed[T]":
        """Open a topic's one feed. `on_update` takes the key, the value and whether it is first.

        A shard's updates arrive together for one or more commits. After `on_lost` a key is no
        longer followed, and updates may have been missed.
        """
        if topic.name in self._feeds:
            raise RuntimeError(f"Topic {topic.name} already has a feed")
        feed = self._feeds[topic.name] = Feed(self, topic, on_update, on_lost)
        return feed

    def is_leased(self, shard: int) -> bool:
        """Whether every acknowledged urgent update from this shard is known to have arrived."""
        if (source := self._source_of[shard]) is None or self._has_left:
            return False
        if (now := elapsed_s()) > source.renew_after:
            source.renew(now)
        return now < source.lease_end

    async def wait_for_leases(self, shards: Iterable[int]) -> None:
        """Return when a renewal has been answered, or after a moment."""
        sources = filter(None, {self._source_of[shard] for shard in shards})
        if renewals := [source.renewal for source in sources if source.renewal is not None]:
            await asyncio.wait(renewals, timeout=REFUSED_REST_S)
        else:
            await asyncio.sleep(REFUSED_REST_S)

    async def flush(self, shards: Iterable[int], patience_s: float = FRONT_LEASE_S) -> bool:
        """Return once each shard has pushed all that it had acknowledged, or lost its lease.

        False if one has not answered.
        """
        sources = filter(None, {self._source_of[shard] for shard in shards})
        if answers := [source.ask(FLUSH) for source in sources]:
            await asyncio.wait(answers, timeout=patience_s)
        return all(each.done() and not (each.cancelled() or each.exception()) for each in answers)

    async def give_back_leases(self, patience_s: float) -> None:
        """For good. Otherwise urgent updates and handovers would wait for them to run out."""
        self._has_left = True
        if answers := [connection.call(GIVE_BACK, NOTHING) for connection in self._sources]:
            await asyncio.wait(
                [asyncio.gather(*answers, return_exceptions=True)], timeout=patience_s
            )

    def start_following(self, shard: int, subjects: list[Subject]) -> asyncio.Task[None]:
        """All that is asked for in one turn of the loop shares a call."""
        if shard not in self._unasked:
            self._unasked[shard] = [], self.tasks.spawn(self._ask(shard))
        self._unasked[shard][0].extend(subjects)
        return self._unasked[shard][1]

    async def _ask(self, shard: int) -> None:
        subjects = self._unasked.pop(shard)[0]
        try:
            await self.cluster.call(follow, shard, subjects)
        finally:
            for topic, key in subjects:
                self._feeds[topic].end_starting(shard, key)

    def connection_to(self, shard: int) -> Connection | None:
        source = self._source_of[shard]
        return source.connection if source else None

    def _on_push(self, connection: Connection, number: int, body: Raw) -> None:
        shard, epoch, updates = _decode_push(body)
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
        if self._keeping_alive is None or self._keeping_alive.done():
            self._keeping_alive = self.tasks.spawn(self._keep_alive())
        source.renew(elapsed_s())
        return source

    def _remove_source(self, connection: Connection) -> None:
        source = self._sources.pop(connection)
        for shard, serving in enumerate(self._source_of):
            if serving is source:
                self._lose(shard)
                self._epochs[shard] = 0  # The data may come back from an older copy.

    async def _keep_alive(self) -> None:
        """Links that are nearly due go with those that are, so that they come to share a timer."""
        while self._sources:
            now = elapsed_s()
            for source in list(self._sources.values()):
                if source.renew_after + KEEP_ALIVE_S / 2 <= now:
                    source.renew(now)
            unasked = [each.renew_after for each in self._sources.values() if not each.renewal]
            await asyncio.sleep(min(unasked, default=now + FRONT_LEASE_S / 2) + KEEP_ALIVE_S - now)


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

    async def follow(self, keys: Iterable[str], wanted: Container[str] | None = None) -> None:
        """Return at a moment when all of these keys are current. Free if they already are.

        A key that leaves `wanted` meanwhile is not waited for, as it would be dropped each time.
        """
        keys = list(keys)
        deadline = elapsed_s() + CALL_PATIENCE_S
        # A list, so that every lease that is needed is asked for at once.
        while not all([self.is_current(key) for key in keys]):  # noqa: C419
            if elapsed_s() > deadline:
                raise Unavailable(f"No owner is serving {self._topic.name}")
            if starting := self._start([key for key in keys if key not in self._shard_of]):
                for task in (await asyncio.wait(starting))[0]:
                    task.result()
            else:
                await self._feeds.wait_for_leases(map(self._shard_of.__getitem__, keys))
            if wanted is not None:
                keys = [key for key in keys if key in wanted]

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
            task = self._feeds.start_following(shard, [(self._topic.name, key) for key in batch])
            self._starting |= dict.fromkeys(batch, task)
        return {self._starting[key] for key in keys}

    def end_starting(self, shard: int, key: str) -> None:
        del self._starting[key]
        self._pages.pop(key, None)
        if key not in self._shard_of:
            self._unfollow(shard, key)

    def _unfollow(self, shard: int, key: str) -> None:
        if connection := self._feeds.connection_to(shard):
            arguments = pack((shard, self._topic.name, key))
            connection.notify(unfollow.name, pack((shard, b"", arguments)))

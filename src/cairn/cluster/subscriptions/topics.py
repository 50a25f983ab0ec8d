"""Pushing a shard's changes to the fronts that follow them. `feeds` is the other end.

A front may answer from what it was pushed only while it holds a lease from that worker. So an
urgent update has reached every front that could answer once each has acknowledged it or seen its
lease run out. A renewal travels behind earlier pushes, so it cannot revive a stale view.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable, Iterator
from functools import cache
from itertools import chain, count
from typing import Any, Generic, TypeVar
from weakref import WeakKeyDictionary

import msgspec
from msgspec import Raw

from cairn.cluster.shard.operations import job, operation, shard_of
from cairn.cluster.shard.shard import Batch, Shard
from cairn.net.rpc.connection import Connection, pack
from cairn.runtime.clock import elapsed_s

T = TypeVar("T")
V = TypeVar("V")

PUSH, LOST, RENEW = "push", "lost", "renew"
FRONT_LEASE_S = 1.5
PAGE_BYTES = 512 << 10

Update = tuple[str, str, bool, Raw]
"""Topic, key, whether it is the first, and the value."""

_ARRAY_32 = b"\xdd"
_encode = msgspec.msgpack.Encoder().encode

TOPICS: dict[str, "Topic[Any]"] = {}
_lease_ends: WeakKeyDictionary[Connection, float] = WeakKeyDictionary()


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
        self._push(shard, key, front, self.first(shard, key), is_first=True)

    def _push(self, shard: Shard, key: str, front: Connection, value: T, is_first: bool) -> None:
        audience = shard.local(Audience)
        audience.add(front, (self.name, key))
        audience.queue(frozenset([front]), _encode((self.name, key, is_first, value)), urgent=False)

    def is_followed(self, shard: Shard, key: str) -> bool:
        return (self.name, key) in shard.local(Audience).followers

    def publish(self, shard: Shard, key: str, value: T, urgent: bool = False) -> None:
        """Send once committed. If `urgent`, this operation replies only when all fronts know."""
        audience = shard.local(Audience)
        if followers := audience.followers.get((self.name, key)):
            audience.queue(followers, _encode((self.name, key, False, value)), urgent)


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
            self._push(shard, key, front, page, is_first=after is None)
            if after is not None:
                # Each page leaves with its own commit, so that no message holds many.
                shard.wait(shard.run(lambda: None))


Fronts = frozenset[Connection]


class _Round:
    """The updates of one commit. Each front gets its share, in order, as one message."""

    def __init__(self, batch: Batch) -> None:
        self.batch = batch
        self.runs: list[tuple[Fronts, list[bytes]]] = []
        """Encoded updates in a row for the same fronts, so that they are shared out only once."""
        self.urgent: dict[Connection, asyncio.Future[None]] = {}


class Audience:
    def __init__(self, shard: Shard) -> None:
        self.followers: dict[tuple[str, str], Fronts] = {}
        self.followed: dict[Connection, set[tuple[str, str]]] = {}
        self._shard = shard
        self._round: _Round | None = None

    def add(self, front: Connection, subject: tuple[str, str]) -> None:
        self.followers[subject] = self.followers.get(subject, frozenset()) | {front}
        self.followed.setdefault(front, set()).add(subject)

    def remove(self, front: Connection, subject: tuple[str, str]) -> None:
        if subject in self.followed.get(front, ()):
            self.followed[front].remove(subject)
            if rest := self.followers.pop(subject) - {front}:
                self.followers[subject] = rest

    def queue(self, fronts: Fronts, update: bytes, urgent: bool) -> None:
        shard, current = self._shard, self._round
        if current is None or current.batch is not shard.batch:
            current = self._round = fresh = _Round(shard.batch)
            shard.after_commit(lambda: self._send(fresh))
        if current.runs and current.runs[-1][0] is fronts:
            current.runs[-1][1].append(update)
        else:
            current.runs.append((fronts, [update]))
        if urgent:
            for front in fronts:
                if front not in current.urgent:
                    current.urgent[front] = asyncio.get_running_loop().create_future()
                    shard.add_effect(current.urgent[front])
                shard.call.effects.append(current.urgent[front])

    def dismiss(self) -> asyncio.Future[list[None]]:
        """Done once no front can still answer from what this closed shard told it."""
        body = pack((self._shard.index, self._shard.epoch))
        return asyncio.gather(*[_make_known(front, LOST, body) for front in self.followed])

    def _send(self, sent: _Round) -> None:
        """Fronts with equal shares get the same bytes."""
        shares: defaultdict[Connection, list[int]] = defaultdict(list)
        for number, (fronts, _) in enumerate(sent.runs):
            for front in fronts:
                shares[front].append(number)
        # Without the empty array at its end, in whose place the updates go.
        opening = _encode((self._shard.index, self._shard.epoch, sent.batch.position, ()))[:-1]
        bodies: dict[tuple[int, ...], Raw] = {}
        for front, numbers in shares.items():
            if (body := bodies.get(share := tuple(numbers))) is None:
                updates = [*chain.from_iterable([sent.runs[number][1] for number in share])]
                pieces = opening, _ARRAY_32, len(updates).to_bytes(4), *updates
                body = bodies[share] = Raw(b"".join(pieces))
            if front in sent.urgent:
                _make_known(front, PUSH, body, sent.urgent[front])
            else:
                front.notify(PUSH, body)


@cache
def key_on_shard(index: int, shard_count: int) -> str:
    """The key for a topic that is about a whole shard."""
    return next(key for key in map(str, count()) if shard_of(key, shard_count) == index)


def grant_lease(front: Connection, seconds: float) -> None:
    _lease_ends[front] = max(_lease_ends.get(front, 0.0), elapsed_s() + seconds)


def _lease_left_s(front: Connection) -> float:
    return _lease_ends.get(front, 0.0) - elapsed_s()


def _make_known(
    front: Connection, name: str, body: Raw, effect: asyncio.Future[None] | None = None
) -> asyncio.Future[None]:
    loop = asyncio.get_running_loop()
    known = effect or loop.create_future()

    def settle() -> None:
        expiry.cancel()
        if not known.done():
            known.set_result(None)

    def on_answer(answer: asyncio.Future[Raw]) -> None:
        if answer.exception() is None:
            settle()

    expiry = loop.call_later(max(0.0, _lease_left_s(front)), settle)
    front.call(name, body).add_done_callback(on_answer)
    return known


@operation
def follow(shard: Shard, index: int, topic: str, keys: list[str]) -> None:
    if (front := shard.call.caller) is None:
        raise RuntimeError("Only a front can follow a topic")
    for key in keys:
        TOPICS[topic].start(shard, key, front)
        shard.pause()


@operation
def unfollow(shard: Shard, index: int, topic: str, key: str) -> None:
    if shard.call.caller is not None:
        shard.local(Audience).remove(shard.call.caller, (topic, key))


@job(5.0)
def forget_departed_fronts(shard: Shard) -> None:
    audience = shard.local(Audience)
    for front in [f for f in audience.followed if not f.is_open and _lease_left_s(f) < 0]:
        for subject in list(audience.followed[front]):
            audience.remove(front, subject)
            shard.pause()
        del audience.followed[front]

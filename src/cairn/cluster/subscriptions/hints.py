"""News for a shard that may be lost, such as typing and presence. Nothing waits for it or answers.

A process sends all that it has for a worker as one message, on its beat. The worker gathers what
comes from all of them, and runs one operation for each shard.
"""

import asyncio
from collections import defaultdict
from collections.abc import Callable
from typing import Any, Generic, TypeVar
from weakref import WeakKeyDictionary

import msgspec
from msgspec import Raw

from cairn.cluster.client import Cluster
from cairn.cluster.shard.operations import operation, shard_of
from cairn.cluster.shard.shard import Host, Shard
from cairn.net.rpc.connection import pack
from cairn.runtime.batcher import gatherer
from cairn.runtime.load import load
from cairn.runtime.memory import MIB, MemoryClass, Reservation
from cairn.runtime.tasks import Tasks

T = TypeVar("T")

HINTS = "hints"
LONGEST_GATHERING_S = 0.05
WAITING = MemoryClass("hints", 16 * MIB, owner_bytes=2 * MIB)
"""By shard. What does not fit is dropped."""

Parcel = tuple[int, str, Raw]
"""A shard, a kind of hint, and a list of them."""

_CALL_BYTES = 4096
_KINDS: dict[str, "Hint[Any]"] = {}


class Hint(Generic[T]):
    """`apply` runs as an operation, on hints in the order in which each process sent them."""

    def __init__(self, name: str, kind: Any, apply: Callable[[Shard, list[T]], None]) -> None:
        self.name = name
        self.apply = apply
        self.decode: Callable[[Raw], list[T]] = msgspec.msgpack.Decoder(list[kind]).decode
        _KINDS[name] = self

    def post(self, shard: Shard, keyed: list[tuple[str, T]]) -> None:
        """From an operation, once what it has written is committed."""
        sender = SENDERS[shard.host]

        def send() -> None:
            for key, item in keyed:
                sender.send(self, key, item)

        shard.after_commit(send)


class HintSender:
    def __init__(self, cluster: Cluster, tasks: Tasks) -> None:
        self._cluster = cluster
        self._tasks = tasks
        self._unsent: dict[tuple[int, str], list[Any]] = defaultdict(list)

    def send(self, kind: Hint[T], key: str, item: T) -> None:
        if not self._unsent:
            gatherer(asyncio.get_running_loop()).schedule(self._flush)
        self._unsent[shard_of(key, self._cluster.shard_count), kind.name].append(item)

    def _flush(self) -> None:
        cluster, by_owner = self._cluster, defaultdict[str, list[Parcel]](list)
        unsent, self._unsent = self._unsent, defaultdict(list)
        for (index, name), items in unsent.items():
            owner = cluster.view.plan[index].owner if cluster.view.plan else ""
            by_owner[owner].append((index, name, pack(items)))
        for owner, parcels in by_owner.items():
            connection = cluster.dialer.connections.get(cluster.address_of(owner))
            if connection is not None and connection.is_open:
                connection.notify(HINTS, pack(parcels))
                continue
            for index, name, packed in parcels:
                if held := WAITING.try_reserve(index, len(packed) + _CALL_BYTES):
                    self._tasks.spawn(self._call(held, index, name, bytes(packed)))

    async def _call(self, held: Reservation, index: int, name: str, items: bytes) -> None:
        """This makes the connection, and waits out a failover."""
        with held:
            await self._cluster.call(take_hints, index, name, items)


SENDERS: WeakKeyDictionary[Host, HintSender] = WeakKeyDictionary()


class HintInbox:
    def __init__(self, shard: Shard) -> None:
        self._shard = shard
        self._waiting: list[tuple[str, Raw]] = []
        self._held: Reservation | None = None

    def add(self, name: str, items: Raw) -> None:
        if self._held is None:
            if (held := WAITING.try_reserve(self._shard.index, 0)) is None:
                return
            self._held = held
            self._shard.tasks.spawn(self._drain()).add_done_callback(lambda _: held.release())
        if self._held.resize(self._held.size + len(items)):
            self._waiting.append((name, items.copy()))

    async def _drain(self) -> None:
        try:
            while self._waiting:
                await asyncio.sleep(load.hold_s(LONGEST_GATHERING_S))
                await self._shard.run(self._apply)
        finally:
            self._held = None

    def _apply(self) -> None:
        waiting, self._waiting, by_kind = self._waiting, [], defaultdict[str, list[Any]](list)
        if self._held is not None:
            self._held.resize(0)
        for name, items in waiting:
            by_kind[name] += _KINDS[name].decode(items)
        for name, hints in by_kind.items():
            _KINDS[name].apply(self._shard, hints)


@operation("cluster.take_hints")
def take_hints(shard: Shard, index: int, name: str, items: bytes) -> None:
    shard.local(HintInbox).add(name, Raw(items))

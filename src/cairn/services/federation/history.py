"""Serving history to other servers: in turns, in pages, and with our events signed."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Hashable, Iterable
from functools import partial
from itertools import accumulate, pairwise
from typing import NamedTuple, TypeVar
from weakref import WeakValueDictionary

import msgspec
import orjson

from cairn.cluster.front import Front
from cairn.cluster.shard.shard import now_ms
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, not_found
from cairn.protocol.events import Event, load_event
from cairn.protocol.signing import SigningKey
from cairn.protocol.versions import ROOM_VERSIONS, RoomVersion
from cairn.rooms.answers import compacted_answer
from cairn.rooms.model import StateVersion, Unknown
from cairn.rooms.remote import reading
from cairn.rooms.remote.reading import PAGE_EVENTS, Body, Reading
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.shared_work import SharedWork
from cairn.services.federation.read_line import ReadLine

T = TypeVar("T")

READS_PER_ORIGIN = 3
HEAD_START_S = 1.0
LAST_SHARDS = MemoryClass("shards last asked about", 3 * MIB)
PAGES = MemoryClass("pages of state", 16 * MIB)
SIGNED = MemoryClass("signed state events", 6 * MIB)
SLICE_EVENTS = 100
MAX_STARTS = 100

Runs = AsyncIterator[bytes]
"""Each is some elements of a JSON array, joined by commas."""


_Key = tuple[str, RoomVersion | None, Hashable]


class _Page(NamedTuple):
    run: bytes
    onward: int
    """The number to go on after, or else how many of a list's events the run holds."""
    chain: bytes = b""
    """The steps between the auth chain's numbers, at about a byte each."""


class History:
    """Nothing is shed: a few errors make a stock server ignore us for ten minutes.

    An origin has only a few places in a shard's queue, and a long answer queues again for each
    page, so the wait for a turn depends on how many servers ask and not on how much they want.
    """

    def __init__(self, front: Front) -> None:
        self._front = front
        self._call = front.cluster.call
        self._signer = front.service(Signer)
        self._own_mark = f':{front.server_name}"'.encode()
        self._origins: WeakValueDictionary[str, asyncio.Semaphore] = WeakValueDictionary()
        self._shards = [ReadLine() for _ in range(front.cluster.shard_count)]
        """Live events reach a shard without queueing here, so they outrank history."""
        self._last_shard: Cache[str, int] = Cache(LAST_SHARDS, lambda name, _: 50 + len(name))
        self._page_reads = SharedWork[_Page]()
        self._pages: Cache[_Key, _Page] = Cache(PAGES)
        self._signed: Cache[tuple[SigningKey, str, bytes], bytes] = Cache(SIGNED)

    async def event(self, origin: str, event_id: str) -> JsonObject:
        """The request names no room, so "not found" takes the word of every shard."""

        def ask(index: int) -> asyncio.Task[tuple[Reading, bool]]:
            return asyncio.create_task(self._call(reading.read_event, index, origin, event_id))

        async with self._places_of(origin):
            # A server that fetches single events has usually just asked about their room.
            likely = self._last_shard.get(origin)
            asked: list[asyncio.Task[tuple[Reading, bool]]] = []
            try:
                if likely is not None:
                    # Its wait in the queue is no reason to ask every other shard.
                    async with self._shards[likely]:
                        asked.append(ask(likely))
                        await asyncio.wait(asked, timeout=HEAD_START_S)
                if not (asked and asked[0].done() and asked[0].result()[0].version):
                    asked += [ask(index) for index in range(len(self._shards)) if index != likely]
                return await self._first_to_know(asked, event_id)
            finally:
                for question in asked:
                    if not question.cancel():
                        question.exception()

    async def backfill(self, origin: str, room_id: str, start: list[str], limit: int) -> JsonObject:
        found = await self._in_turn(
            origin,
            room_id,
            lambda: self._call(reading.read_backfill, room_id, origin, start[:MAX_STARTS], limit),
        )
        if not found.events:
            # Even an empty 200 would stop the asker from trying another server.
            raise self._absent(found)
        return self._envelope() | await self._listed("pdus", found)

    async def missing_events(
        self,
        origin: str,
        room_id: str,
        earliest: list[str],
        latest: list[str],
        limit: int,
        min_depth: int,
    ) -> JsonObject:
        found = await self._in_turn(
            origin,
            room_id,
            lambda: self._call(
                reading.read_missing,
                room_id,
                origin,
                earliest,
                latest[:MAX_STARTS],
                limit,
                min_depth,
            ),
        )
        return await self._listed("events", found)

    async def nearest(self, origin: str, room_id: str, ts: int, backwards: bool) -> JsonObject:
        found = await self._in_turn(
            origin, room_id, lambda: self._call(reading.read_date, room_id, origin, ts, backwards)
        )
        if found.notice:
            # The one harmless error after which a stock server asks another.
            raise MatrixError(404, "M_UNRECOGNIZED", "That time is compacted", self._notice(found))
        if not found.events:
            raise self._absent(found)
        event = found.events[0]
        return {"event_id": event.event_id, "origin_server_ts": event.origin_server_ts}

    async def event_auth(self, origin: str, room_id: str, event_id: str) -> AsyncIterator[bytes]:
        found = await self._in_turn(
            origin, room_id, lambda: self._call(reading.read_auth_chain, room_id, origin, event_id)
        )
        if found.numbers is None:
            raise self._absent(found)
        chain = self.events(origin, room_id, ROOM_VERSIONS[found.version], found.numbers)
        return stream_object({}, {"auth_chain": [chain]})

    async def state(
        self, origin: str, room_id: str, event_id: str, *, ids_only: bool
    ) -> AsyncIterator[bytes]:
        found = await self._in_turn(
            origin,
            room_id,
            lambda: self._call(reading.read_state_version, room_id, origin, event_id),
        )
        if found.state is None:
            raise self._absent(found)
        version = None if ids_only else ROOM_VERSIONS[found.version]
        names = ("pdu_ids", "auth_chain_ids") if ids_only else ("pdus", "auth_chain")
        parts = self.state_and_chain(origin, room_id, version, found.state)
        lists = {name: [part] for name, part in zip(names, parts, strict=True)}
        return stream_object(self._notice(found), lists)

    def state_and_chain(
        self, origin: str, room_id: str, version: RoomVersion | None, state: StateVersion
    ) -> tuple[Runs, Runs]:
        """Events, or with no `version` their IDs. Reading the state finds the chain, so it must
        be read to its end first.
        """
        chains: list[bytes] = []

        async def read(after: int) -> _Page:
            page = await self._call(
                reading.read_state_page, room_id, state, after, version is not None
            )
            steps = msgspec.msgpack.encode([b - a for a, b in pairwise([0, *page.chain])])
            return _Page(await self._join_bodies(page.bodies, version), page.last, steps)

        async def own() -> Runs:
            after = 0
            while True:
                key = (room_id, version, (state, after, "of a state"))
                run, after, chain = await self._shared(origin, key, partial(read, after))
                chains.append(chain)
                yield run
                if not after:
                    return

        async def cited() -> Runs:
            for chain in chains:
                numbers = list(accumulate(msgspec.msgpack.decode(chain)))
                async for run in self.events(origin, room_id, version, numbers):
                    yield run

        return own(), cited()

    async def events(
        self, origin: str, room_id: str, version: RoomVersion | None, numbers: list[int]
    ) -> Runs:
        """State events by rising number, or with no `version` their IDs."""

        async def read(part: list[int]) -> _Page:
            bodies = await self._call(reading.read_bodies, room_id, part, version is not None)
            return _Page(await self._join_bodies(bodies, version), len(bodies))

        done = 0
        while part := numbers[done : done + PAGE_EVENTS]:
            page = await self._shared(origin, (room_id, version, tuple(part)), partial(read, part))
            done += page.onward
            yield page.run

    async def signed(self, events: Iterable[Event], version: RoomVersion) -> list[orjson.Fragment]:
        fragments = []
        for count, event in enumerate(events, 1):
            fragments.append(orjson.Fragment(self._signer.pdu(event, version)))
            if count % SLICE_EVENTS == 0:
                await asyncio.sleep(0)
        return fragments

    async def _first_to_know(
        self, asked: list[asyncio.Task[tuple[Reading, bool]]], event_id: str
    ) -> JsonObject:
        may_have_expired = False
        for question in asyncio.as_completed(asked):
            found, has_dropped_anchors = await question
            if found.events:
                return self._envelope() | await self._listed("pdus", found)
            if found.notice:
                raise self._absent(found)
            may_have_expired |= has_dropped_anchors
        raise self._absent(
            Reading(notice=compacted_answer(None, event_id, Unknown(may_have_expired)))
        )

    async def _shared(self, origin: str, key: _Key, read: Callable[[], Awaitable[_Page]]) -> _Page:
        """Askers share each page's work. Only IDs are kept, as a redaction can change a body."""

        async def in_line() -> _Page:
            async with self._shards[index]:
                return await read()

        index = self._last_shard[origin] = self._front.cluster.shard_of(key[0])
        if (page := self._pages.get(key)) is None:
            async with self._places_of(origin):
                page = await self._page_reads.run(key, in_line)
            if key[1] is None:
                self._pages[key] = page
        return page

    async def _join_bodies(self, bodies: list[Body], version: RoomVersion | None) -> bytes:
        if version is None:
            return orjson.dumps([event_id for event_id, _ in bodies])[1:-1]
        parts, signed = [], 0
        for event_id, json in bodies:
            if self._own_mark in json:
                json = self._signed_state(event_id, json, version)
                if (signed := signed + 1) % SLICE_EVENTS == 0:
                    await asyncio.sleep(0)
            parts.append(json)
        return b",".join(parts)

    def _signed_state(self, event_id: str, json: bytes, version: RoomVersion) -> bytes:
        """Every server that joins is sent the same events, and signing is most of their cost."""
        key = (self._signer.key, version.identifier, json)
        if (signed := self._signed.get(key)) is None:
            signed = self._signer.pdu(load_event(json, event_id, version), version)
            self._signed.put(key, signed, 130 + len(json) + len(signed))
        return signed

    async def _listed(self, name: str, found: Reading) -> JsonObject:
        return {name: await self.signed(found.events, ROOM_VERSIONS[found.version])} | self._notice(
            found
        )

    async def _in_turn(self, origin: str, room_id: str, read: Callable[[], Awaitable[T]]) -> T:
        index = self._last_shard[origin] = self._front.cluster.shard_of(room_id)
        async with self._places_of(origin), self._shards[index]:
            return await read()

    def _places_of(self, origin: str) -> asyncio.Semaphore:
        places = self._origins.get(origin)
        if places is None:
            places = self._origins[origin] = asyncio.Semaphore(READS_PER_ORIGIN)
        return places

    def _notice(self, found: Reading) -> JsonObject:
        return self._signer.compacted(found.notice) if found.notice else {}

    def _absent(self, found: Reading) -> MatrixError:
        return not_found("This server does not hold that history", self._notice(found))

    def _envelope(self) -> JsonObject:
        return {"origin": self._front.server_name, "origin_server_ts": now_ms()}


async def stream_object(
    fields: JsonObject, arrays: dict[str, list[AsyncIterator[bytes]]]
) -> AsyncIterator[bytes]:
    """A JSON object, with arrays made from runs of elements as they come.

    If a run fails, the object is never closed, so nobody can mistake a part for the whole.
    """
    pending = orjson.dumps(fields)[:-1] + (b"," if fields else b"")
    for place, (name, sources) in enumerate(arrays.items()):
        pending += b'%b"%b":[' % (b"," if place else b"", name.encode())
        separator = b""
        for source in sources:
            async for run in source:
                if run:
                    yield pending + separator + run
                    pending, separator = b"", b","
        pending += b"]"
    yield pending + b"}"

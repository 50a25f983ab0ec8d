"""The tails of all the rooms that a front follows: filling them, mending them and trimming them."""

import asyncio
from collections import deque
from collections.abc import Callable

from msgspec.structs import replace

from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError
from cairn.rooms.sync.missed_updates import Span, read_past
from cairn.rooms.views.updates import ROOM, Chunk
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass
from cairn.services.sync.archive import SHEET_OVERHEAD_BYTES, Archive, Sheet
from cairn.services.sync.tail import UNKNOWN, Tail

GENERATION_S = 1.0
MAX_GENERATIONS = 30
RETIRED_IN_A_STEP = 8
ARCHIVED_S = 600.0
CHUNKS = MemoryClass("room chunks", 96 * MIB)
SHEETS = MemoryClass("archived room chunks", 160 * MIB)
"""The oldest of both go first. That only sends readers to the shard."""


class Tails:
    def __init__(self, front: Front, on_mended: Callable[[], None]) -> None:
        self.rooms: dict[str, Tail] = {}
        self.mending: set[int] = set()
        """Shards with a tail that has a hole. A token has one position for all of a shard's rooms,
        so none of them may be read."""
        self._front = front
        self._on_mended = on_mended
        self._feed = front.feeds.open(ROOM, self._on_chunk, self._on_lost)
        self._extending: dict[Tail, asyncio.Task[None]] = {}
        self._generations: deque[tuple[dict[Tail, int], int]] = deque()
        """For each stretch of time, the last position that each tail reached, and bytes added."""
        self._grown: dict[Tail, int] = {}
        self._grown_bytes = 0
        self._sheets: deque[tuple[float, Tail, Archive, int]] = deque()
        front.tasks.repeat(self._tick, GENERATION_S)

    def take(self, room_id: str) -> Tail:
        if (tail := self.rooms.get(room_id)) is None:
            tail = self.rooms[room_id] = Tail(room_id, self._front.cluster.shard_of(room_id))
        tail.readers += 1
        return tail

    def release(self, tail: Tail) -> None:
        tail.readers -= 1
        if not tail.readers:
            del self.rooms[tail.room_id]
            self._feed.drop(tail.room_id)
            tail.restart(UNKNOWN)

    async def follow(self, room_ids: list[str]) -> None:
        await self._feed.follow(room_ids, self.rooms)

    async def extend(self, tails: list[Tail], era: int, since: int) -> None:
        """Try to make some of one shard's tails reach back to a position."""
        if under_way := {self._extending[tail] for tail in tails if tail in self._extending}:
            await asyncio.wait(under_way)
        if short := [t for t in tails if t.can_extend_to(since) and t not in self._extending]:
            task = self._front.tasks.spawn(self._extend(short, era, since))
            self._extending |= dict.fromkeys(short, task)
            await asyncio.wait([task])

    async def _extend(self, tails: list[Tail], era: int, since: int) -> None:
        spans = [Span(tail.room_id, era, since, tail.held_from) for tail in tails]
        try:
            chunks = await self._front.cluster.call(read_past, tails[0].shard, spans)
        finally:
            for tail in tails:
                del self._extending[tail]
        for tail, span in zip(tails, spans, strict=True):
            if (chunk := chunks.get(tail.room_id)) is not None:
                tail.extend(span, chunk)
                self._note_growth(tail, chunk)

    def _on_chunk(self, room_id: str, chunk: Chunk, is_first: bool) -> None:
        if (tail := self.rooms.get(room_id)) is None:
            self._feed.drop(room_id)
        elif is_first and chunk.start is not None:
            tail.begin(chunk.start)
        else:
            tail.append(chunk)
            self._note_growth(tail, chunk)

    def _on_lost(self, room_id: str) -> None:
        if (tail := self.rooms.get(room_id)) is not None:
            tail.break_off()
            if tail.shard not in self.mending:
                self.mending.add(tail.shard)
                self._front.tasks.spawn(self._mend(tail.shard))

    async def _mend(self, shard: int) -> None:
        try:
            while broken := self._broken(shard):
                await self.follow([tail.room_id for tail in broken])
                asked = {tail: replace(tail.hole) for tail in broken if tail.hole is not None}
                chunks = await self._front.cluster.call(read_past, shard, list(asked.values()))
                for tail, span in asked.items():
                    if tail.hole == span:
                        tail.mend(chunk := chunks.get(tail.room_id))
                        self._note_growth(tail, chunk or Chunk())
        except (Unavailable, MatrixError):
            pass
        finally:
            for tail in self._broken(shard):
                self._feed.drop(tail.room_id)
                tail.restart(UNKNOWN)
            self.mending.remove(shard)
            self._on_mended()

    def _broken(self, shard: int) -> list[Tail]:
        return [tail for tail in self.rooms.values() if tail.hole and tail.shard == shard]

    def _note_growth(self, tail: Tail, chunk: Chunk) -> None:
        self._grown[tail] = tail.position
        self._grown_bytes += chunk.memory_bytes
        CHUNKS.used_bytes += chunk.memory_bytes
        if CHUNKS.used_bytes > CHUNKS.limit_bytes:
            self._trim()

    async def _tick(self) -> None:
        self._trim()
        while len(self._generations) >= MAX_GENERATIONS:
            self._retire()
            await asyncio.sleep(0)

    def _trim(self) -> None:
        self._generations.append((self._grown, self._grown_bytes))
        self._grown, self._grown_bytes = {}, 0
        while self._generations and CHUNKS.used_bytes > CHUNKS.limit_bytes:
            self._retire()
        sheets, too_old = self._sheets, monotonic_s() - ARCHIVED_S
        while sheets and (sheets[0][0] < too_old or SHEETS.used_bytes > SHEETS.limit_bytes):
            _, tail, archive, size = sheets.popleft()
            SHEETS.used_bytes -= size
            if archive.sheets:
                del archive.sheets[0]
                tail.forget_marks()

    def _retire(self) -> None:
        """A few tails of the oldest generation. All of a busy one would take 50 ms."""
        reached, size = self._generations[0]
        if len(reached) <= RETIRED_IN_A_STEP:
            self._generations.popleft()
            CHUNKS.used_bytes -= size
        for _ in range(min(len(reached), RETIRED_IN_A_STEP)):
            tail, position = reached.popitem()
            since = tail.held_from
            for sheet in tail.archive.add(since, tail.trim(position)):
                self._keep(tail, sheet)
            if not tail.archive.sheets:
                tail.forget_marks()

    def _keep(self, tail: Tail, sheet: Sheet) -> None:
        size = SHEET_OVERHEAD_BYTES + len(sheet.lines)
        SHEETS.used_bytes += size
        self._sheets.append((monotonic_s(), tail, tail.archive, size))

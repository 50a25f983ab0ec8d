"""Reading all the gaps of a sync side by side, while its client fills them one after another.

A call to a shard that is catching up takes a second or more, however small. A member of forty
rooms who made one for each page would find every room `limited` again, and never catch up. So
the front asks for the pages that the client is about to, and keeps them until it does.

Most clients never fill their gaps, so nothing is read until the first request for one comes.
See journal/members-who-fall-behind.md.
"""

import asyncio
from contextlib import suppress

from msgspec.structs import replace

from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError
from cairn.rooms.history.pages import MAX_PAGES_AHEAD, Chunk, PageAhead, Walk, read_pages_ahead
from cairn.rooms.views.news import Viewer
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import MIB, MemoryClass, Reservation
from cairn.services.history.timeline import room_token
from cairn.services.sync.recent import holds_gap
from cairn.services.sync.tail import Changes, Tail
from cairn.services.sync.watcher import Watcher

PAGES = MemoryClass("pages read ahead", 192 * MIB, owner_bytes=64 * MIB)
"""By user. Past half of either, only the room that a client is filling is read further."""
MAX_ROOMS_AT_ONCE = 64
MAX_PAGES_HELD = 2 * MAX_PAGES_AHEAD
"""For one room."""
IDLE_S = 60.0
"""Longer than a client's request can wait for a shard."""


class _Fill:
    """The pages of one room's gap that have been read, and not yet asked for."""

    def __init__(self, watcher: Watcher, tail: Tail, walk: Walk) -> None:
        self.tail = tail
        self.walk = walk
        """It starts at the next page to be read, or at None if no more will be."""
        self.pages: dict[str | None, tuple[PageAhead, Reservation]] = {}
        self.reading: asyncio.Task[None] | None = None
        self.changes = Changes()
        self._reader = reader = watcher.reader
        self.viewer = Viewer(reader.user_id, watcher.author, reader.ignored)
        self._membership = reader.memberships[tail.shard].get(tail.room_id)
        tail.changes.append(self.changes)

    def leads_to(self, walk: Walk) -> bool:
        is_alike = (walk.limit, walk.wanted) == (self.walk.limit, self.walk.wanted)
        return is_alike and (walk.start in self.pages or walk.start == self.walk.start)

    def is_void(self) -> bool:
        """Whether its reader might now be shown any of its pages differently."""
        reader, tail = self._reader, self.tail
        return (
            self.changes.is_total
            or reader.tails.get(tail.room_id) is not tail
            or reader.memberships[tail.shard].get(tail.room_id) != self._membership
            or reader.ignored != self.viewer.ignored
        )

    def rest(self) -> Walk:
        """From the first page that has not been asked for."""
        return replace(self.walk, start=next(iter(self.pages), self.walk.start))

    def keep(self, pages: list[PageAhead]) -> None:
        start = self.walk.start
        for page in pages:
            if (held := PAGES.try_reserve(self.viewer.user_id, page.memory_bytes())) is None:
                break
            self.pages[start], start = (page, held), page.chunk.end
        self.walk = replace(self.walk, start=None if start == self.walk.start else start)

    def pop(self, start: str | None) -> PageAhead | None:
        if start not in self.pages:
            return None
        page, held = self.pages.pop(start)
        held.release()
        return page

    def close(self) -> None:
        if self.reading is not None:
            self.reading.cancel()
        for start in list(self.pages):
            self.pop(start)
        self.changes.is_total = True
        self.tail.changes.remove(self.changes)


class Gaps:
    """Those of one reply to one device."""

    def __init__(self, watcher: Watcher, since: str, starts: dict[str, str]) -> None:
        self.watcher = watcher
        self.since = since
        self.used_at = monotonic_s()
        self._front = watcher.hub.front
        self._starts = starts
        """By room, the `prev_batch`, until the client begins."""
        self._waiting: dict[str, Walk] = {}
        self._fills: dict[str, _Fill] = {}
        self._room_id = ""
        """The one that the client is filling."""
        self._is_open = True

    def begin(self, asked_room_id: str, walk: Walk) -> None:
        """The client has asked for a page, and will ask for the others in the same way."""
        self._room_id, self.used_at = asked_room_id, monotonic_s()
        self._waiting |= {room: replace(walk, start=at) for room, at in self._starts.items()}
        self._starts = {}
        for room_id, fill in list(self._fills.items()):
            if fill.is_void():
                self._waiting[room_id] = fill.rest()
                self._close(room_id)
        self._read_more()

    async def take(self, room_id: str, walk: Walk) -> Chunk | None:
        """The page, if it has been read ahead and the shard would still give the same."""
        self._waiting.pop(room_id, None)
        if (fill := self._fills.get(room_id)) is None or not fill.leads_to(walk):
            self._close(room_id)
            return None
        if walk.start not in fill.pages and fill.reading is not None:
            await asyncio.wait([fill.reading])
        if (page := fill.pop(walk.start)) is None:
            return None
        self._read_more()
        is_current = await self.watcher.hub.is_current(self.watcher.reader, fill.tail)
        is_same = is_current and not fill.is_void() and not fill.changes.touch(page.low, page.high)
        if page.chunk.end is None and self._fills.get(room_id) is fill:
            self._close(room_id)
        return page.chunk if is_same else None

    def go_on(self, room_id: str, walk: Walk) -> None:
        """After a page that came from the shard. `walk` starts at its end."""
        fill = self._fills.get(room_id)
        if not (fill and walk.start and fill.leads_to(walk)):
            self._close(room_id)
            self._waiting = {room_id: walk, **self._waiting}
        self._read_more()

    def close(self) -> None:
        self._is_open = False
        for room_id in list(self._fills):
            self._close(room_id)

    def _close(self, room_id: str) -> None:
        if (fill := self._fills.pop(room_id, None)) is not None:
            fill.close()

    def _read_more(self) -> None:
        reader = self.watcher.reader
        while self._is_open and self._waiting and len(self._fills) < MAX_ROOMS_AT_ONCE:
            walk = self._waiting.pop(room_id := next(iter(self._waiting)))
            tail = reader.tails.get(room_id)
            if tail and walk.start and not holds_gap(self._front, reader, tail, walk):
                self._close(room_id)
                self._fills[room_id] = _Fill(self.watcher, tail, walk)
        is_full = 2 * PAGES.held_by(reader.user_id) > PAGES.owner_bytes
        is_full |= 2 * PAGES.used_bytes > PAGES.limit_bytes
        for room_id, fill in self._fills.items():
            is_due = fill.walk.start and fill.reading is None and len(fill.pages) < MAX_PAGES_HELD
            if is_due and (room_id == self._room_id or not is_full):
                fill.reading = self._front.tasks.spawn(self._read(fill))

    async def _read(self, fill: _Fill) -> None:
        front, room_id, pages = self._front, fill.tail.room_id, []
        walk = replace(fill.walk, stop=room_token(front, room_id, self.since))
        # The client's own request will meet any error that lasts.
        with suppress(Unavailable, MatrixError):
            pages = await front.cluster.call(read_pages_ahead, room_id, fill.viewer, walk)
        fill.keep(pages)
        fill.reading = None
        self._read_more()


class ReadAhead:
    """For each device, the gaps of the last reply from this front that had any."""

    def __init__(self, front: Front) -> None:
        self._gaps: dict[tuple[str, str], Gaps] = {}
        front.tasks.repeat(self._close_idle, IDLE_S / 4)

    def offer(self, watcher: Watcher, since: str, starts: dict[str, str]) -> None:
        self._close(key := (watcher.reader.user_id, watcher.device_id))
        self._gaps[key] = Gaps(watcher, since, starts)

    def withdraw(self, watcher: Watcher) -> None:
        key = watcher.reader.user_id, watcher.device_id
        if key in self._gaps and self._gaps[key].watcher is watcher:
            self._close(key)

    def gaps_of(self, user_id: str, device_id: str, walk: Walk) -> Gaps | None:
        """If the walk goes back to where that reply began."""
        gaps = self._gaps.get((user_id, device_id))
        is_filling = walk.backwards and walk.start and walk.limit
        return gaps if gaps and is_filling and gaps.since == walk.stop else None

    def _close(self, key: tuple[str, str]) -> None:
        if (gaps := self._gaps.pop(key, None)) is not None:
            gaps.close()

    async def _close_idle(self) -> None:
        too_old = monotonic_s() - IDLE_S
        for key in [key for key, gaps in self._gaps.items() if gaps.used_at < too_old]:
            self._close(key)

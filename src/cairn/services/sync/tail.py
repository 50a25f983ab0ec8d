"""A room's last chunks on a front, from which long-polls are answered with no call."""

from bisect import bisect_left, bisect_right
from collections.abc import Iterator
from itertools import chain
from typing import Protocol

import msgspec

from cairn.cluster.shard.eras import Lineage
from cairn.rooms.store.head import Card
from cairn.rooms.sync.missed_redactions import MAX_STAND_INS
from cairn.rooms.sync.missed_updates import Span
from cairn.rooms.views.news import News, View, Viewer
from cairn.rooms.views.updates import ANYWHERE, Chunk, Line, Start
from cairn.runtime.memory import MIB, MemoryClass
from cairn.services.sync.archive import Archive
from cairn.services.sync.excerpts import Excerpt, excerpt_of, joined, position_of

UNKNOWN = 1 << 63
MAX_EXCERPT_LINES = 20_000
"""A longer stretch would hold up the loop. The shard reads only what the reply needs of it."""
MAX_CHANGES = 1000
EXCERPTS = MemoryClass("shared excerpts", 32 * MIB)
NOBODY = Viewer("")

_EXCERPT_BYTES, _VIEW_BYTES_PER_BYTE = 1500, 8
_NO_CHUNK = Chunk()
_encode = msgspec.msgpack.Encoder().encode


class Watching(Protocol):
    """A device that waits for news. See `watcher`."""

    device_id: str
    changed: set["Tail"]

    def notice(self, tail: "Tail", has_events: bool) -> None: ...

    def notice_move(self, shard: int) -> None: ...

    def wake(self) -> None: ...


class Changes:
    """Which of a room's events have been redacted, edited or replied to since some moment."""

    __slots__ = ("is_total", "positions")

    def __init__(self) -> None:
        self.positions: set[int] = set()
        self.is_total = False
        """Any of them may have been."""

    def add(self, position: int) -> None:
        self.is_total |= position == ANYWHERE or len(self.positions) >= MAX_CHANGES
        if not self.is_total:
            self.positions.add(position)

    def touch(self, low: int, high: int) -> bool:
        return self.is_total or any(low <= position <= high for position in self.positions)


class Tail:
    __slots__ = (
        "_cut",
        "_ends",
        "_excerpt_bytes",
        "_excerpts",
        "_redacted",
        "_typists",
        "archive",
        "card",
        "changes",
        "chunks",
        "covers_from",
        "cut_at",
        "held_from",
        "hole",
        "left_by_cut",
        "lineage",
        "movers",
        "position",
        "readers",
        "redactions",
        "room_id",
        "shard",
        "waiting",
        "waiting_for_events",
    )

    def __init__(self, room_id: str, shard: int) -> None:
        self.room_id = room_id
        self.shard = shard
        self.chunks: list[Chunk] = []
        self.held_from = UNKNOWN
        """Every update after this position is in `chunks`."""
        self.covers_from = UNKNOWN
        """The same, but also past the last event that was redacted after it came."""
        self.position = UNKNOWN
        """Nothing has happened in the room after this position, as far as has been pushed."""
        self.cut_at = 0
        """The shard's position at the last cut, or soon after it."""
        self.left_by_cut: dict[str, int] | None = None
        """`Cut.left`, as of `cut_at`."""
        self.lineage = Lineage()
        self.hole: Span | None = None
        """What was missed while the feed was lost. Until it is filled, nobody reads."""
        self.archive = Archive()
        self.movers: dict[str, int] = {}
        """Local users whose member event has changed, with the last position at which it did."""
        self.card = Card()
        """Replaced, never changed, so that a list can tell whether it is up to date."""
        self.changes: list[Changes] = []
        """Kept up for those who hold pages that they read from the shard."""
        self.redactions = 0
        """Rises whenever an event has, or may have, been redacted."""
        self.readers = 0
        self.waiting: set[Watching] = set()
        """Those who have read everything. Each is told once, however much then happens."""
        self.waiting_for_events: set[Watching] = set()
        """Those who have been told only of typing and the like, which can wait longer."""
        self._cut = 0
        self._ends: list[int] = []
        self._redacted = 0
        self._typists: list[str] = []
        self._excerpts: dict[tuple[int, View], Excerpt] = {}
        self._excerpt_bytes = 0

    @property
    def is_followed(self) -> bool:
        return self.covers_from != UNKNOWN

    # What the shard pushes.

    def begin(self, start: Start) -> None:
        """Take a follower's first update."""
        self.card, self.lineage = start.card, start.lineage or self.lineage
        self.left_by_cut = None
        self.cut_at = min(self.cut_at, start.position)  # The shard may have been rolled back.
        if start.cut != self._cut:  # It came while no feed could tell of it.
            self.cut_at, self._cut = start.position, start.cut
        if (hole := self.hole) is None:
            self._typists = start.typists
            self.restart(start.position)
            return
        kept = bisect_right(self._ends, hole.since)
        del self.chunks[kept:], self._ends[kept:]
        self.position = hole.through = start.position
        self.forget_excerpts()

    def append(self, chunk: Chunk) -> None:
        if chunk.position:
            self.chunks.append(chunk)
            self._ends.append(chunk.position)
            self.position = max(self.position, chunk.position)
        if chunk.typing is not None:
            self._typists = chunk.typing.user_ids
        if chunk.start is not None:
            self.card = chunk.start.card
            self._drop_past(chunk.start.position)
        if chunk.active_ms:
            old = self.card
            bumped_ms, is_encrypted = chunk.bumped_ms or old.bumped_ms, old.is_encrypted
            self.card = Card(chunk.active_ms, bumped_ms, is_encrypted, old.room_type)
        if chunk.encrypts:
            self.card = msgspec.structs.replace(self.card, is_encrypted=True)
        if chunk.cut is not None:
            self.cut_at, self._cut = chunk.cut.position, chunk.cut.cut
            self.left_by_cut = chunk.cut.left
        if chunk.movers or chunk.stale:
            self._note_marks(chunk)
        self.announce(has_events=bool(chunk.lines or chunk.devices or chunk.start))

    def restart(self, position: int) -> None:
        self.chunks, self._ends, self.archive, self.movers = [], [], Archive(), {}
        self.held_from = self.covers_from = self.position = position
        self.hole, self._redacted = None, 0
        self._note_change(ANYWHERE)
        self.announce(has_events=True)

    def break_off(self) -> None:
        """The feed was lost. What is here stays true, as positions outlast an owner."""
        if self.hole is None and self.is_followed:
            self.hole = Span(self.room_id, self.lineage.current, self.position, UNKNOWN)
        elif self.hole is not None:
            self.hole.through = UNKNOWN

    def mend(self, chunk: Chunk | None) -> None:
        if (hole := self.hole) is None:
            return
        self.hole = None
        if chunk is None:
            self._note_change(ANYWHERE)
            self._drop_past(hole.through)
        else:
            if chunk.typing and not chunk.typing.user_ids and not self._typists:
                chunk.typing = None  # A new owner says this of every room.
            self._insert(chunk)
            if chunk.typing and not any(c.typing for c in self.chunks_after(hole.through)):
                self._typists = chunk.typing.user_ids
        if chunk is None or self.chunks_after(hole.since):
            self.announce(has_events=True)

    def can_extend_to(self, since: int) -> bool:
        return since < self.held_from == self.covers_from != UNKNOWN and not self.archive.sheets

    def extend(self, span: Span, chunk: Chunk) -> None:
        """Reach further back, unless the tail has moved on since that was asked for."""
        if span.through == self.held_from and self.hole is None and not self.archive.sheets:
            self.held_from = span.since
            self._insert(chunk)

    def trim(self, through: int) -> list[Chunk]:
        """Returns the chunks that have gone."""
        if self.hole is not None:
            through = min(through, self.hole.since)
        if not (count := bisect_right(self._ends, through)):
            return []
        gone, self.held_from = self.chunks[:count], max(self.held_from, self._ends[count - 1])
        self.covers_from = max(self.covers_from, self.held_from)
        del self.chunks[:count], self._ends[:count]
        self.forget_excerpts()
        return gone

    def announce(self, has_events: bool) -> None:
        if self._excerpts:
            self.forget_excerpts()
        if waiting := self.waiting:
            for watcher in waiting:
                watcher.notice(self, has_events)
            if not has_events:
                self.waiting_for_events |= waiting
            waiting.clear()
        if has_events and self.waiting_for_events:
            for watcher in self.waiting_for_events:
                watcher.notice(self, has_events)
            self.waiting_for_events.clear()

    def forget_excerpts(self) -> None:
        self._excerpts.clear()
        EXCERPTS.used_bytes -= self._excerpt_bytes
        self._excerpt_bytes = 0

    def forget_marks(self) -> None:
        """Those that are older than anything held."""
        oldest = self.pages_from
        if self.movers:
            self.movers = {user_id: at for user_id, at in self.movers.items() if at > oldest}
        if self.archive.stale:
            self.archive.stale = {at for at in self.archive.stale if at > oldest}

    # For readers.

    @property
    def pages_from(self) -> int:
        """Every event after this position is in `chunks` or the archive."""
        return self.archive.sheets[0].since if self.archive.sheets else self.held_from

    def chunks_after(self, position: int) -> list[Chunk]:
        return self.chunks[bisect_right(self._ends, position) :]

    def has_compacted_after(self, position: int) -> bool:
        lines = self.after(position).lines
        return any(isinstance(line, Line) and line.alert.number <= self._cut for line in lines)

    def after(self, position: int) -> Chunk:
        chunks = self.chunks_after(position)
        return joined(chunks, position) if chunks else _NO_CHUNK

    def events_back(self, newest: int, after: int) -> Iterator[Line]:
        """Those in a stretch of positions, newest first."""
        last = min(bisect_left(self._ends, newest), len(self.chunks) - 1)
        live = (self.chunks[index].lines for index in range(last, -1, -1))
        for lines in chain(live, self.archive.lines_back(newest)):
            for line in reversed(lines[: bisect_right(lines, newest, key=position_of)]):
                if line.position <= after:
                    return
                if isinstance(line, Line):
                    yield line

    def excerpt(self, since: int, view: View, viewer: Viewer) -> Excerpt | None:
        """The news for a member who was joined at `since`, or None if only the shard can tell.

        A change to the viewer's own membership is always left to the shard, which holds their
        token back until their list of rooms agrees. So no token passes a departure unnoticed.
        """
        if since < self.covers_from or self.movers.get(viewer.user_id, 0) > since:
            return None
        index = bisect_right(self._ends, since)
        if index == len(self._ends):
            return Excerpt(News(self.room_id))
        key = (max(since + 1, self.chunks[index].first), view)
        if (shared := self._excerpts.get(key)) is None:
            if sum([len(chunk.lines) for chunk in self.chunks[index:]]) > MAX_EXCERPT_LINES:
                return None
            shared = excerpt_of(self.room_id, self.after(since), view, NOBODY)
            if since < (first := self.chunks[index].first):
                earlier = self._ends[index - 1] if index else self.covers_from
                shared.follows, shared.first = max(earlier, self.covers_from), first
            self._share(key, shared)
        if len(shared.news.redactions) > MAX_STAND_INS:
            return None
        if viewer.user_id in shared.concerned or (
            viewer.ignored and not viewer.ignored.isdisjoint(shared.senders)
        ):
            own = excerpt_of(self.room_id, self.after(since), view, viewer)
            return None if own.needs_shard else self._if_current(own)
        return self._if_current(shared)

    def _if_current(self, excerpt: Excerpt) -> Excerpt | None:
        return excerpt if self.archive.stale.isdisjoint(excerpt.past_gap) else None

    def _share(self, key: tuple[int, View], excerpt: Excerpt) -> None:
        size = _EXCERPT_BYTES + excerpt.memory_bytes + _VIEW_BYTES_PER_BYTE * len(_encode(key[1]))
        if EXCERPTS.used_bytes + size > EXCERPTS.limit_bytes:
            self.forget_excerpts()
        if EXCERPTS.used_bytes + size <= EXCERPTS.limit_bytes:
            self._excerpts[key] = excerpt
            self._excerpt_bytes += size
            EXCERPTS.used_bytes += size

    def _insert(self, chunk: Chunk) -> None:
        if chunk.lines or chunk.receipts or chunk.devices or chunk.presence or chunk.typing:
            index = bisect_right(self._ends, chunk.position)
            self.chunks.insert(index, chunk)
            self._ends.insert(index, chunk.position)
        self._note_marks(chunk)
        self.forget_excerpts()

    def _note_marks(self, chunk: Chunk) -> None:
        for user_id, position in chunk.movers.items():
            self.movers[user_id] = max(position, self.movers.get(user_id, 0))
        for stale in chunk.stale:
            self.archive.stale.add(stale.position)
            self._note_change(stale.position)
            if stale.is_redacted:
                self.redactions += 1
                self._redacted = max(self._redacted, stale.position)
        self.covers_from = max(self.held_from, self._redacted)

    def _note_change(self, position: int) -> None:
        self.redactions += position == ANYWHERE
        for changes in self.changes:
            changes.add(position)

    def _drop_past(self, through: int) -> None:
        """Only the shard can tell of anything up to this position."""
        if self.hole is not None:
            through, self.hole = max(through, self.hole.through), None
            self._note_change(ANYWHERE)
        self.trim(through)
        self.archive = Archive(self.archive.stale)
        self.held_from = max(self.held_from, through)
        self.covers_from = max(self.covers_from, through)
        self.position = max(self.position, through)

"""A room's events in causal order, with its gaps.

An event that joins the end takes the *slot* named by a new event number. An ancestor that turns up
later goes into the slot of its earliest child, ahead of that child, under a longer cursor.

If a cut has passed that child, and no checkpoint stands for the ancestor, it gets a *stand-in*
place ahead of all that the cut has left. Such a cursor ends in the one that it stands for, so the
order, and who has read past it, are the same as without the cut.
"""

from bisect import bisect_left, insort
from collections.abc import Iterable, Sequence
from typing import Protocol

import msgspec

from cairn.cluster.shard.shard import Shard
from cairn.protocol.versions import EventIds
from cairn.rooms.model import END, START, Cursor, Gap, Page, Verdict
from cairn.rooms.store.event_store import LIVE, EventStore
from cairn.rooms.store.head import Head, save_head
from cairn.rooms.store.record import DISPLACED, Record
from cairn.rooms.store.schema import (
    EARNED_PLACES,
    GAPS,
    MOVES,
    NUMBER_BYTES,
    PAST_TIPS,
    PLACES,
    TIMELINE,
    WANTED,
    pack_numbers,
    unpack_numbers,
)
from cairn.rooms.store.slots import Slots
from cairn.runtime.clock import now_ms

MAX_PAGE = 1000
MAX_DEPTH_AHEAD = 10_000
"""Of the extremities. A refused event that claims more must not make every later one suspect."""
_VACATED = bytes(NUMBER_BYTES)
_DIGIT = 4
_STAND_IN, _ORDINARY = b"\0", b"\1"
"""What follows the slot in a stand-in's cursor, and the least that does in any other."""
_LONG_AGO = bytes(NUMBER_BYTES) + LIVE
_decode_moves = msgspec.msgpack.Decoder(list[tuple[int, bytes]]).decode
_decode_ids = msgspec.msgpack.Decoder(list[str]).decode


class Dated(Protocol):
    """An event's own two claims about its age."""

    @property
    def depth(self) -> int: ...
    @property
    def origin_server_ts(self) -> int: ...


def between(low: bytes, high: bytes) -> bytes:
    """A short string of four-byte digits strictly between two, for inserting in either direction.

    None ends in a zero digit, so there is always room before it.
    """
    high = high.ljust(_DIGIT, b"\0")
    for near, step in ((high, -1), (low, 1)):
        value = int.from_bytes(near) + step
        if near and value % 256**_DIGIT and low < (found := value.to_bytes(len(near))) < high:
            return found
    return low.ljust(len(high), b"\0") + b"\x80".ljust(_DIGIT, b"\0")


def uncut(cursor: Cursor) -> Cursor:
    """The place that it stands for, or else itself."""
    is_stand_in = cursor[NUMBER_BYTES : NUMBER_BYTES + 1] == _STAND_IN
    return cursor[NUMBER_BYTES + 1 :] if is_stand_in else cursor


def _slot_of(cursor: Cursor) -> tuple[bytes, Cursor]:
    """What the cursors of its slot begin with, and where they start. Stand-ins have their own."""
    if uncut(cursor) == cursor:
        return cursor[:NUMBER_BYTES], cursor[:NUMBER_BYTES] + _ORDINARY
    return (stem := cursor[: 2 * NUMBER_BYTES + 1]), stem


class Timeline:
    def __init__(self, shard: Shard, prefix: bytes, head: Head, events: EventStore) -> None:
        self._shard = shard
        self._prefix = prefix
        self._head = head
        self._events = events
        self.slots = Slots(shard, prefix, head)
        self.insertions = 0
        """Rises whenever an event is placed anywhere but at the end."""

    def boundary_after(self, number: int) -> Cursor:
        # The newest event may be an outlier that is about to take its own slot.
        return (min(number, self._head.last_slot) + 1).to_bytes(NUMBER_BYTES)

    @property
    def cut(self) -> Cursor:
        return self.boundary_after(self._head.cut)

    @property
    def horizon(self) -> int:
        return self._head.horizon

    def is_behind_cut(self, cursor: Cursor) -> bool:
        return int.from_bytes(cursor[:NUMBER_BYTES]) <= self._head.cut

    def stand_in(self, place: Cursor) -> Cursor | None:
        """For a place behind the cut. None if nothing follows the cut."""
        slot, rest = uncut(place)[:NUMBER_BYTES], uncut(place)[NUMBER_BYTES:]
        for first, _ in self.rows(self.cut, END, 1, backwards=False):
            return first[:NUMBER_BYTES] + _STAND_IN + slot + (rest or LIVE)
        return None

    def is_before(self, cursor: Cursor, token: Cursor) -> bool:
        """Whether a reader at that token is past it. One from before the horizon may be."""
        if uncut(cursor) == cursor or token > cursor[:NUMBER_BYTES]:
            return cursor < token
        return uncut(cursor) < max(uncut(token), self.boundary_after(self.horizon))

    def rows(
        self, low: Cursor, high: Cursor, limit: int, backwards: bool
    ) -> list[tuple[Cursor, int]]:
        """Cursors with their event numbers, whatever the verdict. 0 is a place that was vacated."""
        prefix, end = self._prefix, self.boundary_after(self._head.last_slot)
        if low < end:
            # The reads may suspend, and must agree about what has arrived.
            high = min(high, end)
        first = int.from_bytes(low[:NUMBER_BYTES].ljust(NUMBER_BYTES, b"\0"))
        last = int.from_bytes(high[:NUMBER_BYTES].ljust(NUMBER_BYTES, b"\0"))
        first += first.to_bytes(NUMBER_BYTES) + LIVE < low
        last -= last.to_bytes(NUMBER_BYTES) + LIVE >= high
        taken = self.slots.taken(first, last, limit, backwards) if low < end else []
        rows = [(slot.to_bytes(NUMBER_BYTES) + LIVE, slot) for slot in taken]
        if others := TIMELINE.scan(self._shard, prefix + low, prefix + high, limit, backwards):
            merged = dict(rows)
            for key, value in others:
                cursor = key[len(prefix) :]
                merged[cursor] = int.from_bytes(value or cursor[:NUMBER_BYTES])
            rows = sorted(merged.items(), reverse=backwards)[:limit]
        return rows

    def page(
        self, start: Cursor, limit: int, backwards: bool, stop: Cursor | None, soft_failed: bool
    ) -> tuple[Page, bool]:
        """A page, and whether the stretch reaches behind the cut."""
        if stop is None:
            stop = START if backwards else END
        low, high = (stop, start) if backwards else (start, stop)
        while True:
            # A read may suspend. Rows from before a gap was filled would lack both it and its mark.
            before = self.insertions, self._head.cut
            found = self._page(low, high, max(1, min(limit, MAX_PAGE)), backwards, soft_failed)
            if before == (self.insertions, self._head.cut):
                return found

    def _page(
        self, low: Cursor, high: Cursor, limit: int, backwards: bool, soft_failed: bool
    ) -> tuple[Page, bool]:
        cut = self.cut
        rows = self.rows(max(low, cut), high, limit + 1, backwards)
        onward = None
        if len(rows) > limit:
            del rows[limit:]
            onward = rows[-1][0] if backwards else rows[-1][0] + b"\0"
            low, high = (onward, high) if backwards else (low, onward)
        worst = Verdict.SOFT_FAILED if soft_failed else Verdict.ACCEPTED
        entries = [
            entry
            for cursor, number in rows
            if number
            and (entry := self._events.entry(number))
            and entry.verdict <= worst
            and entry.cursor == cursor
        ]
        vacated = [cursor for cursor, number in rows if not number]
        is_cut = self._head.cut > 0 and low < min(cut, high)
        return Page(entries, onward, self.gaps(max(low, cut), high), None, vacated), is_cut

    def gaps(self, low: Cursor, high: Cursor, limit: int = MAX_PAGE) -> list[Gap]:
        if not self._head.gaps:
            return []
        rows = GAPS.scan(self._shard, self._prefix + low, self._prefix + high, limit)
        return [Gap(key[len(self._prefix) :], _decode_ids(ids)) for key, ids in rows]

    def may_move(self, event: Dated, number: int) -> bool:
        """Whether it could prove to lie before a gap.

        Depth and date cover the events from before format 6, and rooms in which a child can name a
        parent that is written later. See `gaps.misplaced`.
        """
        head = self._head
        if head.gaps <= 0:
            return False
        if event.depth < head.gap_depth or event.origin_server_ts < head.gap_opened_ms:
            return True
        record = self._events.record(number) if number <= head.last_movable else None
        return record is not None and record.may_move

    def has_left(self, vacated: Cursor, low: Cursor) -> bool:
        """Whether the event that was there may have moved below `low`."""
        slot = vacated[:NUMBER_BYTES]
        return vacated != slot + LIVE or self.is_before(self.cursor_of(int.from_bytes(slot)), low)

    def waiting_children(self, fingerprint: bytes) -> list[int]:
        """The events that were placed without this parent."""
        return unpack_numbers(WANTED.get(self._shard, self._prefix + fingerprint))

    def cursor_of(self, number: int) -> Cursor:
        record = self._events.record(number)
        return (record and self._events.cursor(record)) or _LONG_AGO

    def earned_place(self, number: int) -> Cursor:
        """Where links alone put it. History from before our join may be shown further back."""
        return EARNED_PLACES.get(self._shard, self._events.key(number)) or self.cursor_of(number)

    def moves_of(self, number: int) -> list[tuple[int, Cursor]]:
        """Each place that an event has left, with how many moves the room had had before."""
        data = MOVES.get(self._shard, self._events.key(number))
        return _decode_moves(data) if data else []

    # Writing.

    def append(self, record: Record, slot: int) -> Cursor:
        """Place an event at the end, once the extremities have moved. The caller saves both."""
        head, cursor = self._head, slot.to_bytes(NUMBER_BYTES) + LIVE
        head.last_slot, tips = slot, head.tips
        is_ordinary = record.number == slot and tips and tips[-1].number == slot
        if not (is_ordinary and self.slots.take(slot)):
            self.place(record, cursor)
            self.note_tips(slot)
        return cursor

    def note_descent(self, record: Record, parents: Iterable[Record], is_own: bool) -> None:
        """Call it before the event opens a gap of its own. The caller saves the record and head.

        An ID is a hash, so all that a gap lacks was made before the gap opened. An event of ours
        that was made since then is no ancestor of it, and nor is any descendant of that event.
        """
        head, record.may_move = self._head, False
        if is_own:
            head.movable_count = None
            return
        for parent in parents:
            if parent.number >= head.gap_slot and not parent.may_move:
                return
        record.may_move, head.last_movable = True, max(head.last_movable, record.number)
        if head.movable_count is not None and not record.flags & DISPLACED:
            head.movable_count += 1

    def doubt_before(self, slot: int) -> None:
        """No earlier event is known to be newer than every gap. The caller saves the head."""
        self._head.gap_slot, self._head.movable_count = slot, self._head.movable_count or 0

    def vacate(self, slot: int) -> None:
        """As if an event had joined the end and moved back, which makes syncs `limited`."""
        self._head.last_slot = slot
        TIMELINE.put(self._shard, self._prefix + slot.to_bytes(NUMBER_BYTES) + LIVE, _VACATED)

    def note_tips(self, slot: int) -> None:
        numbers = pack_numbers(tip.number for tip in self._head.tips)
        PAST_TIPS.put(self._shard, self._events.key(slot), numbers)

    def place(self, record: Record, cursor: Cursor, is_displaced: bool = False) -> None:
        """The caller saves the record."""
        value = b""
        if is_displaced or cursor != record.number.to_bytes(NUMBER_BYTES) + LIVE:
            value = record.number.to_bytes(NUMBER_BYTES)
            record.flags |= DISPLACED
            self.insertions += 1
            PLACES.put(self._shard, self._events.key(record.number), cursor)
            if self.is_behind_cut(cursor):
                return
        TIMELINE.put(self._shard, self._prefix + cursor, value)

    def note_earned(self, number: int, place: Cursor | None) -> None:
        if place is not None:
            EARNED_PLACES.put(self._shard, self._events.key(number), place)

    def open_gap(self, number: int, depth: int, cursor: Cursor, missing: Sequence[str]) -> None:
        deepest = max((tip.depth for tip in self._head.tips), default=0)
        self._head.gap_depth = max(self._head.gap_depth, min(depth, deepest + MAX_DEPTH_AHEAD))
        if cursor[NUMBER_BYTES:] == LIVE:
            self._head.gap_opened_ms = max(self._head.gap_opened_ms, self._latest_parent_ms())
        for event_id in missing:
            fingerprint = self._events.fingerprint(event_id)
            children = self.waiting_children(fingerprint)
            self._head.gaps += not children
            if not children and cursor[NUMBER_BYTES:] == LIVE:
                self.doubt_before(max(self._head.gap_slot, int.from_bytes(cursor[:NUMBER_BYTES])))
            children = [child for child in children if child != number]
            WANTED.put(self._shard, self._prefix + fingerprint, pack_numbers([*children, number]))
        if not self.is_behind_cut(cursor):
            GAPS.put(self._shard, self._prefix + cursor, msgspec.msgpack.encode(missing))

    def _latest_parent_ms(self) -> int:
        """Where senders choose IDs, it is the latest date of an event that a link may move."""
        is_chosen = self._events.version.event_ids is EventIds.CHOSEN
        return max(now_ms(), (self._head.received_s + 1) * 1000 + 1 if is_chosen else 0)

    def mark_loss(self, boundary: Cursor) -> None:
        """Leave a gap that names no parents, and so stays: events here were lost by a restore."""
        key = self._prefix + boundary
        if not self.is_behind_cut(boundary) and GAPS.get(self._shard, key) is None:
            GAPS.put(self._shard, key, msgspec.msgpack.encode([]))
            self._head.gaps += 1
            save_head(self._shard, self._prefix, self._head)

    def close_gap(self, event_id: str, fingerprint: bytes, children: Sequence[int]) -> None:
        WANTED.delete(self._shard, self._prefix + fingerprint)
        self._head.gaps -= 1
        for child in children:
            key = self._prefix + self.cursor_of(child)
            if (ids := GAPS.get(self._shard, key)) is None:
                continue
            if rest := [other for other in _decode_ids(ids) if other != event_id]:
                GAPS.put(self._shard, key, msgspec.msgpack.encode(rest))
            else:
                GAPS.delete(self._shard, key)

    def move(self, number: int, cursor: Cursor) -> None:
        record, old = self._events.kept_record(number), self._prefix + self.cursor_of(number)
        TIMELINE.put(self._shard, old, _VACATED)
        if (missing := GAPS.get(self._shard, old)) is not None:
            GAPS.delete(self._shard, old)
            if not self.is_behind_cut(cursor):
                GAPS.put(self._shard, self._prefix + cursor, missing)
        self.place(record, cursor)
        self._events.save(record)
        moves = [*self.moves_of(number), (self._head.moves, old[len(self._prefix) :])]
        MOVES.put(self._shard, self._events.key(number), msgspec.msgpack.encode(moves))
        self._head.moves += 1
        save_head(self._shard, self._prefix, self._head)


class GapFiller:
    """Hands out places in gaps, and remembers those that are not written yet."""

    def __init__(self, timeline: Timeline, events: EventStore) -> None:
        self._timeline = timeline
        self._events = events
        self._reserved: list[Cursor] = []

    def reserve(self, latest_parent: Cursor, earliest_child: Cursor) -> Cursor:
        """The front of the child's slot if possible, where a client paging back has yet to look."""
        if self._timeline.is_behind_cut(earliest_child):
            return earliest_child[:NUMBER_BYTES]
        if latest_parent < (start := _slot_of(earliest_child)[1]):
            written = self._timeline.rows(start, earliest_child, 1, backwards=False)
            reserved = self._reserved[(at := bisect_left(self._reserved, start)) : at + 1]
            return self._before(min([earliest_child, *reserved, *(row[0] for row in written)]))
        return self._before(earliest_child)

    def latest_of(self, event_ids: Iterable[str]) -> Cursor:
        records = filter(None, map(self._events.find, event_ids))
        return max((self._events.cursor(record) or START for record in records), default=START)

    def pull(self, number: int, cursor: Cursor) -> None:
        is_kept = cursor >= self._timeline.cut
        self._timeline.move(number, self._before(cursor) if is_kept else cursor)

    def _before(self, high: Cursor) -> Cursor:
        stem, start = _slot_of(high)
        written = self._timeline.rows(start, high, 1, backwards=True)
        reserved = self._reserved[max(0, (at := bisect_left(self._reserved, high)) - 1) : at]
        taken = (*reserved, *(row[0] for row in written))
        low = max((each for each in taken if each >= start), default=stem)
        cursor = stem + between(low[len(stem) :], high[len(stem) :])
        insort(self._reserved, cursor)
        return cursor

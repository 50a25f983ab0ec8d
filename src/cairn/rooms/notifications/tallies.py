"""Counting unread messages without reading them, for members with the predefined rules.

Each message that notifies sets a bit in a row for its thread and its block of event numbers.
The row also says who sent it, for members who ignore someone. The sums of whole spans of blocks
are kept in memory, so a count reads rows only at the ends of a long unread stretch.
"""

from bisect import bisect_right
from collections import Counter
from collections.abc import Callable, Iterator
from dataclasses import dataclass

import msgspec
from xxhash import xxh32_intdigest

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.model import Entry
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.views.news import MAX_UNREAD_THREADS, Unread
from cairn.rooms.views.push_rules import SILENT
from cairn.rooms.views.sight import is_withheld
from cairn.rooms.views.updates import MAIN_THREAD, Alert
from cairn.runtime.cache import Cache, deep_size
from cairn.runtime.memory import MIB, MemoryClass

BLOCK_EVENTS = 128
PAGE_ROWS = 64
SPAN_EVENTS = 16_384
MOST_ROWS_AT_A_CUT = 2048
"""About 2 ms, for a quarter of a million messages. The room is held meanwhile."""
SUMS = MemoryClass("sums of messages that notify", 32 * MIB)

TALLIES = Table(
    250,
    "messages that notify, by thread",
    Retention(Keep.COMPACTED, "Until a cut passes the block."),
)
"""By room, whether it is for a thread, block, and thread."""


class _Row(msgspec.Struct, array_like=True, gc=False):
    first: int
    last: int
    """None of its messages has a position outside these."""
    bits: bytes
    senders: list[int] = []
    """Hashes of their IDs."""
    whose: bytes = b""
    """By offset in the block: a place in `senders`, from 1."""

    def note_sender(self, offset: int, sender: int) -> None:
        if sender not in self.senders:
            self.senders.append(sender)
        place = bytes([self.senders.index(sender) + 1])
        self.whose = self.whose[:offset].ljust(offset, b"\0") + place + self.whose[offset + 1 :]

    def not_from(self, senders: frozenset[int]) -> int:
        kept = {place for place, each in enumerate(self.senders, 1) if each not in senders}
        return sum(1 << offset for offset, place in enumerate(self.whose) if place in kept)


class _Sums:
    def __init__(self, shard: Shard) -> None:
        self.spans: Cache[tuple[bytes, int], dict[tuple[bool, frozenset[int]], Unread]] = Cache(
            SUMS
        )
        """By room and span, and then by whether they are for threads and by who is ignored."""


_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(_Row).decode


def hash_of(user_id: str) -> int:
    return xxh32_intdigest(user_id.encode())


def note(room: Room, entry: Entry, alert: Alert) -> None:
    if (
        alert.level == SILENT
        or not alert.is_speech
        or entry.redacted_by
        or is_withheld(room, entry)
    ):
        return
    block, offset = divmod(entry.number, BLOCK_EVENTS)
    key = _key(room, alert.thread != MAIN_THREAD, block) + alert.thread.encode()
    stored = TALLIES.get(room.shard, key)
    row = _decode(stored) if stored else _Row(entry.position, 0, b"")
    row.last = entry.position
    row.note_sender(offset, hash_of(alert.sender))
    _put(room, entry.number, key, row, int.from_bytes(row.bits) | 1 << offset)


def is_tallied(room: Room, number: int, thread: str) -> bool:
    """Whether the thread has had a message that notifies in this event's block."""
    key = _key(room, thread != MAIN_THREAD, number // BLOCK_EVENTS) + thread.encode()
    return TALLIES.get(room.shard, key) is not None


def has_tallied(room: Room, alert: Alert) -> bool:
    block, offset = divmod(alert.number, BLOCK_EVENTS)
    key = _key(room, alert.thread != MAIN_THREAD, block) + alert.thread.encode()
    stored = TALLIES.get(room.shard, key)
    return bool(stored and int.from_bytes(_decode(stored).bits) >> offset & 1)


def tallied_thread(room: Room, number: int) -> str:
    """The thread in which an event notified. Unlike its content, this outlasts a redaction."""
    block, offset = divmod(number, BLOCK_EVENTS)
    stem = _key(room, True, block)
    for key, stored in TALLIES.under(room.shard, stem):
        if any(_decode(stored).whose[offset : offset + 1]):
            return key[len(stem) :].decode()
    return MAIN_THREAD


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    block, offset = divmod(target.number, BLOCK_EVENTS)
    for is_threads in (False, True):
        for key, stored in list(TALLIES.under(room.shard, _key(room, is_threads, block))):
            if (bits := int.from_bytes((row := _decode(stored)).bits)) >> offset & 1:
                _put(room, target.number, key, row, bits ^ 1 << offset)


def past_cut(room: Room) -> dict[str, int] | None:
    """How many each thread has. None if that would take long to read, or much to tell."""
    left = Counter[str]()
    for is_threads in (False, True):
        start = _key(room, is_threads, room.head.cut // BLOCK_EVENTS)
        end, stem = _key(room, is_threads, room.last_number // BLOCK_EVENTS + 1), len(start)
        rows = TALLIES.scan(room.shard, start, end, MOST_ROWS_AT_A_CUT)
        if len(rows) == MOST_ROWS_AT_A_CUT:
            return None
        for key, stored in rows:
            block = int.from_bytes(key[stem - NUMBER_BYTES : stem])
            left[key[stem:].decode()] += _after(room, block, _decode(stored), -1).bit_count()
    return dict(left) if len(left) <= MAX_UNREAD_THREADS else None


def drop_blocks(room: Room) -> None:
    for is_threads in (False, True):
        start, end = (_key(room, is_threads, n) for n in (0, room.head.cut // BLOCK_EVENTS))
        for key, _ in TALLIES.with_pauses(room.shard, start, end):
            TALLIES.delete(room.shard, key)


@dataclass(frozen=True, slots=True)
class Tally:
    """Adds the messages of the main thread, or of all the others, to a member's count."""

    room: Room
    is_threads: bool
    mark_of: Callable[[str], int]
    """Gives the position up to which a thread is read."""
    floor: int
    """All of these threads are read up to this position."""
    ignored: frozenset[int]
    """Hashes of senders."""
    counted: Counter[int]
    """By span, a bit for each event that `unread` has taken account of."""
    unread: Unread

    def add(self) -> None:
        end = self.room.last_number // BLOCK_EVENTS + 1
        while newest := next(self._newest_first(0, end, 1), None):
            span = newest[0] * BLOCK_EVENTS // SPAN_EVENTS
            is_summed = newest[2].first > self.floor and self._add_sums(span)
            if not (is_summed or self._add_rows(span)):
                return
            end = _first_block(span)

    def _add_sums(self, span: int) -> bool:
        """False, with nothing added, unless each thread is wholly read or wholly unread there."""
        room, start = self.room, span * SPAN_EVENTS
        if self.counted[span] or not room.head.cut < start <= room.last_number - SPAN_EVENTS:
            return False
        if (first := room.events.record(start)) is None or first.position <= self.floor:
            return False
        sums = {name: n for name, n in self._sums(span).counts.items() if n[2] > self.mark_of(name)}
        for thread, count in sums.items():
            if self.mark_of(thread) >= first.position or count[2] > self.unread.through:
                return False
        for thread, count in sums.items():
            self.unread.add_many(thread, *count)
        room.shard.pause()
        return True

    def _sums(self, span: int) -> Unread:
        spans, key = self.room.shard.local(_Sums).spans, (self.room.prefix, span)
        # Taken before the rows are read, so that a write meanwhile discards the result.
        if (kept := spans.get(key)) is None:
            spans.put(key, kept := {}, 0)
        if (sums := kept.get(name := (self.is_threads, self.ignored))) is None:
            sums = Unread(0)
            for _, thread, row in self._rows_of(span):
                if bits := self._unless_ignored(row, int.from_bytes(row.bits)):
                    sums.add_many(thread, bits.bit_count(), 0, row.last)
            if kept.setdefault(name, sums) is sums:
                spans.charge(key, deep_size(name, sums))
        return sums

    def _add_rows(self, span: int) -> bool:
        """False if all that is older has been read."""
        room, through, read_block = self.room, self.unread.through, -1
        for block, thread, row in self._rows_of(span):
            if block < read_block:
                break
            if row.first <= self.floor:
                read_block = block
            bits = self._unless_ignored(row, _after(room, block, row, self.mark_of(thread)))
            bits &= ~(self.counted[span] >> block * BLOCK_EVENTS % SPAN_EVENTS)
            if bits := bits and bits & ~_after(room, block, row, through):
                self.unread.add_many(thread, bits.bit_count(), 0, min(row.last, through))
        return read_block < 0

    def _unless_ignored(self, row: _Row, bits: int) -> int:
        is_clear = not bits or self.ignored.isdisjoint(row.senders)
        return bits if is_clear else bits & row.not_from(self.ignored)

    def _rows_of(self, span: int) -> Iterator[tuple[int, str, _Row]]:
        return self._newest_first(_first_block(span), _first_block(span + 1), PAGE_ROWS)

    def _newest_first(self, low: int, high: int, page_rows: int) -> Iterator[tuple[int, str, _Row]]:
        """The rows between two blocks and past the cut, each with its block and thread."""
        room = self.room
        start = _key(room, self.is_threads, max(low, room.head.cut // BLOCK_EVENTS))
        end, stem = _key(room, self.is_threads, high), len(start)
        while start < end:
            rows = TALLIES.scan(room.shard, start, end, page_rows, reverse=True)
            for key, stored in rows:
                block = int.from_bytes(key[stem - NUMBER_BYTES : stem])
                yield block, key[stem:].decode(), _decode(stored)
            if len(rows) < page_rows:
                return
            end = rows[-1][0]
            room.shard.pause()


def _first_block(span: int) -> int:
    return span * SPAN_EVENTS // BLOCK_EVENTS


def _after(room: Room, block: int, row: _Row, position: int) -> int:
    """The row's bits that are past both the position and the cut."""
    if row.last <= position:
        return 0
    base = block * BLOCK_EVENTS
    start = max(0, room.head.cut + 1 - base)
    bits = int.from_bytes(row.bits) >> start << start
    if row.first > position:
        return bits

    def position_at(offset: int) -> int:
        return record.position if (record := room.events.record(base + offset)) else 0

    offsets = [offset for offset in range(BLOCK_EVENTS) if bits >> offset & 1]
    return sum(
        1 << offset for offset in offsets[bisect_right(offsets, position, key=position_at) :]
    )


def _put(room: Room, number: int, key: bytes, row: _Row, bits: int) -> None:
    room.shard.local(_Sums).spans.pop((room.prefix, number // SPAN_EVENTS))
    row.bits = bits.to_bytes(BLOCK_EVENTS // 8)
    TALLIES.put(room.shard, key, _encode(row))


def _key(room: Room, is_threads: bool, block: int) -> bytes:
    return room.prefix + bytes([is_threads]) + block.to_bytes(NUMBER_BYTES)

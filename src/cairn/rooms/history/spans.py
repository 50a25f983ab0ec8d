"""The least and greatest timestamp in each stretch of 128 places in a room's timeline.

With them a search by date steps over a late queue without reading it. A row is written when its
span ends, and only if this owner saw all of it. Where there is no row, the events are read.
"""

import struct
from dataclasses import dataclass
from typing import NamedTuple

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.model import START, Cursor, Entry
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

SPAN_SLOTS = 128
OPEN_SPANS = MemoryClass("open spans", 8 * MIB)

SPANS = Table(88, "timestamps of spans", Retention(Keep.COMPACTED, "Until a cut passes the span."))
_LAYOUT = struct.Struct(">qqB")


class Span(NamedTuple):
    start: Cursor
    end: Cursor
    least_ts: int
    greatest_ts: int
    size: int


@dataclass(slots=True)
class _Growing:
    index: int
    is_whole: bool
    least_ts: int
    greatest_ts: int
    size: int = 1


class _Open:
    def __init__(self, shard: Shard) -> None:
        self.spans: Cache[bytes, _Growing] = Cache(OPEN_SPANS, lambda _, __: 200)
        """The last of each room."""


def span_at(room: Room, cursor: Cursor, backwards: bool) -> Span | None:
    """The span that a walk from this boundary enters."""
    index = _index_of(cursor)
    if backwards and cursor == _boundary(index):
        index -= 1
    if index < 0 or (row := SPANS.get(room.shard, room.prefix + _boundary(index))) is None:
        return None
    return Span(_boundary(index), _boundary(index + 1), *_LAYOUT.unpack(row))


def note_event(room: Room, entry: Entry) -> None:
    spans, index = room.shard.local(_Open).spans, room.head.last_slot // SPAN_SLOTS
    last, ts = spans.get(room.prefix), entry.event.origin_server_ts
    if last is not None and last.index == index:
        last.size += 1
        if ts > last.greatest_ts:
            last.greatest_ts = ts
        elif ts < last.least_ts:
            last.least_ts = ts
        return
    spans[room.prefix] = _Growing(index, last is not None, ts, ts)
    if last is not None and last.is_whole:
        row = _LAYOUT.pack(last.least_ts, last.greatest_ts, last.size)
        SPANS.put(room.shard, room.prefix + _boundary(last.index), row)


def forget_span(room: Room, entry: Entry) -> None:
    """Its ancestors may have moved here too, so the span's timestamps are no longer known."""
    index, spans = _index_of(entry.cursor or START), room.shard.local(_Open).spans
    if (last := spans.get(room.prefix)) is not None and last.index <= index:
        spans.pop(room.prefix)
    if SPANS.get(room.shard, key := room.prefix + _boundary(index)) is not None:
        SPANS.delete(room.shard, key)


def drop_spans(room: Room) -> None:
    end = room.prefix + _boundary(room.head.cut // SPAN_SLOTS)
    for key, _ in SPANS.with_pauses(room.shard, room.prefix, end):
        SPANS.delete(room.shard, key)


def _index_of(cursor: Cursor) -> int:
    return int.from_bytes(cursor[:NUMBER_BYTES]) // SPAN_SLOTS


def _boundary(index: int) -> Cursor:
    return (index * SPAN_SLOTS).to_bytes(NUMBER_BYTES)

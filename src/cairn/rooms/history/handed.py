"""The stretches in which a device's syncs showed an event that a late link may yet move.

Such an event moves behind tokens that were issued before it came. A device that has synced since
holds it, and one that has not can only get it by paging. Their tokens are the same, so the shard
must remember which is which. Most rooms never have such an event, and then nothing is written.
"""

import msgspec

from cairn.cluster.shard.tables import Keep, Retention, Table, key_of
from cairn.rooms.model import Cursor
from cairn.rooms.room import Room
from cairn.rooms.views.filters import EventFilter
from cairn.rooms.views.news import Viewer
from cairn.storage.engine import prefix_end

BLOCK_EVENTS = 64
MAX_STRETCHES = 4 * BLOCK_EVENTS
"""In a row. Only a device that is shown the same events again and again has more than one each."""

HANDED = Table(
    87, "movable events handed out", Retention(Keep.COMPACTED, "Until a cut passes the events.")
)
"""By room, user, device and block of event numbers. Before format 6 a device had a single row."""


class Handed(msgspec.Struct, array_like=True, frozen=True, order=True):
    low: Cursor
    high: Cursor
    moves: int
    """How many moves the room had had when the stretch was read."""


_decode = msgspec.msgpack.Decoder(list[Handed]).decode


def handed_near(room: Room, viewer: Viewer, number: int) -> list[Handed]:
    """Those in which an event with about this number was shown."""
    return [*_load(room, _key(room, viewer)), *_load(room, _key(room, viewer, number))]


def note_handed(
    room: Room, viewer: Viewer, wanted: EventFilter, stretch: Handed, movable: dict[int, Cursor]
) -> None:
    """Under a filter each event is noted alone, so that later pages give what it left out."""
    rows: dict[bytes, set[Handed]] = {}
    for number, cursor in movable.items():
        alone = Handed(cursor, cursor + b"\0", stretch.moves)
        row = rows.setdefault(_key(room, viewer, number), set())
        row.add(stretch if wanted.allows_all else alone)
    for key, added in rows.items():
        joined: list[Handed] = []
        for each in sorted([*_load(room, key), *added]):
            if joined and joined[-1].moves == each.moves and joined[-1].high >= each.low:
                joined[-1] = Handed(joined[-1].low, max(joined[-1].high, each.high), each.moves)
            else:
                joined.append(each)
        _save(room, key, joined[-MAX_STRETCHES:])


def take_back(room: Room, viewer: Viewer, since: Cursor) -> None:
    """A device that syncs from here never got the replies that went further."""
    has_had_gap = room.head.gap_depth or room.head.gap_opened_ms
    for key, row in HANDED.under(room.shard, _key(room, viewer)) if has_had_gap else ():
        held = _decode(row)
        kept = [Handed(h.low, min(h.high, since), h.moves) for h in held if h.low < since]
        if kept != held:
            _save(room, key, kept)


def drop_handed(room: Room) -> None:
    prefix = room.prefix
    for key, row in HANDED.with_pauses(room.shard, prefix, prefix_end(prefix)):
        if all(each.high <= room.cut for each in _decode(row)):
            HANDED.delete(room.shard, key)


def _load(room: Room, key: bytes) -> list[Handed]:
    return _decode(row) if (row := HANDED.get(room.shard, key)) else []


def _save(room: Room, key: bytes, stretches: list[Handed]) -> None:
    if stretches:
        HANDED.put(room.shard, key, msgspec.msgpack.encode(stretches))
    else:
        HANDED.delete(room.shard, key)


def _key(room: Room, viewer: Viewer, number: int | None = None) -> bytes:
    block = () if number is None else (number // BLOCK_EVENTS,)
    return room.prefix + key_of(viewer.user_id, viewer.device_id, *block)

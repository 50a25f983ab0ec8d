"""The stretches in which a device's syncs showed an event that a late link may yet move.

Such an event moves behind tokens that were issued before it came. A device that has synced since
holds it, and one that has not can only get it by paging. Their tokens are the same, so the shard
must remember which is which. Most rooms never have such an event, and then nothing is written.
"""

from collections.abc import Sequence

import msgspec

from cairn.cluster.shard.tables import Keep, Retention, Table, key_of
from cairn.rooms.client.filters import MAX_LIMIT, EventFilter
from cairn.rooms.client.news import Viewer
from cairn.rooms.model import Checkpoint, Cursor
from cairn.rooms.room import Room
from cairn.storage.engine import prefix_end

MAX_STRETCHES = MAX_LIMIT
"""Enough for any one reply. Forgetting one can repeat an event, and never hides one."""
MAX_EXAMINED_BY_CUT = 2048

HANDED = Table(
    87, "movable events handed out", Retention(Keep.COMPACTED, "Until a cut passes the events.")
)


class Handed(msgspec.Struct, array_like=True, frozen=True, order=True):
    low: Cursor
    high: Cursor
    moves: int
    """How many moves the room had had when the stretch was read."""


_decode = msgspec.msgpack.Decoder(list[Handed]).decode


def handed_to(room: Room, viewer: Viewer) -> list[Handed]:
    """In the order of the timeline."""
    has_had_gap = room.head.gap_depth or room.head.gap_opened_ms
    row = HANDED.get(room.shard, _key(room, viewer)) if has_had_gap else None
    return _decode(row) if row else []


def note_handed(
    room: Room, viewer: Viewer, wanted: EventFilter, stretch: Handed, movable: Sequence[Cursor]
) -> None:
    """Under a filter each event is noted alone, so that later pages give what it left out."""
    if not movable:
        return
    alone = (Handed(cursor, cursor + b"\0", stretch.moves) for cursor in movable)
    joined: list[Handed] = []
    for each in sorted([*handed_to(room, viewer), *([stretch] if wanted.allows_all else alone)]):
        if joined and joined[-1].moves == each.moves and joined[-1].high >= each.low:
            joined[-1] = Handed(joined[-1].low, max(joined[-1].high, each.high), each.moves)
        else:
            joined.append(each)
    _save(room, viewer, joined[-MAX_STRETCHES:])


def take_back(room: Room, viewer: Viewer, since: Cursor) -> None:
    """A device that syncs from here never got the replies that went further."""
    held = handed_to(room, viewer)
    kept = [Handed(h.low, min(h.high, since), h.moves) for h in held if h.low < since]
    if kept != held:
        _save(room, viewer, kept)


def drop_handed(room: Room, checkpoint: Checkpoint) -> None:
    prefix = room.prefix
    for key, row in HANDED.scan(room.shard, prefix, prefix_end(prefix), MAX_EXAMINED_BY_CUT):
        if all(each.high <= room.cut for each in _decode(row)):
            HANDED.delete(room.shard, key)


def _save(room: Room, viewer: Viewer, stretches: list[Handed]) -> None:
    if stretches:
        HANDED.put(room.shard, _key(room, viewer), msgspec.msgpack.encode(stretches))
    else:
        HANDED.delete(room.shard, _key(room, viewer))


def _key(room: Room, viewer: Viewer) -> bytes:
    return room.prefix + key_of(viewer.user_id, viewer.device_id)

"""The corrections that have yet to be made in slices. `long_corrections` makes them."""

from msgspec import Struct

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.rooms.gaps.descendants import Walk
from cairn.rooms.model import Cursor
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.provisional import UNFOLLOWED

FROM_LEVEL = 8


class Correction(Struct, array_like=True):
    next: Cursor


_UNTIL_DONE = Retention(Keep.COMPACTED, "Until the correction has reached the room's last event.")
CORRECTIONS = Records(181, "corrections of false states", Correction, _UNTIL_DONE)
"""By room."""
REFUSED = Records(182, "events refused on a false state", bool, _UNTIL_DONE)
"""By room and event number."""
WALKS = Records(2104, "corrections behind a cut", tuple[int, Walk | None], _UNTIL_DONE)
"""By room: how often the walk has been begun again, and how far it has got."""
DETOURS = Records(2105, "detours of corrections", tuple[int, int], _UNTIL_DONE)
"""By room and event number: which of those walks came to it out of turn, and from where."""
SHOWN = Records(2106, "events that a correction has shown", bool, _UNTIL_DONE)
"""By room and event number. Each becomes an extremity, unless one descends from it."""


def begin(room: StoredRoom, start: Cursor) -> None:
    shard, room_id = room.shard, room.room_id
    old = CORRECTIONS.get(shard, room_id) or Correction(start)
    CORRECTIONS.put(shard, room_id, value=Correction(min(start, old.next)))
    if (row := WALKS.get(shard, room_id)) and room.order.is_behind_cut(start):
        WALKS.put(shard, room_id, value=(row[0] + 1, None))


def note_refused(room: StoredRoom, number: int) -> None:
    """The correction must have yet to reach its descendants, to carry on the watch (`pardons`)."""
    REFUSED.put(room.shard, room.room_id, number, value=True)
    if level_of(room.shard) >= FROM_LEVEL:
        UNFOLLOWED.put(room.shard, room.room_id, number, value=True)


def next_slot(room: StoredRoom) -> int:
    """The event number from which states have yet to be corrected, or 0."""
    correction = CORRECTIONS.get(room.shard, room.room_id)
    return int.from_bytes(correction.next[:NUMBER_BYTES]) if correction else 0


def note_move(room: StoredRoom, place: Cursor) -> None:
    """An event that moves back into a gap, or gains a parent, may have yet to be corrected."""
    if next_slot(room):
        begin(room, place)

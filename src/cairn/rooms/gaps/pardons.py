"""Making a state event count once its soft failure has been lifted.

In a room with no gap it would have become an extremity. It does so now, unless an extremity
descends from it already. A cut frees no state event, so this does not depend on compaction.
"""

from collections.abc import Iterable

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.gaps import latecomers
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.store.head import Tip
from cairn.rooms.store.record import KEPT, Record
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import extremities, overtaking, provisional
from cairn.rooms.write.provisional import GIVEN, UNFOLLOWED, Word

MAX_BEHIND = 256
"""Refused events in a row. Each that is watched adds to the cost of all its descendants."""

PARDONED = Records(
    1306, "pardoned state events", bool, Retention(Keep.FLOOR, "Until the room is settled.")
)
"""By room and event number."""


def watch(room: StoredRoom, record: Record, parents: Iterable[Record]) -> None:
    """For an event that was sent to us, and soft-failed beside a gap."""
    is_due = record.flags & KEPT and level_of(room.shard) >= overtaking.FROM_LEVEL
    if is_due and len(provisional.covered_by(room, parents)) <= MAX_BEHIND:
        UNFOLLOWED.put(room.shard, room.room_id, record.number, value=True)


def pardon(room: StoredRoom, number: int) -> None:
    """Run it inside `Shard.atomically`."""
    if UNFOLLOWED.get(room.shard, room.room_id, number):
        PARDONED.put(room.shard, room.room_id, number, value=True)
        room.head.is_review_due = True
    latecomers.show(room, number)


def first_due(room: StoredRoom) -> int:
    """The number of an event that `count` must yet be called for, or 0."""
    return next((parts_of(key, int)[0] for key, _ in PARDONED.under(room.shard, room.room_id)), 0)


def count(room: StoredRoom) -> None:
    """The room must be settled before and afterwards. Pauses."""
    record = room.events.kept_record(number := first_due(room))
    later = GIVEN.under(room.shard, room.room_id, start=(number + 1,))
    is_replaced = any(given.word is Word.JOIN for _, given in later)
    if is_replaced or not UNFOLLOWED.get(room.shard, room.room_id, number):
        skip(room)
        return
    event, covered = room.event(number), provisional.covered_by(room, [record])
    tip = Tip(number, event.event_id, event.depth, amended_after(room, record))
    staying = [each for each in room.head.tips if each.number not in covered]
    is_overtaken = bool(staying) and overtaking.is_late(room, tip, staying, covered)

    def finish() -> None:
        extremities.watch(room, [tip] if is_overtaken else [])
        provisional.note_counting(room, covered, number)
        skip(room)

    extremities.replace(room, covered, [] if is_overtaken else [tip], finish)


def skip(room: StoredRoom) -> None:
    PARDONED.delete(room.shard, room.room_id, first_due(room))
    room.save_head()

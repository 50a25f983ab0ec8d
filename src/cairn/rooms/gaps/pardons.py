"""Making a state event count once its soft failure has been lifted.

In a room with no gap it would have become an extremity. It does so now, unless an extremity
descends from it already. To know that, the event is *watched*: each refused descendant lists it,
and the first that counts ends the watch. Where that would cost too much, it begins only with the
pardon, and `long_corrections` then takes it through the descendants.
"""

from collections.abc import Iterable

from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.gaps import corrections, descendants, latecomers
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.store.head import Tip
from cairn.rooms.store.record import DISPLACED, KEPT, VERDICT, Record
from cairn.rooms.store.schema import COVERED, NUMBER_BYTES, unpack_numbers
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import extremities, links, overtaking, provisional, watching
from cairn.rooms.write.provisional import GIVEN, UNFOLLOWED, Given, Word

MAX_BEHIND = 256
"""Refused events in a row. Each that is watched adds to the cost of all its descendants."""

PARDONED = Records(
    1306, "pardoned state events", bool, Retention(Keep.FLOOR, "Until the room is settled.")
)
"""By room and event number."""


def watch(room: StoredRoom, record: Record, parents: Iterable[Record]) -> None:
    """For an event that was sent to us, and soft-failed beside a gap."""
    if not record.flags & KEPT:
        return
    is_watched = len(provisional.covered_by(room, parents)) <= MAX_BEHIND
    UNFOLLOWED.put(room.shard, room.room_id, record.number, value=is_watched)


def note_unwatched(room: StoredRoom, record: Record) -> None:
    """For a soft-failed event. A state event will still count if it is pardoned."""
    if record.flags & KEPT:
        UNFOLLOWED.put(room.shard, room.room_id, record.number, value=False)
    else:
        UNFOLLOWED.delete(room.shard, room.room_id, record.number)


def stop_watching(room: StoredRoom, record: Record) -> None:
    is_due = level_of(room.shard) >= corrections.FROM_LEVEL
    if is_due and UNFOLLOWED.get(room.shard, room.room_id, record.number):
        note_unwatched(room, record)


def parents_in_state(room: StoredRoom, number: int, given: Given | None) -> list[Record]:
    """Those for which no peer's word stands in."""
    said = filter(None, map(room.events.find, given.states if given else ()))
    numbers = {each.number for each in said}
    return [each for each in descendants.parents_of(room, number) if each.number not in numbers]


def hand_down(room: StoredRoom, record: Record, given: Given | None) -> None:
    """For each event in turn, parents first: carry on the watches that began after it came."""
    shard, room_id, watched = room.shard, room.room_id, list[Record]()
    for parent in parents_in_state(room, record.number, given):
        if UNFOLLOWED.get(shard, room_id, parent.number):
            watched.append(parent)
        elif parent.flags & (VERDICT | DISPLACED):
            listed = unpack_numbers(COVERED.get(shard, room.events.key(parent.number)))
            numbers = (each for each in listed if UNFOLLOWED.get(shard, room_id, each))
            watched += filter(None, map(room.events.record, numbers))
    if not watched:
        return
    if record.flags & (VERDICT | DISPLACED) and not provisional.is_extremity(room, record.number):
        provisional.add_behind(room, record.number, [each.number for each in watched])
    else:
        for number in provisional.covered_by(room, watched):
            if UNFOLLOWED.get(shard, room_id, number):
                UNFOLLOWED.delete(shard, room_id, number)


def pardon(room: StoredRoom, number: int) -> None:
    """Run it inside `Shard.atomically`."""
    is_unwatched = UNFOLLOWED.get(room.shard, room.room_id, number) is False
    if is_unwatched and level_of(room.shard) >= corrections.FROM_LEVEL:
        # Behind a cut that kept no links, an extremity may descend from it unseen.
        if descendants.slot_of(room, number) > links.lost_through(room):
            corrections.SHOWN.put(room.shard, room.room_id, number, value=True)
            UNFOLLOWED.put(room.shard, room.room_id, number, value=True)
            corrections.begin(room, room.order.cursor_of(number))
    else:
        queue(room, number)
    latecomers.show(room, number)


def queue(room: StoredRoom, number: int) -> bool:
    """If it is watched, have it counted when the room is settled. The caller saves the head."""
    if is_watched := bool(UNFOLLOWED.get(room.shard, room.room_id, number)):
        PARDONED.put(room.shard, room.room_id, number, value=True)
        room.head.is_review_due = True
    return is_watched


def first_due(room: StoredRoom) -> int:
    """The number of an event that `count` must yet be called for, or 0."""
    return next((parts_of(key, int)[0] for key, _ in PARDONED.under(room.shard, room.room_id)), 0)


def count(room: StoredRoom) -> None:
    """The room must be settled before and afterwards. Pauses."""
    record = room.events.kept_record(number := first_due(room))
    came_at = int.from_bytes(latecomers.first_place(room, number)[:NUMBER_BYTES])
    later = GIVEN.under(room.shard, room.room_id, start=(came_at + 1,))
    is_replaced = any(given.word is Word.JOIN for _, given in later)
    entry = room.events.outline(number)
    if is_replaced or entry is None or not UNFOLLOWED.get(room.shard, room.room_id, number):
        skip(room)
        return
    event, covered = entry.event, provisional.covered_by(room, [record])
    tip = Tip(number, event.event_id, event.depth, amended_after(room, record))
    staying = [each for each in room.head.tips if each.number not in covered]
    is_overtaken = bool(staying) and overtaking.is_late(room, tip, staying, covered)

    def finish() -> None:
        watching.watch(room, [tip] if is_overtaken else [])
        provisional.note_counting(room, covered, number)
        skip(room)

    extremities.replace(room, covered, [] if is_overtaken else [tip], finish)


def skip(room: StoredRoom) -> None:
    PARDONED.delete(room.shard, room.room_id, first_due(room))
    room.save_head()

"""Finding places in the timeline for events that come after their descendants."""

from collections.abc import Iterable

from cairn.protocol.events import Event
from cairn.rooms.gaps import corrections, old_history
from cairn.rooms.gaps.misplaced import ancestors_after
from cairn.rooms.model import START, Cursor
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.record import PLACED, Record
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.store.timeline import GapFiller, uncut
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import failures, provisional
from cairn.rooms.write.arrival import Arrival
from cairn.rooms.write.revising import limit_next_sync


def ceiling_of(room: StoredRoom, children: Iterable[int]) -> Cursor | None:
    """The place ahead of which their parent belongs. None for the end of the timeline.

    A parent follows its child behind the cut only if the checkpoint stands for both. A cut also
    passes stranded and refused events. Their parents go ahead of all that the cut has left.
    """
    order, places = room.order, list[Cursor]()
    for child in children:
        place = order.earned_place(child)
        came_expired = child > order.horizon >= int.from_bytes(place[:NUMBER_BYTES])
        if order.is_behind_cut(place) and not (
            came_expired or provisional.is_in_checkpoint(room, child)
        ):
            places.append(in_sight(room, place))
        else:
            places.append(place)
    return min(places, default=None)


def in_sight(room: StoredRoom, place: Cursor) -> Cursor:
    """The place itself, or its stand-in if the cut has passed it. Needs `writing()`."""
    while room.order.is_behind_cut(place):
        if stand_in := room.order.stand_in(place):
            return stand_in
        room.shard.atomically(limit_next_sync, room)  # That adds a slot.
    return place


def take_place(
    room: StoredRoom,
    arrival: Arrival,
    filler: GapFiller,
    planned: Cursor | None,
    shown_at: Cursor | None = None,
) -> None:
    """`planned` is the place that it earns, and `shown_at` any that `old_history` has chosen."""
    child = ceiling_of(room, arrival.children)
    if child is not None and (planned is None or planned > child):
        planned = filler.reserve(filler.latest_of(arrival.event.prev_events), child)
    arrival.cursor = planned
    if planned is None:
        return
    pull_ancestors(room, event := arrival.event, filler, planned)
    old_history.confirm_ancestors(room, event, planned)
    shown_at = shown_at or old_history.ahead_of_children(
        room, event, arrival.children, planned, filler
    )
    if shown_at is not None and shown_at < planned:
        arrival.cursor, arrival.earned_place = shown_at, planned
        pull_ancestors(room, event, filler, shown_at, is_earned=False)


def pull_ancestors(
    room: StoredRoom, event: Event, filler: GapFiller, ahead_of: Cursor, is_earned: bool = True
) -> None:
    late = ancestors_after(room, event, ahead_of, compacted := list[Record]())
    for number in late:
        if not is_earned:
            room.order.note_earned(number, room.order.earned_place(number))
        corrections.note_move(room, ahead_of[:NUMBER_BYTES])
        filler.pull(number, ahead_of)
        if (entry := room.entry(number)) is not None:
            with failures.guarded(room.shard, failures.write_of(event)):
                INDEXERS.moved.run(room, entry)
        room.shard.pause()
    if compacted and uncut(ahead_of) != ahead_of:
        _pull_gaps(room, compacted, uncut(room.order.cursor_of(late[0]) if late else ahead_of))


def _pull_gaps(room: StoredRoom, compacted: list[Record], place: Cursor) -> None:
    """These would have moved there. The stand-ins of parents that they still lack must. Pauses."""
    for record in compacted:
        lacks_parent = record.is_stranded or provisional.given_for(room, record.number) is not None
        if lacks_parent and place < uncut(room.order.earned_place(record.number)):
            room.order.note_earned(record.number, place)
        room.shard.pause()


def plan_places(room: StoredRoom, ordered: list[Event], filler: GapFiller) -> dict[str, Cursor]:
    """Places are found newest first, though states can only be found oldest first.

    One that belongs behind the cut is stored only if that closes a gap after the cut.
    """
    floors: dict[str, Cursor] = {}
    for event in ordered:
        inherited = (floors.get(parent, START) for parent in event.prev_events)
        floors[event.event_id] = max([filler.latest_of(event.prev_events), *inherited])
    places: dict[str, Cursor] = {}
    ceilings: dict[str, list[Cursor]] = {}
    for event in reversed(ordered):
        room.shard.pause()
        event_id = event.event_id
        if (record := room.events.find(event_id)) and record.flags & PLACED:
            continue
        waiting = room.order.waiting_children(room.events.fingerprint(event_id))
        above = [*filter(None, (ceiling_of(room, [each]) for each in waiting))]
        if not (above := above + ceilings.get(event_id, [])):
            continue
        place = min(above)
        if not room.order.is_behind_cut(max(above)):
            own = record and room.events.cursor(record)
            place = min(own, place) if own else filler.reserve(floors[event_id], place)
            places[event_id] = place
        for parent in event.prev_events:
            ceilings.setdefault(parent, []).append(place)
    return places

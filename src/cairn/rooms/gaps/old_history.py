"""Showing history from before our join ahead of it, when only a later gap leads there.

An event *earns* a place ahead of its earliest known child. If no server links our join to older
history, that place can be after newer messages. So an event that is shallower than our join, and
is dated earlier, is shown ahead of it, and its ancestors with it.

A sender chooses both figures, so they decide only what readers see. Whatever trusts a place asks
for the earned one, and no event moves that would take a deeper one along.
"""

from collections.abc import Iterable, Mapping, Sequence

from cairn.cluster.shard.level import level_of
from cairn.protocol.events import Event
from cairn.rooms.model import END, START, Cursor, Entry
from cairn.rooms.store.schema import EARNED_PLACES, NUMBER_BYTES
from cairn.rooms.store.timeline import GapFiller
from cairn.rooms.stored_room import StoredRoom

FROM_LEVEL = 8


def plan(
    room: StoredRoom,
    ordered: Sequence[Event],
    earned: Mapping[str, Cursor],
    filler: GapFiller,
    join: Entry | None,
) -> dict[str, Cursor]:
    """Where to show those of a page that go ahead of their earned places. Pauses."""
    if join is None or join.cursor is None or level_of(room.shard) < FROM_LEVEL:
        return {}
    ahead_of_join, ours = _kept(room, join.cursor), join.event
    floors = dict[str, Cursor]()
    for event in ordered:
        room.shard.pause()
        in_page = [each for each in event.prev_events if each in earned]
        if (
            earned.get(event.event_id, START) > ahead_of_join
            and all(each in floors or earned[each] < ahead_of_join for each in in_page)
            and _is_shallower(room, event, ours.depth, ahead_of_join)
        ):
            inherited = (floors.get(each, earned[each]) for each in in_page)
            floors[event.event_id] = max([filler.latest_of(event.prev_events), *inherited])
    shown, ceilings = dict[str, Cursor](), dict[str, Cursor]()
    for event in reversed(ordered):
        if (event_id := event.event_id) not in floors:
            continue
        room.shard.pause()
        children = room.order.waiting_children(room.events.fingerprint(event_id))
        above = [ceilings.get(event_id, END), *map(room.order.cursor_of, children)]
        if event.origin_server_ts < ours.origin_server_ts:
            above.append(ahead_of_join)
        if (ceiling := _kept(room, min(above))) < earned[event_id]:
            place = shown[event_id] = filler.reserve(floors[event_id], ceiling)
            ceilings |= {each: min(place, ceilings.get(each, END)) for each in event.prev_events}
    return shown


def ahead_of_children(
    room: StoredRoom, event: Event, children: Iterable[int], earned: Cursor, filler: GapFiller
) -> Cursor | None:
    """The same for one event, whose child may have gone ahead already. Pauses."""
    moved = (each for each in children if room.order.earned_place(each) > earned)
    first = min(moved, key=room.order.cursor_of, default=0)
    child = room.entry(first) if first else None
    if child is None or child.cursor is None or not room.cut <= child.cursor < earned:
        return None
    if not _is_shallower(room, event, child.event.depth, child.cursor):
        return None
    return filler.reserve(filler.latest_of(event.prev_events), child.cursor)


def confirm_ancestors(room: StoredRoom, event: Event, earned: Cursor) -> None:
    """Those that went ahead on their own word have now earned as much as this event. Pauses."""
    pending = list(event.prev_events)
    while pending:
        record = room.events.find(pending.pop())
        noted = record and EARNED_PLACES.get(room.shard, room.events.key(record.number))
        if record and noted and noted[:NUMBER_BYTES] > earned[:NUMBER_BYTES]:
            room.order.note_earned(record.number, earned)
            if entry := room.entry(record.number):
                pending += entry.event.prev_events
            room.shard.pause()


def _kept(room: StoredRoom, place: Cursor) -> Cursor:
    """What only claims to be old is not taken for compacted."""
    if place >= room.cut:
        return place
    return next((first for first, _ in room.order.rows(room.cut, END, 1, backwards=False)), END)


def _is_shallower(room: StoredRoom, event: Event, depth: int, place: Cursor) -> bool:
    """Whether it is, and so is each ancestor that would have to move ahead of that place."""
    pending, seen = [event], set[str]()
    while pending:
        if (child := pending.pop()).depth >= depth:
            return False
        for event_id in set(child.prev_events) - seen:
            seen.add(event_id)
            record = room.events.find(event_id)
            if record and (room.events.cursor(record) or START) >= place:
                pending.append(room.event(record.number))
            room.shard.pause()
    return True

"""Whether an event's state is the one that its parents give it.

Only then does descent from an event show that the state has taken account of that event.
"""

from collections.abc import Container, Sequence

from cairn.rooms.model import StateVersion
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.store.record import DISPLACED, PLACED, Record
from cairn.rooms.store.schema import DISPUTED
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import provisional
from cairn.rooms.write.arrival import state_before
from cairn.rooms.write.provisional import Given, Word


def is_unfounded(room: StoredRoom, number: int) -> bool:
    """Whether the event's state may lack what its ancestors hold. Pauses."""
    given = provisional.given_for(room, number)
    return bool(given and given.states) or is_disputed(room, number)


def is_disputed(room: StoredRoom, number: int) -> bool:
    if DISPUTED.get(room.shard, room.events.key(number)) is not None:
        return True
    unmarked = room.events.record(number) if room.head.has_old_verdicts else None
    return unmarked is not None and is_contradicted(room, unmarked)


def state_from_parents(
    room: StoredRoom,
    record: Record,
    parents: Sequence[str],
    given: Given | None,
    arrived: Container[str] = (),
) -> StateVersion:
    """A peer's word holds for the parents that it has yet to be compared with, but `arrived`."""
    said = {k: state for k, state in given.states.items() if k not in arrived} if given else {}
    if given and said and given.word is Word.EVENT:
        return record.before
    if given and said and given.word is Word.REVISED:
        return next(iter(said.values()))
    states = set(said.values())
    for event_id in parents:
        if event_id not in said:
            parent = room.events.find(event_id)
            is_known = parent is not None and parent.flags & PLACED
            states.add(amended_after(room, parent) if parent and is_known else record.before)
    return state_before(room, states)


def are_equal(room: StoredRoom, one: StateVersion, other: StateVersion) -> bool:
    return one == other or not any(room.history.turnover(one, other))


def is_contradicted(room: StoredRoom, record: Record) -> bool:
    """Whether a parent that came after the event gives it another state than it has. Pauses."""
    entry = room.entry(record.number) if record.flags & PLACED and not record.reach else None
    if entry is None:
        return False
    parents = filter(None, map(room.events.find, entry.event.prev_events))
    if not any(each.number > record.number or each.flags & DISPLACED for each in parents):
        return False
    if (given := provisional.given_for(room, record.number)) and given.word is Word.JOIN:
        return False
    true = state_from_parents(room, record, entry.event.prev_events, given)
    return not are_equal(room, record.before, true)

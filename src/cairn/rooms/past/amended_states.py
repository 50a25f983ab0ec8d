"""State events that were left out of a peer's state, and verified later.

The states in between were stored without them, and are not rewritten. They are amended whenever
an event is built on one. Otherwise a fork would contest the event, and resolution would judge it
by powers that its sender may have lost since. Readers go through `past_states`.
"""

import msgspec

from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.model import StateVersion
from cairn.rooms.store.record import DISPLACED, Record
from cairn.rooms.stored_room import StoredRoom
from cairn.runtime.cache import FixedCache, fixed_cache
from cairn.runtime.memory import MIB, MemoryClass


class Restored(msgspec.Struct, array_like=True):
    user_id: str
    depth: int
    """Of our last join."""
    last_number: int = 0
    """If it was left out across a gap, the last event from before that."""
    stand_in: int = 0
    """The event that then held its key."""
    through: int = 0
    """The last event that was stored without it. Zero before format 4."""
    slot: int = 0
    """If only fetched history lacks it, where that lies in the timeline."""


RESTORED = Records(
    156,
    "events restored to states",
    Restored,
    Retention(Keep.FLOOR, "A row for each state event that was left out and later verified."),
)

_amended: "FixedCache[tuple[int, int], StateVersion]" = fixed_cache(
    MemoryClass("amended states", MIB), 200
)


def amended_after(room: StoredRoom, record: Record) -> StateVersion:
    """The state after an event. It may pause."""
    if record.number > room.head.restored_through:
        return record.after
    key = room.history.owner + record.number, room.head.restorations
    if (state := _amended.get(key)) is None:
        state = _amended[key] = room.history.derive(record.after, _lacking_after(room, record))
    return state


def note_restored(room: StoredRoom, number: int, restored: Restored) -> None:
    """Needs `writing()`, and pauses."""
    RESTORED.put(room.shard, room.room_id, number, value=restored)
    room.head.restored_through = max(room.head.restored_through, restored.through)
    room.head.restorations += 1
    room.save_head()
    room.shard.pause()


def was_stored_without(room: StoredRoom, record: Record, number: int, restored: Restored) -> bool:
    """Whether an event came after the state from which the restored one was left out."""
    if restored.last_number and record.flags & DISPLACED:
        return False
    return follows(room, record.number, record.after, restored) and _is_earlier(
        room, number, record
    )


def follows(room: StoredRoom, number: int, state: StateVersion, restored: Restored) -> bool:
    """Whether a state, reached with this event, dates from while the restored one was missing."""
    if number > restored.through:
        return False
    if restored.last_number:
        return number > restored.last_number
    return has_our_join(room, state, restored)


def has_our_join(room: StoredRoom, state: StateVersion, restored: Restored) -> bool:
    user_id = restored.user_id
    member = room.state_event((MEMBER, user_id), state)
    return member is not None and member.sender == user_id and member.depth >= restored.depth


def _lacking_after(room: StoredRoom, record: Record) -> dict[StateKey, int]:
    found = {}
    for row_key, restored in RESTORED.under(room.shard, room.room_id):
        room.shard.pause()
        if was_stored_without(room, record, number := parts_of(row_key, int)[0], restored):
            key = room.graph.node(number).key
            if room.state_number(key, record.after) in (0, restored.stand_in):
                found[key] = number
    return found


def _is_earlier(room: StoredRoom, number: int, record: Record) -> bool:
    """What was missing at the same time may have been stored since, and in any order."""
    own, other = room.entry(number), room.entry(record.number)
    return own is None or other is None or own.event.depth < other.event.depth

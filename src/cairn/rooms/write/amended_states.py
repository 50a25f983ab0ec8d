"""State events that were left out of a peer's state, and verified later.

The states in between were stored without them, and are not rewritten. They are amended whenever
an event is built on one, or a peer asks for one. Otherwise a fork would contest the event, and
resolution would judge it by powers that its sender may have lost since.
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
        changes = {k: new for k, (_, new) in lacking(room, record, record.after).items()}
        state = _amended[key] = room.history.derive(record.after, changes)
    return state


def lacking(
    room: StoredRoom, record: Record, state: StateVersion
) -> dict[StateKey, tuple[int, int]]:
    """For the state before or after an event: under each key, what it has and should have."""
    found: dict[StateKey, tuple[int, int]] = {}
    if record.number > room.head.restored_through:
        return found
    for row_key, restored in RESTORED.under(room.shard, room.room_id):
        room.shard.pause()
        if _was_stored_without(room, record, restored):
            key = room.graph.node(number := parts_of(row_key, int)[0]).key
            held = room.state_number(key, state)
            if held in (0, restored.stand_in) and _is_earlier(room, number, record):
                found[key] = held, number
    return found


def has_our_join(room: StoredRoom, state: StateVersion, restored: Restored) -> bool:
    user_id = restored.user_id
    member = room.state_event((MEMBER, user_id), state)
    return member is not None and member.sender == user_id and member.depth >= restored.depth


def _was_stored_without(room: StoredRoom, record: Record, restored: Restored) -> bool:
    if record.number > restored.through:
        return False
    if restored.last_number:
        return record.number > restored.last_number and not record.flags & DISPLACED
    return has_our_join(room, record.after, restored)


def _is_earlier(room: StoredRoom, number: int, record: Record) -> bool:
    """What was missing at the same time may have been stored since, and in any order."""
    own, other = room.entry(number), room.entry(record.number)
    return own is None or other is None or own.event.depth < other.event.depth

"""Undoing folds, in which formats 4 and 5 gave all parked extremities the current state."""

from collections import Counter

from cairn.rooms.model import StateVersion
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.room import Room
from cairn.rooms.store.head import Parked
from cairn.rooms.store.schema import PARKED
from cairn.rooms.write.parking import GROUP_BYTES

MAX_STATES = 2000
"""Resolving them takes memory that grows with the square of this."""
MAX_EXTREMITIES = 50_000
"""They are rewritten in one step."""


def is_folded(room: Room) -> bool:
    """Needs `writing()`, and pauses."""
    ids = {group.id for group in room.head.parked}
    for _, row in PARKED.under(room.shard, room.prefix) if ids else ():
        if int.from_bytes(row) not in ids:
            return True
        room.shard.pause()
    return False


def unfold(room: Room) -> None:
    with room.writing():
        if not is_folded(room):
            return
        states = {}
        for key, _ in PARKED.under(room.shard, room.prefix):
            record = room.events.record(int.from_bytes(key[-8:]))
            states[key] = room.current if record is None else amended_after(room, record)
            room.shard.pause()
        if len(states) <= MAX_EXTREMITIES and len(set(states.values())) <= MAX_STATES:
            every = {*states.values(), *(tip.state for tip in room.head.tips)}
            changes, _ = room.resolvers.changes_to_current(every)
            room.shard.atomically(
                _regroup, room, states, room.history.derive(room.current, changes)
            )


def _regroup(room: Room, states: dict[bytes, StateVersion], target: StateVersion) -> None:
    counts = Counter(states.values())
    groups = {state: Parked(n, state, counts[state]) for n, state in enumerate(counts, 1)}
    for key, state in states.items():
        PARKED.put(room.shard, key, groups[state].id.to_bytes(GROUP_BYTES))
    room.head.parked, room.head.target, room.lagging = list(groups.values()), target, None
    room.save_head()

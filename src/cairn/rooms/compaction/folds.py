"""Undoing folds, in which formats 4 and 5 gave all parked extremities the current state."""

from cairn.rooms.model import StateVersion
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.room import Room
from cairn.rooms.store.head import Parked
from cairn.rooms.store.schema import PARKED
from cairn.rooms.write import parking


def is_folded(room: Room) -> bool:
    """Needs `writing()`, and pauses."""
    ids = {group.id for group in room.head.parked}
    for _, row in PARKED.under(room.shard, room.prefix) if ids else ():
        if int.from_bytes(row) not in ids:
            return True
        room.shard.pause()
    return False


def unfold(room: Room) -> None:
    """Each extremity moves by itself, so the room counts as folded until the last step."""
    with room.writing():
        if not is_folded(room):
            return
        states, ids, last = {}, {group.id for group in room.head.parked}, b""
        for key, row in PARKED.under(room.shard, room.prefix):
            record = room.events.record(int.from_bytes(key[-8:]))
            states[key] = room.current if record is None else amended_after(room, record)
            last = last if int.from_bytes(row) in ids else key
            room.shard.pause()
        every = {*states.values(), *(tip.state for tip in room.head.tips)}
        changes, _ = room.resolvers.changes_to_current(every)
        target, groups = room.history.derive(room.current, changes), dict[StateVersion, Parked]()
        for key, state in states.items():
            if key != last:
                room.shard.atomically(_regroup, room, groups, key, state, None)
                room.shard.pause()
        room.shard.atomically(_regroup, room, groups, last, states[last], target)


def _regroup(
    room: Room,
    groups: dict[StateVersion, Parked],
    key: bytes,
    state: StateVersion,
    target: StateVersion | None,
) -> None:
    head = room.head
    if (group := groups.get(state)) is None:
        head.parked.append(group := Parked(head.parked[-1].id + 1, state, 0))
        groups[state] = group
    group.count += 1
    parking.remove(room, {int.from_bytes(key[-8:])})
    PARKED.put(room.shard, key, group.id.to_bytes(parking.GROUP_BYTES))
    head.target, room.lagging = target, None
    room.save_head()

"""Turning the source's states into versions of a room's state history. Nothing is resolved."""

from collections.abc import Iterable, Mapping

from cairn.importing.shard.model import Delta, Lack, Lacking, StateChanges
from cairn.importing.shard.phase import GROUPS, LEFT_OUT_EVENTS, RoomCursor, leave_out
from cairn.protocol.names import StateKey
from cairn.rooms.intake.settling import apply_in_slices
from cairn.rooms.model import StateVersion
from cairn.rooms.room import Room
from cairn.rooms.store.history import LAST_TRUNK_VERSION
from cairn.rooms.store.record import KEPT

NEAR_CHANGES = 64
LONG_LINE = 16


def require_events(room: Room, event_ids: Iterable[str]) -> None:
    """Raises `Lacking` for those that the source has not been asked for yet."""
    unknown = room.unknown_among(event_ids)
    lacking = [each for each in unknown if not LEFT_OUT_EVENTS.get(room.shard, room.room_id, each)]
    if lacking:
        raise Lacking(Lack(event_ids=lacking))


def numbers_of(room: Room, changes: StateChanges) -> dict[StateKey, int]:
    """Old databases have states that name missing or rejected events. Such a key is unset."""
    require_events(room, (event_id for _, event_id in changes if event_id))
    numbers = {}
    for key, event_id in changes:
        record = room.events.find(event_id) if event_id else None
        is_fit = record and record.flags & KEPT and room.graph.node(record.number).key == key
        numbers[key] = record.number if record and is_fit else 0
        if event_id and not is_fit:
            leave_out(room.shard, room.room_id, [event_id])
        room.shard.pause()
    return numbers


def known_state(room: Room, cursor: RoomCursor, group: int) -> StateVersion | None:
    if group == cursor.group:
        return cursor.state
    stored = GROUPS.get(room.shard, group.to_bytes(8))
    return None if stored is None else int.from_bytes(stored)


def remember_group(room: Room, group: int, state: StateVersion) -> None:
    GROUPS.put(room.shard, group.to_bytes(8), state.to_bytes(8))


def trace_group(
    room: Room, cursor: RoomCursor, group: int, deltas: Mapping[int, Delta]
) -> tuple[StateVersion, dict[StateKey, str | None]]:
    """A state that the room has, and the changes from it that give the group."""
    changes, base = dict[StateKey, str | None](), group
    for _ in range(len(deltas) + 1):
        if (state := known_state(room, cursor, base)) is not None:
            return state, changes
        if (delta := deltas.get(base)) is None:
            break
        changes, base = dict(delta.changes) | changes, delta.base
    raise Lacking(Lack(group=group, known_group=cursor.group, known_state=cursor.state))


def name_state(room: Room, base: StateVersion, changes: Mapping[StateKey, int]) -> StateVersion:
    """A version for `base` with these changes. Pauses.

    Comparing with the current state costs as much as the path to it is long. So that is tried when
    the path is short, and each time that a side line has doubled in length.
    """
    history = room.history
    changes = {key: number for key, number in changes.items() if history.get(base, key) != number}
    length = base & LAST_TRUNK_VERSION if base > LAST_TRUNK_VERSION else 0
    has_doubled = changes and length >= LONG_LINE and length.bit_count() == 1
    is_near = history.distance(base, room.current) <= NEAR_CHANGES + 4 * len(changes)
    if base != room.current and (has_doubled or is_near):
        return name_from_trunk(room, base, changes)
    return history.derive(base, changes)


def name_from_trunk(
    room: Room, base: StateVersion, changes: Mapping[StateKey, int]
) -> StateVersion:
    """Like `name_state`, starting from the current state if that takes few more changes."""
    wanted = _changing_current(room, {**changes_to(room, base), **changes})
    if not wanted or (changes and len(wanted) <= NEAR_CHANGES + len(changes)):
        return room.history.derive(room.current, wanted)
    return room.history.derive(base, changes)


def changes_to(room: Room, state: StateVersion) -> dict[StateKey, int]:
    """From the current state."""
    return {key: new for key, (_, new) in room.state_difference(room.current, state).items()}


def change_current(room: Room, changes: Mapping[StateKey, int]) -> None:
    """Pauses."""
    by_number = sorted(_changing_current(room, changes).items(), key=lambda change: change[1])
    apply_in_slices(room, ((key, new, room.event_id(new) if new else "") for key, new in by_number))


def _changing_current(room: Room, changes: Mapping[StateKey, int]) -> dict[StateKey, int]:
    changing = {}
    for key, number in changes.items():
        if room.history.newest(key).number != number:
            changing[key] = number
        room.shard.pause()
    return changing

"""Changing a room's current state, and everything that follows it."""

from collections.abc import Callable, Iterable, Mapping

from cairn.protocol.events import Event
from cairn.protocol.names import StateKey
from cairn.rooms.model import StateChange, StateVersion
from cairn.rooms.store.ground import GROUND_KEYS
from cairn.rooms.stored_room import StoredRoom

MAX_STEP_CHANGES = 128
"""More than this are applied in slices, during which the room cannot be opened."""


def apply(
    room: StoredRoom, changes: Mapping[StateKey, int], event_id: Callable[[int], str]
) -> list[StateChange]:
    """Move the trunk and its indexes. The caller saves the head, and runs the indexers."""
    applied = room.history.advance(changes, event_id)
    if not GROUND_KEYS.isdisjoint(changes):
        room.ground.forget()
    difference = {change.key: (change.old, change.new) for change in applied}
    counts = room.graph.follow_current(difference.values())
    room.resolvers.follow_current(difference, counts)
    for change in applied:
        room.roster.apply(change)
    return applied


def succeed(
    room: StoredRoom, event: Event, number: int, auth: Mapping[StateKey, int]
) -> list[StateChange]:
    """Like `apply`, for a new member event that cites just the current state."""
    change = room.history.advance_one(event.key, number, event.membership, event.event_id)
    counts = room.graph.follow_successor(change.old, number, auth.values())
    difference = {change.key: (change.old, number)}
    room.resolvers.follow_current(difference, counts)
    room.roster.apply(change)
    return [change]


def repoint_tips(room: StoredRoom, equal: Iterable[StateVersion]) -> None:
    """Give the current state's own version to extremities that hold an equal one."""
    for version in equal:
        for tip in room.head.tips:
            if tip.state == version:
                tip.state = room.head.current
        for group in room.head.parked:
            if group.state == version:
                group.state = room.head.current

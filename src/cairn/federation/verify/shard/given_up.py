"""Unverified state events that the operator has given up. Their keys may yet be found.

Nothing asks for them any more. But one that is then fetched for another reason gets its place, or
the events that rest on it would be refused for good.
"""

from collections.abc import Iterable

from cairn.cluster.shard.level import level_of
from cairn.federation.verify.shard.late_state import put_back
from cairn.federation.verify.shard.left_out_store import (
    GIVEN_UP,
    LEFT_OUT,
    GivenUp,
    completing,
    forget_left_out,
    restore,
)
from cairn.rooms.room import Room

FROM_LEVEL = 7


def give_up(room: Room) -> None:
    """Needs `writing()`, and pauses."""
    shard = room.shard
    for _, each in LEFT_OUT.under(shard, room.room_id) if level_of(shard) >= FROM_LEVEL else ():
        is_known = GIVEN_UP.get(shard, room.room_id, each.event_id) is not None
        if (each.point or each.is_from_join) and not is_known:
            row = GivenUp(each.point, each.source if each.is_from_join else None)
            GIVEN_UP.put(shard, room.room_id, each.event_id, value=row)
        shard.pause()
    forget_left_out(room)


def has_any(room: Room) -> bool:
    return room.is_joined and any(GIVEN_UP.under(room.shard, room.room_id))


def take_up(room: Room, event_ids: Iterable[str]) -> None:
    """For events that may just have been stored. Needs `writing()`, and pauses."""
    for event_id in event_ids if has_any(room) else ():
        row = GIVEN_UP.get(room.shard, room.room_id, event_id)
        if row and (entries := completing(room, [event_id])):
            restore(room, [event_id])  # A later state may have left it out again.
            if row.point is None or put_back(room, entries, row.point):
                GIVEN_UP.delete(room.shard, room.room_id, event_id)
        room.shard.pause()

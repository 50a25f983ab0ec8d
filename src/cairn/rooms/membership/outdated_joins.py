"""Ending a member's join in our copy of a room, when it has ended by an event that we lack."""

from cairn.cluster.shard.shard import Shard
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.rooms.room import Room


def _unannounced(shard: Shard) -> set[tuple[str, str]]:
    """By room and member, while the leave is being stored."""
    return set()


def end_outdated(room: Room, join: Event, reason: str, is_announced: bool = True) -> None:
    """The leave is dated just after the join, so a resolution lets it replace nothing newer."""
    user_id, unannounced = join.sender, room.shard.local(_unannounced)
    content = {"membership": "leave", "reason": reason}
    if not is_announced:
        unannounced.add((room.room_id, user_id))
    try:
        room.send(user_id, MEMBER, content, user_id, join.origin_server_ts + 1)
    finally:
        unannounced.discard((room.room_id, user_id))


def is_unannounced(room: Room, event: Event) -> bool:
    is_leave = event.membership == "leave"
    return is_leave and (room.room_id, event.sender) in room.shard.local(_unannounced)

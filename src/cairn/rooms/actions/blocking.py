"""Rooms that the operator has closed to local users."""

from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import forbidden

BLOCKED = Records(191, "blocked rooms", str, Retention(Keep.FLOOR, "Until it is unblocked."))


@command("rooms.set_blocked")
def set_blocked(shard: Shard, room_id: str, by: str | None) -> None:
    if by is None:
        BLOCKED.delete(shard, room_id)
    else:
        BLOCKED.put(shard, room_id, value=by)


@operation("rooms.blocked_by")
def blocked_by(shard: Shard, room_id: str) -> str | None:
    return BLOCKED.get(shard, room_id)


def refuse_if_blocked(shard: Shard, room_id: str) -> None:
    if blocked_by(shard, room_id) is not None:
        raise forbidden("This room has been blocked on this server")

"""Who may send typing notices and receipts into a room."""

from collections.abc import Iterable

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.errors import forbidden
from cairn.protocol.identifiers import server_of
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed


def room_of_speaker(shard: Shard, room_id: str, user_id: str) -> Room | None:
    """The room, if the user is joined and the room's ACL does not shut out their server."""
    room = open_room(shard, room_id)
    return room if room is not None and speakers_among(room, [user_id]) else None


def speakers_among(room: Room, user_ids: Iterable[str]) -> set[str]:
    acl, newest = room.ground[names.SERVER_ACL_KEY].event, room.history.newest
    joined = {user for user in user_ids if newest((names.MEMBER, user)).membership == "join"}
    if acl is None and room.is_joined and not room.head.precautions:
        return joined
    return {
        user
        for user in joined
        if (server := server_of(user)) == room.shard.server_name
        or (room.is_joined and is_allowed(room, server))
    }


@operation("rooms.check_speaker")
def check_speaker(shard: Shard, room_id: str, user_id: str) -> None:
    require_speaker(shard, room_id, user_id)


def require_speaker(shard: Shard, room_id: str, user_id: str) -> Room:
    if (room := room_of_speaker(shard, room_id, user_id)) is None:
        raise forbidden("You are not in that room")
    return room

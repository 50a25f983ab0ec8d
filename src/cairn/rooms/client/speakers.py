"""Who may send typing notices and receipts into a room."""

from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard
from cairn.protocol import names
from cairn.protocol.acl import server_allowed
from cairn.protocol.errors import forbidden
from cairn.protocol.identifiers import server_of
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room


def room_of_speaker(shard: Shard, room_id: str, user_id: str) -> Room | None:
    """The room, if the user is joined and the room's ACL does not shut out their server."""
    room = open_room(shard, room_id)
    if room is None or room.membership(user_id) != "join":
        return None
    server = server_of(user_id)
    if server == shard.server_name:
        return room
    acl = room.state_event(names.SERVER_ACL_KEY)
    return room if room.is_joined and server_allowed(acl, server) else None


@operation
def check_speaker(shard: Shard, room_id: str, user_id: str) -> None:
    require_speaker(shard, room_id, user_id)


def require_speaker(shard: Shard, room_id: str, user_id: str) -> Room:
    if (room := room_of_speaker(shard, room_id, user_id)) is None:
        raise forbidden("You are not in that room")
    return room

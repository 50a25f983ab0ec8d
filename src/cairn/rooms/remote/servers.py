"""Which servers are in a room, and which may speak to it."""

from cairn.cluster.shard.shard import Shard
from cairn.protocol.acl import server_allowed
from cairn.protocol.errors import forbidden
from cairn.protocol.names import SERVER_ACL_KEY
from cairn.rooms.registry import OpenRooms, open_room
from cairn.rooms.room import Room


def joined_servers(shard: Shard, room_id: str) -> list[str]:
    """It never suspends, so an observer may call it."""
    room = shard.local(OpenRooms).by_id(room_id)
    return list(room.joined_servers) if room else []


def is_allowed(room: Room, server: str) -> bool:
    return server_allowed(room.ground[SERVER_ACL_KEY].event, server)


def check_acl(room: Room, server: str) -> None:
    if not is_allowed(room, server):
        raise forbidden("The room's server ACL shuts this server out")


def shared_room(shard: Shard, room_id: str, server: str) -> Room:
    """The room, for a server that is in it. An outsider cannot tell whether it exists."""
    room = open_room(shard, room_id)
    if room is None or server not in room.joined_servers:
        raise forbidden("The server is not in that room")
    check_acl(room, server)
    return room

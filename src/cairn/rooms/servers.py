"""Which servers are in a room, and which may speak to it."""

from collections.abc import Iterable
from math import inf

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.errors import forbidden
from cairn.protocol.identifiers import server_of
from cairn.protocol.names import SERVER_ACL_KEY
from cairn.rooms.acls import server_allowed
from cairn.rooms.registry import OpenRooms, open_room
from cairn.rooms.room import Room
from cairn.rooms.unverified.blank_copies import is_blank
from cairn.rooms.unverified.precautions import allows_server

REMOVALS = Records(
    130, "servers put out", int, Retention(Keep.FLOOR, "A row for each room and such server.")
)
"""The number of our last event that removed a joined user of that server."""


def joined_servers(shard: Shard, room_id: str) -> list[str]:
    """It never suspends, so an observer may call it."""
    room = shard.local(OpenRooms).by_id(room_id)
    return list(room.joined_servers) if room else []


def is_allowed(room: Room, server: str) -> bool:
    acl = room.ground[SERVER_ACL_KEY].event
    is_in_acl = server_allowed(acl, server) or _has_set_emptied_acl(room, server)
    return is_in_acl and (not room.head.precautions or allows_server(room, server))


def _has_set_emptied_acl(room: Room, server: str) -> bool:
    """One that came blank, with no redaction, denies everyone. Only its sender can mend that."""
    acl = room.ground[SERVER_ACL_KEY]
    if acl.event is None or acl.event.content or server_of(acl.event.sender) != server:
        return False
    return is_blank(acl.event, room.version) and not room.events.redacted_by(acl.number)


def check_acl(room: Room, server: str) -> None:
    if not is_allowed(room, server):
        raise forbidden("The room's server ACL shuts this server out")


def readable_up_to(room: Room, server: str) -> float:
    """The number of the newest event that a server may ask about.

    One that we have put out cannot accept that news without the events before it, all of which it
    could read until then.
    """
    if server in room.joined_servers:
        return inf
    return REMOVALS.get(room.shard, room.room_id, server) or 0


def may_ask_about(room: Room, server: str, event_ids: Iterable[str]) -> bool:
    if (newest := readable_up_to(room, server)) in (0, inf):
        return newest > 0
    records = [room.events.find(event_id) for event_id in event_ids]
    return bool(records) and all(record and record.number <= newest for record in records)


def shared_room(shard: Shard, room_id: str, server: str, about: Iterable[str] = ()) -> Room:
    """The room, for a server that is in it, or that was put out after the events that it asks
    `about`. An outsider cannot tell whether it exists."""
    room = open_room(shard, room_id)
    if room is None or not may_ask_about(room, server, about):
        raise forbidden("The server is not in that room")
    check_acl(room, server)
    return room

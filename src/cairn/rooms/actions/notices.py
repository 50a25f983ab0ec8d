"""The room in which the server speaks to one of its users."""

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol import names
from cairn.protocol.errors import MatrixError
from cairn.rooms.room import Room

UNREAD_NOTICE = "M_CANNOT_LEAVE_SERVER_NOTICE_ROOM"
NOTICE_ROOMS = Records(
    116, "server notice rooms", str, Retention(Keep.FLOOR, "A row for each user sent a notice.")
)


def notices_user(server_name: str) -> str:
    """It has no account, and nobody may register its name."""
    return f"@_server:{server_name}"


@operation("rooms.notice_room")
def notice_room(shard: Shard, user_id: str) -> str | None:
    return NOTICE_ROOMS.get(shard, user_id)


@operation("rooms.adopt_notice_room")
def adopt_notice_room(shard: Shard, user_id: str, room_id: str) -> str:
    """Of rooms made at the same time, the first offered is the user's for good."""
    if (known := NOTICE_ROOMS.get(shard, user_id)) is not None:
        return known
    NOTICE_ROOMS.put(shard, user_id, value=room_id)
    return room_id


def refuse_if_unread_notice(room: Room, user_id: str) -> None:
    """A user may leave the room, but only after joining it."""
    if room.membership(user_id) == "invite":
        invite = room.state_event((names.MEMBER, user_id))
        if invite is not None and invite.sender == notices_user(room.shard.server_name):
            message = "Join this room to read the server's notice"
            raise MatrixError(403, UNREAD_NOTICE, message)

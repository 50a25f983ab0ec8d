"""Giving a local user the power that this server's members have in a room."""

from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import invalid_param
from cairn.protocol.names import MEMBER
from cairn.protocol.power import highest_level, with_integer_levels
from cairn.rooms.actions.blocking import refuse_if_blocked
from cairn.rooms.actions.sending import set_state
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room

LEVELS = "m.room.power_levels"


@command("rooms.empower")
def empower(shard: Shard, room_id: str, user_id: str) -> tuple[str, str | None]:
    """Gives the most powerful local member, in whose name it acts, and the user's membership."""
    room = require_room(shard, room_id)
    with room.writing():
        if (membership := room.membership(user_id)) != "join":
            refuse_if_blocked(shard, room_id)
        levels = room.power_levels()
        grantor, event = most_powerful_member(room), room.state_event((LEVELS, ""))
        if not grantor or levels.user(grantor) < levels.needed_to_send(LEVELS, is_state=True):
            raise invalid_param("No member of this server may change that room's power levels")
        if event is None:
            raise invalid_param("That room has no power levels to change")
        if membership not in ("join", "invite") and not levels.may(grantor, "invite"):
            raise invalid_param("No member of this server may invite, so that user must join first")
        if membership == "ban":  # First, since nobody may unban an equal.
            set_state(room, grantor, MEMBER, user_id, {"membership": "leave"})
        content = with_integer_levels(event.content)
        users = content.get("users", {})
        # From room version 12 a creator's level is above any that can be given.
        level = min(levels.user(grantor), highest_level(content))
        if levels.user(user_id) < level:
            set_state(room, grantor, LEVELS, "", content | {"users": users | {user_id: level}})
        return grantor, membership


def most_powerful_member(room: Room) -> str | None:
    """Of this server's. Pauses."""
    members = []
    for member, _ in room.members("join", room.shard.server_name):
        members.append(member)
        room.shard.pause()
    return max(members, key=room.power_levels().user, default=None)

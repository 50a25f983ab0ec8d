"""Rooms that members of other rooms may join."""

from cairn.protocol import names
from cairn.protocol.identifiers import server_of
from cairn.protocol.membership import is_restricted, join_rule_of
from cairn.protocol.power import privileged_creators
from cairn.rooms.room import Room


def admitting_rooms(room: Room) -> list[str] | None:
    """The rooms whose members may join, or None if the room is not restricted."""
    rules = room.state_event(names.JOIN_RULES_KEY)
    if rules is None or not is_restricted(join_rule_of(room.state_lookup()), room.version):
        return None
    conditions = rules.content.get("allow")
    return [
        condition["room_id"]
        for condition in (conditions if isinstance(conditions, list) else ())
        if isinstance(condition, dict)
        and condition.get("type") == "m.room_membership"
        and isinstance(condition.get("room_id"), str)
    ]


def allowed_rooms(room: Room, user_id: str) -> list[str] | None:
    """The rooms of which this user must be in one, or None if the join needs no authoriser."""
    return None if room.membership(user_id) in ("join", "invite") else admitting_rooms(room)


def named_authorisers(room: Room) -> list[str]:
    """The joined creators and users listed in the power levels who may let others in."""
    levels, create = room.power_levels(), room.state_event(names.CREATE_KEY)
    named = privileged_creators(create, room.version) if create else []
    named += levels.event.content.get("users", ()) if levels.event else ()
    return [
        user for user in named if levels.may(user, "invite") and room.membership(user) == "join"
    ]


def local_authoriser(room: Room) -> str | None:
    ours, levels = room.shard.server_name, room.power_levels()
    candidates = (user for user in named_authorisers(room) if server_of(user) == ours)
    if levels.needed("users_default") >= levels.needed("invite"):
        anyone = (user for user, _ in room.members("join", ours) if levels.may(user, "invite"))
        return next(candidates, None) or next(anyone, None)
    return next(candidates, None)

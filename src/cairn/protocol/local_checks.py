"""Checks on what our own users send, beyond those that other servers' events must pass."""

import msgspec

from cairn.protocol import names
from cairn.protocol.acl import ServerAcl
from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import bad_json, invalid_param
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_event_id, is_user_id, server_of
from cairn.protocol.power import has_integer_levels, privileged_creators
from cairn.protocol.versions import RoomVersion

_MEMBERSHIPS = ("ban", "invite", "join", "knock", "leave")
_TOMBSTONE = "m.room.tombstone"
_STATE_ONLY = {names.CREATE, names.MEMBER, "m.room.name", "m.room.topic", _TOMBSTONE}
_TEXT_FIELDS = {
    "m.room.message": ("body", "msgtype"),
    "m.room.name": ("name",),
    "m.room.topic": ("topic",),
    _TOMBSTONE: ("replacement_room",),
}


class _Mentions(msgspec.Struct, gc=False):
    user_ids: tuple[str, ...] = ()
    room: bool = False


def check_local_event(
    event: Event,
    version: RoomVersion,
    create: Event | None = None,
    content: JsonObject | None = None,
) -> None:
    """Raise a 400 for an event that the auth rules might allow but that would only do harm.

    With the room's `create` event, it also refuses power levels that list a creator.
    `content` is the event's own, if the caller has it parsed.
    """
    if event.type in _STATE_ONLY and event.state_key is None:
        raise bad_json(f"{event.type} must be a state event")
    content = event.content if content is None else content
    if not version.strict_json and _has_huge_integer(content):
        raise bad_json("An integer may have at most 64 bits. Other servers fail on larger ones")
    if event.type == "m.room.encrypted":
        return
    for field in _TEXT_FIELDS.get(event.type, ()):
        if not isinstance(content.get(field), str):
            raise bad_json(f"{event.type} needs a string `{field}`")
    if "m.mentions" in content:
        _check_mentions(content["m.mentions"])
    if event.type == names.MEMBER:
        if event.membership not in _MEMBERSHIPS or not is_user_id(event.state_key):
            raise bad_json("A member event needs a user ID as state key and a known membership")
    elif event.type == names.POWER_LEVELS:
        _check_levels(content, [] if create is None else privileged_creators(create, version))
    elif event.type == names.REDACTION and not is_event_id(event.redacts):
        raise bad_json("A redaction needs an event ID in `redacts`")
    elif event.type == names.SERVER_ACL and not ServerAcl(content).allows(server_of(event.sender)):
        raise invalid_param("This ACL would shut this server out of the room")
    elif event.type == _TOMBSTONE and content["replacement_room"] == event.room_id:
        raise bad_json("A room cannot replace itself")


def _has_huge_integer(content: JsonObject) -> bool:
    values: list[object] = [content]
    while values:
        value = values.pop()
        if isinstance(value, dict | list):
            values += value.values() if isinstance(value, dict) else value
        elif isinstance(value, int) and not -(2**63) <= value < 2**63:
            return True
    return False


def _check_mentions(mentions: object) -> None:
    try:
        msgspec.convert(mentions, _Mentions)
    except msgspec.ValidationError as error:
        raise bad_json(f"Invalid m.mentions: {error}") from None


def _check_levels(content: JsonObject, creators: list[str]) -> None:
    if not has_integer_levels(content):
        raise bad_json("Power levels must be integers")
    encode_checked(content, strict=True)
    for user_id in content.get("users", ()):
        if not is_user_id(user_id):
            raise bad_json("The keys of `users` must be user IDs")
        if user_id in creators:
            raise bad_json("A room's creators cannot be given a power level")

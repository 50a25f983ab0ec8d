"""Local aliases. Each lives on its own name's shard, and is listed on its room's."""

from collections.abc import Callable
from http import HTTPStatus

from msgspec import Struct

from cairn.cluster.outbox import post
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.subjects import Subject
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol import names
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.errors import MatrixError, forbidden
from cairn.rooms.actions.founding import CANONICAL_ALIAS, Setting, apply_settings
from cairn.rooms.actions.members import other_servers
from cairn.rooms.actions.sending import room_of_member, set_state
from cairn.rooms.actions.summaries import is_world_readable
from cairn.rooms.hooks import Hook
from cairn.rooms.registry import open_room, require_room
from cairn.rooms.room import Room


class Alias(Struct, array_like=True):
    room_id: str
    creator: str


class Standing(Struct):
    """What a user may do about a room's aliases and listing."""

    is_member: bool = False
    may_curate: bool = False


_UNTIL_DELETED = Retention(Keep.FLOOR, "Until the alias is deleted.")
ALIASES = Records(192, "aliases", Alias, _UNTIL_DELETED)
ALIASES_BY_ROOM = Records(193, "aliases by room", bool, _UNTIL_DELETED)

on_alias_change: Hook[Callable[[Shard, str], None]] = Hook()
"""On a room's shard: the room has gained or lost an alias."""


@operation("rooms.read_alias")
def read_alias(shard: Shard, alias: str) -> Alias | None:
    return ALIASES.get(shard, alias)


@command("rooms.swap_alias", subject=Subject("alias"))
def swap_alias(shard: Shard, alias: str, expected_room: str | None, new: Alias | None) -> bool:
    """Create, move or delete an alias, if it leads where the caller thinks it does."""
    old = ALIASES.get(shard, alias)
    if (old.room_id if old else None) != expected_room:
        shard.await_effects()
        return False
    if old is not None:
        ALIASES.delete(shard, alias)
        post(shard, list_alias, old.room_id, alias, False)
    if new is not None:
        ALIASES.put(shard, alias, value=new)
        post(shard, list_alias, new.room_id, alias, True)
    return True


@operation("rooms.actions.aliases.list_alias", is_postable=True)
def list_alias(shard: Shard, room_id: str, alias: str, is_listed: bool) -> None:
    if is_listed:
        ALIASES_BY_ROOM.put(shard, room_id, alias, value=True)
    else:
        ALIASES_BY_ROOM.delete(shard, room_id, alias)
    for observer in on_alias_change.observers:
        observer(shard, room_id)


def alias_taken(alias: str) -> MatrixError:
    return MatrixError(400, "M_ROOM_IN_USE", f"The alias {alias} is taken")


@command("rooms.furnish_room")
def furnish_room(
    shard: Shard, room_id: str, creator: str, settings: list[Setting], alias: str | None
) -> None:
    """Give a new room its first state, unless a repeat of its creation has taken its alias."""
    room = require_room(shard, room_id)
    with room.writing():
        if alias and _is_bare(room, creator) and not ALIASES_BY_ROOM.get(shard, room_id, alias):
            raise alias_taken(alias)
        apply_settings(shard, room_id, creator, settings)


@operation("rooms.yield_alias")
def yield_alias(shard: Shard, room_id: str, creator: str, alias: str) -> bool:
    """True if the room's creation by this user got no further than its alias. Now it never will."""
    if (room := open_room(shard, room_id)) is None:
        return False
    with room.writing():
        if is_bare := _is_bare(room, creator):
            list_alias(shard, room_id, alias, False)
        return is_bare


def _is_bare(room: Room, creator: str) -> bool:
    create = room.state_event(names.CREATE_KEY)
    is_theirs = create is not None and create.sender == creator
    return is_theirs and not room.state_number((names.MEMBER, creator))


@operation("rooms.aliases_of")
def aliases_of(shard: Shard, room_id: str, viewer: str | None) -> list[str]:
    """With no viewer, the server itself is asking."""
    if viewer is not None:
        room = room_of_member(shard, room_id)
        if room.membership(viewer) != "join" and not is_world_readable(room):
            raise forbidden("You are not in this room")
    return [parts_of(key, str)[0] for key, _ in ALIASES_BY_ROOM.under(shard, room_id)]


@operation("rooms.standing_in")
def standing_in(shard: Shard, room_id: str, user_id: str) -> Standing | None:
    """None if the room is unknown."""
    if (room := open_room(shard, room_id)) is None:
        return None
    is_member = room.membership(user_id) == "join"
    return Standing(is_member, is_member and _may_curate(room, user_id))


@operation("rooms.servers_in")
def servers_in(shard: Shard, room_id: str) -> list[str]:
    room = open_room(shard, room_id)
    return [shard.server_name, *(other_servers(room) if room else ())]


@command("rooms.unadvertise")
def unadvertise(shard: Shard, room_id: str, user_id: str, alias: str) -> None:
    """Take an alias out of the room's canonical aliases, if this user may."""
    if (room := open_room(shard, room_id)) is None:
        return
    with room.writing():
        if (event := room.state_event((CANONICAL_ALIAS, ""))) is None:
            return
        content = decode_object(encode_canonical(event.content))
        if content.get("alias") == alias:
            del content["alias"]
        if isinstance(others := content.get("alt_aliases"), list):
            content["alt_aliases"] = [other for other in others if other != alias]
        if content != event.content:
            try:
                set_state(room, user_id, CANONICAL_ALIAS, "", content)
            except MatrixError as refusal:
                if refusal.status == HTTPStatus.TOO_MANY_REQUESTS:
                    raise


def _may_curate(room: Room, user_id: str) -> bool:
    levels = room.power_levels()
    return levels.user(user_id) >= levels.needed_to_send(CANONICAL_ALIAS, is_state=True)

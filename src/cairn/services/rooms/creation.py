"""Creating a room."""

import asyncio
import secrets
from collections.abc import Sequence
from typing import Literal

from msgspec import Struct

from cairn.accounts.bridges import Bridge
from cairn.cluster.front import Front
from cairn.protocol import names
from cairn.protocol.auth import check_against_state
from cairn.protocol.building import build_event
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.protocol.errors import MatrixError, bad_json, forbidden, invalid_param, not_found
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_user_id
from cairn.protocol.local_checks import check_local_event
from cairn.protocol.names import StateKey
from cairn.protocol.versions import RoomVersion, room_version
from cairn.rooms.actions.aliases import (
    Alias,
    alias_taken,
    furnish_room,
    read_alias,
    swap_alias,
    yield_alias,
)
from cairn.rooms.actions.first_invites import Inviter, Opening, furnish_and_open
from cairn.rooms.actions.founding import (
    CANONICAL_ALIAS,
    TOMBSTONE,
    Setting,
    found_room,
)
from cairn.runtime.clock import now_ms
from cairn.services.accounts.allowance import EVENT_BYTES, Allowances
from cairn.services.accounts.invite_blocking import refuse_blocked_invite
from cairn.services.accounts.limits import INVITE, limit_with_debt
from cairn.services.accounts.profiles import member_profile
from cairn.services.bridges.front.asking import can_be_invited
from cairn.services.bridges.front.registry import bridges_of
from cairn.services.rooms.aliases import check_first_aliases, checked_alias
from cairn.services.rooms.first_invites import invite_all
from cairn.services.rooms.membership import note_join
from cairn.services.rooms.settings import RoomSettings

MAX_INITIAL_STATE = 500
MAX_INITIAL_INVITES = 500
_AS_LONG_AS_A_HASH = "0" * 43

InitialState = dict[StateKey, JsonObject]


class InitialEvent(Struct):
    type: str
    content: JsonObject
    state_key: str = ""


class NewRoom(Struct):
    """The body of `/createRoom`."""

    visibility: Literal["public", "private"] = "private"
    preset: Literal["private_chat", "public_chat", "trusted_private_chat"] | None = None
    room_version: str | None = None
    room_alias_name: str | None = None
    name: str | None = None
    topic: str | None = None
    invite: list[str] = []
    invite_3pid: list[JsonObject] = []
    is_direct: bool = False
    creation_content: JsonObject = {}
    initial_state: list[InitialEvent] = []
    power_level_content_override: JsonObject = {}


async def create_room(
    front: Front, creator: str, wish: NewRoom, bridge: Bridge | None = None
) -> str:
    default = front.settings.of(RoomSettings).default_version
    version = room_version(default if wish.room_version is None else wish.room_version)
    _check_limits(wish)
    events = len(wish.initial_state) + len(wish.invite)
    await front.service(Allowances).count(creator, events * EVENT_BYTES)
    alias = None
    if wish.room_alias_name:
        alias = checked_alias(f"#{wish.room_alias_name}:{front.server_name}")
        if ":" in wish.room_alias_name:
            raise invalid_param("room_alias_name cannot contain a colon")
        (await bridges_of(front)).check_alias(alias, bridge)
    content = dict(wish.creation_content)
    peers = wish.invite if wish.preset == "trusted_private_chat" else []
    if version.privileged_creators and peers:
        listed = content.get("additional_creators", [])
        if isinstance(listed, list):
            content["additional_creators"] = listed + [p for p in peers if p not in listed]
    state = _initial_state(wish, version, [creator, *peers], alias)
    check_first_aliases(state.get((CANONICAL_ALIAS, ""), {}), alias)
    invitees = list(dict.fromkeys(wish.invite))
    state |= await _local_invites(front, creator, invitees, wish.is_direct)
    limit_with_debt(front, INVITE, creator, len(invitees))
    invitees = [invitee for invitee in invitees if (names.MEMBER, invitee) not in state]
    opening = Opening(Inviter(creator, wish.is_direct), invitees, wish.visibility == "public")
    room_id = await start_room(front, creator, version, content, state, alias, opening)
    await invite_all(front, room_id, opening.inviter, invitees)
    return room_id


async def _local_invites(
    front: Front, creator: str, invitees: list[str], is_direct: bool
) -> InitialState:
    """They end the room's first state, so no reply, fault or moderator can come before them."""

    async def content_for(invitee: str) -> JsonObject:
        if invitee == creator:
            raise forbidden("You cannot invite yourself")
        if not await can_be_invited(front, invitee):
            raise not_found(f"There is no user {invitee}")
        await refuse_blocked_invite(front, creator, invitee)
        profile = await member_profile(front, invitee)
        await front.service(Allowances).count(creator, len(encode_canonical(profile)))
        return profile | ({"is_direct": True} if is_direct else {}) | {"membership": "invite"}

    ours = list(filter(front.is_local, invitees))
    contents = await asyncio.gather(*map(content_for, ours))
    return {(names.MEMBER, each): content for each, content in zip(ours, contents, strict=True)}


async def start_room(
    front: Front,
    creator: str,
    version: RoomVersion,
    create_content: JsonObject,
    state: InitialState,
    alias: str | None = None,
    opening: Opening | None = None,
) -> str:
    """Make a room with the creator joined and this state, in order; or refuse and make none."""
    join = await member_profile(front, creator) | {"membership": "join"}
    await front.service(Allowances).count(creator, len(encode_canonical(join)))
    state = {(names.MEMBER, creator): join} | state
    create = _create_event(front, creator, version, create_content, now_ms())
    invitees = opening.invitees if opening else []
    invites: InitialState = {(names.MEMBER, user): {"membership": "invite"} for user in invitees}
    _rehearse(create, version, state | invites)
    while not await front.cluster.call(found_room, create.room_id, create, version.identifier):
        later = create.origin_server_ts + 1
        create = _create_event(front, creator, version, create_content, later)
    await note_join(front, creator, create.room_id, {})
    if alias is not None:
        await _take_alias(front, alias, Alias(create.room_id, creator))
    settings = [Setting(*key, encode_canonical(content)) for key, content in state.items()]
    if opening is None:
        await front.cluster.call(furnish_room, create.room_id, creator, settings, alias)
    else:
        await front.cluster.call(furnish_and_open, create.room_id, settings, alias, opening)
    return create.room_id


async def _take_alias(front: Front, alias: str, target: Alias) -> None:
    """Also from a room that an earlier attempt left half made."""
    call = front.cluster.call
    if await call(swap_alias, alias, None, target):
        return
    held = await call(read_alias, alias)
    is_free = held is None or await call(yield_alias, held.room_id, target.creator, alias)
    if not (is_free and await call(swap_alias, alias, held.room_id if held else None, target)):
        raise alias_taken(alias)


def _check_limits(wish: NewRoom) -> None:
    if len(wish.initial_state) > MAX_INITIAL_STATE:
        raise invalid_param(f"initial_state may hold at most {MAX_INITIAL_STATE} events")
    if len(wish.invite) > MAX_INITIAL_INVITES:
        raise invalid_param(f"At most {MAX_INITIAL_INVITES} users can be invited at creation")
    if not all(map(is_user_id, wish.invite)):
        raise invalid_param("invite must list user IDs")
    if wish.invite_3pid:
        raise invalid_param("This server does not send invites by email or phone")
    if any(event.type in (names.CREATE, names.MEMBER) for event in wish.initial_state):
        raise invalid_param("initial_state cannot hold create or member events")


def _initial_state(
    wish: NewRoom, version: RoomVersion, admins: Sequence[str], alias: str | None
) -> InitialState:
    """In the specification's order. A later value for a key takes the earlier one's place."""
    is_public = wish.preset == "public_chat" or (not wish.preset and wish.visibility == "public")
    state: InitialState = {names.POWER_LEVELS_KEY: _default_levels(version, admins, is_public)}
    if alias is not None:
        state[CANONICAL_ALIAS, ""] = {"alias": alias}
    state[names.JOIN_RULES_KEY] = {"join_rule": "public" if is_public else "invite"}
    state[names.HISTORY_VISIBILITY_KEY] = {"history_visibility": "shared"}
    if not is_public:
        state["m.room.guest_access", ""] = {"guest_access": "can_join"}
    state |= {(event.type, event.state_key): event.content for event in wish.initial_state}
    state[names.POWER_LEVELS_KEY] |= wish.power_level_content_override
    if wish.name is not None:
        state["m.room.name", ""] = {"name": wish.name}
    if wish.topic is not None:
        text = {"m.text": [{"body": wish.topic}]}
        state["m.room.topic", ""] = {"topic": wish.topic, "m.topic": text}
    return state


def _default_levels(version: RoomVersion, admins: Sequence[str], is_public: bool) -> JsonObject:
    guarded = (names.POWER_LEVELS, names.HISTORY_VISIBILITY, names.SERVER_ACL, "m.room.encryption")
    events = dict.fromkeys(("m.room.name", "m.room.avatar", CANONICAL_ALIAS), 50)
    events |= dict.fromkeys(guarded, 100)
    events[TOMBSTONE] = 150 if version.privileged_creators else 100
    return {
        "users": {} if version.privileged_creators else dict.fromkeys(admins, 100),
        "users_default": 0,
        "events": events,
        "events_default": 0,
        "state_default": 50,
        "ban": 50,
        "kick": 50,
        "redact": 50,
        "invite": 50 if is_public else 0,
    }


def _create_event(
    front: Front, creator: str, version: RoomVersion, content: JsonObject, at_ms: int
) -> Event:
    content = content | {"room_version": version.identifier, "creator": creator}
    if version.implicit_creator:
        del content["creator"]
    room_id = None if version.hashed_room_ids else f"!{secrets.token_hex(9)}:{front.server_name}"
    return build_event(
        version,
        room_id=room_id,
        sender=creator,
        type=names.CREATE,
        content=content,
        state_key="",
        prev_events=[],
        depth=1,
        origin_server_ts=at_ms,
        state_id=lambda key: None,
    )


def _rehearse(create: Event, version: RoomVersion, state: InitialState) -> None:
    """Try the first events out, so that a bad request leaves no half-made room behind."""
    others = create.content.get("additional_creators", [])
    if version.privileged_creators and not (
        isinstance(others, list) and all(map(is_user_id, others))
    ):
        raise bad_json("additional_creators must list user IDs")
    made, last = {names.CREATE_KEY: create}, create
    for (type, state_key), content in state.items():
        last = build_event(
            version,
            room_id=create.room_id,
            sender=create.sender,
            type=type,
            content=content,
            state_key=state_key,
            prev_events=[last.event_id],
            depth=last.depth + 1,
            origin_server_ts=create.origin_server_ts,
            state_id=lambda key: made[key].event_id if key in made else None,
            hash_of=lambda _: _AS_LONG_AS_A_HASH,
        )
        check_local_event(last, version, create)
        if reason := check_against_state(last, version, made.get):
            raise MatrixError(400, "M_INVALID_ROOM_STATE", f"Cannot set {type}: {reason}")
        made[last.key] = last

"""Replacing a room with one of another version."""

from cairn.cluster.budget.pacing import Lane, Pacing
from cairn.cluster.front import Front
from cairn.protocol import names
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_user_id
from cairn.protocol.power import highest_level, with_integer_levels
from cairn.protocol.versions import RoomVersion
from cairn.rooms.actions import founding
from cairn.rooms.actions.aliases import Alias, aliases_of, read_alias, swap_alias
from cairn.rooms.actions.founding import Legacy, Setting
from cairn.rooms.actions.listings import is_published, set_published
from cairn.rooms.compaction.growth import ENVELOPE_BYTES
from cairn.services.accounts.allowance import Allowances
from cairn.services.rooms.creation import start_room
from cairn.services.rooms.membership import change_membership


async def upgrade_room(
    front: Front, user_id: str, old_id: str, version: RoomVersion, co_creators: list[str]
) -> str:
    """A repeat finishes the first attempt, and gives the same room."""
    call = front.cluster.call
    legacy = await call(founding.legacy_of, old_id, user_id)
    made = None
    if (new_id := legacy.replacement) is None:
        made = await _make_replacement(front, user_id, legacy, version, co_creators)
        if (new_id := await call(founding.retire_room, old_id, user_id, made)) != made:
            await change_membership(front, user_id, made, user_id, "leave", {})
    if new_id != made:
        create = await call(founding.creation_of, new_id)
        if create is None or not _is_as_asked(create, user_id, legacy, version, co_creators):
            message = (
                f"This room has been replaced by {new_id}. Upgrade that one, "
                "or first send an empty m.room.tombstone here"
            )
            raise MatrixError(400, "M_BAD_STATE", message)
    await _move_listings(front, old_id, new_id)
    return new_id


def _is_as_asked(
    create: Event, user_id: str, legacy: Legacy, version: RoomVersion, co_creators: list[str]
) -> bool:
    content, wanted = create.content, _create_content(legacy, version, co_creators)
    predecessor = content.get("predecessor")
    return (
        create.sender == user_id
        and content.get("room_version") == version.identifier
        and content.get("additional_creators") == wanted.get("additional_creators")
        and isinstance(predecessor, dict)
        and predecessor.get("room_id") == legacy.create.room_id
    )


async def _make_replacement(
    front: Front, user_id: str, legacy: Legacy, version: RoomVersion, co_creators: list[str]
) -> str:
    call, old_id = front.cluster.call, legacy.create.room_id
    await _pay_for_copies(front, user_id, legacy)
    state = {(s.type, s.state_key): decode_object(s.content) for s in legacy.settings}
    levels = _inherited_levels(state.pop(names.POWER_LEVELS_KEY, {}), legacy, version)
    working = levels
    if version.privileged_creators:
        for creator in (user_id, *co_creators):
            levels["users"].pop(creator, None)
    else:
        # The upgrader needs every power until the state and the bans have been copied.
        working = levels | {"users": levels["users"] | {user_id: highest_level(levels) + 1}}
    content = _create_content(legacy, version, co_creators)
    state = {names.POWER_LEVELS_KEY: working} | state
    new_id = await start_room(front, user_id, version, content, state)
    after = None
    while bans := await call(founding.bans_of, old_id, after):
        after = bans[-1].state_key
        bans = [ban for ban in bans if ban.state_key not in co_creators]
        await call(founding.apply_settings, new_id, user_id, bans)
    final = Setting(*names.POWER_LEVELS_KEY, encode_canonical(levels))
    await call(founding.apply_settings, new_id, user_id, [final])
    return new_id


async def _pay_for_copies(front: Front, user_id: str, legacy: Legacy) -> None:
    """All at once and first, so that a refusal leaves no half-made room."""
    events, size = len(legacy.settings), sum(len(each.content) for each in legacy.settings)
    after = None
    while bans := await front.cluster.call(founding.bans_of, legacy.create.room_id, after):
        after, events = bans[-1].state_key, events + len(bans)
        size += sum(len(ban.content) for ban in bans)
    await front.service(Allowances).spend(user_id, size, events, is_state=True)
    size += events * ENVELOPE_BYTES
    await front.service(Pacing).lanes[Lane.WRITES].take(user_id, size, size)


def _create_content(legacy: Legacy, version: RoomVersion, co_creators: list[str]) -> JsonObject:
    old = legacy.create
    content: JsonObject = {k: v for k, v in old.content.items() if k in ("type", "m.federate")}
    content["predecessor"] = {"room_id": old.room_id}
    if not version.privileged_creators:
        content["predecessor"]["event_id"] = legacy.last_event_id
    elif co_creators:
        content["additional_creators"] = co_creators
    return content


def _inherited_levels(old: JsonObject, legacy: Legacy, version: RoomVersion) -> JsonObject:
    """Old room versions allow levels as strings, and in version 12 creators have none.

    Where the new room can have creators, only those whom the upgrader names keep their power.
    """
    levels: JsonObject = {"users": {}} | with_integer_levels(old)
    users = {user: level for user, level in levels["users"].items() if is_user_id(user)}
    creators = legacy.creators or ([] if old else [legacy.create.sender])
    if legacy.creators and version.privileged_creators:
        creators = []
    levels["users"] = users | dict.fromkeys(creators, highest_level(levels))
    return levels


async def _move_listings(front: Front, old_id: str, new_id: str) -> None:
    call = front.cluster.call
    for alias in await call(aliases_of, old_id, None):
        if (found := await call(read_alias, alias)) is not None:
            await call(swap_alias, alias, old_id, Alias(new_id, found.creator))
    if await call(is_published, old_id):
        await call(set_published, new_id, True)
        await call(set_published, old_id, False)

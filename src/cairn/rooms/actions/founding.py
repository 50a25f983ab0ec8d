"""Starting a room, and closing one that has been replaced."""

from itertools import islice

from msgspec import Struct

from cairn.cluster.outbox import post
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event
from cairn.protocol.identifiers import is_room_id
from cairn.protocol.power import privileged_creators, with_integer_levels
from cairn.protocol.versions import room_version
from cairn.rooms.actions.sending import room_of_member, set_state
from cairn.rooms.registry import create_room, open_room, require_room
from cairn.rooms.room import Room
from cairn.rooms.views.cards import ENCRYPTION_KEY
from cairn.rooms.views.successors import carry_over

TOMBSTONE = "m.room.tombstone"
CANONICAL_ALIAS = "m.room.canonical_alias"
MEGOLM = {"algorithm": "m.megolm.v1.aes-sha2"}
SETTINGS_PER_STEP, STEP_BYTES = 50, 256 << 10
"""So that a fault leaves a new room with all of its first state or none, unless that is huge."""
BANS_PER_PAGE, PAGE_BYTES = 500, 1 << 20
_INHERITED = (
    names.POWER_LEVELS,
    names.JOIN_RULES,
    names.HISTORY_VISIBILITY,
    names.SERVER_ACL,
    CANONICAL_ALIAS,
    "m.room.avatar",
    "m.room.encryption",
    "m.room.guest_access",
    "m.room.name",
    "m.room.topic",
    "m.space.child",
    "m.space.parent",
)


class Setting(Struct, array_like=True):
    type: str
    state_key: str
    content: bytes


class Legacy(Struct):
    """What a room hands on to its replacement."""

    create: Event
    creators: list[str]
    last_event_id: str
    settings: list[Setting]
    replacement: str | None
    """The room that its tombstone names."""


@command("rooms.found_room")
def found_room(shard: Shard, room_id: str, create: Event, version: str) -> bool:
    """False if the ID is taken, as when one user makes two like rooms in one millisecond."""
    if open_room(shard, room_id) is not None:
        return False
    create_room(shard, create, room_version(version))
    return True


@command("rooms.apply_settings")
def apply_settings(shard: Shard, room_id: str, sender: str, settings: list[Setting]) -> None:
    room = require_room(shard, room_id)
    with room.writing():
        count = size = 0
        for setting in settings:
            set_state(room, sender, setting.type, setting.state_key, decode_object(setting.content))
            count, size = count + 1, size + len(setting.content)
            if count >= SETTINGS_PER_STEP or size >= STEP_BYTES:
                count = size = 0
                shard.pause()


@operation("rooms.legacy_of")
def legacy_of(shard: Shard, room_id: str, sender: str) -> Legacy:
    """Refuses a sender who may not replace the room."""
    room = require_room(shard, room_id)
    with room.writing():
        room.build(sender, TOMBSTONE, {"replacement_room": "!new:room"}, "")
        create = room.event(room.state_number(names.CREATE_KEY))
        settings = [
            Setting(*key, encode_canonical(content))
            for type in _INHERITED
            for key, number in room.state_items(type=type)
            # A redaction empties the event, but the room stays encrypted.
            if (content := room.event(number).content or (MEGOLM if key == ENCRYPTION_KEY else {}))
        ]
        creators = privileged_creators(create, room.version)
        return Legacy(create, creators, room.extremities[0], settings, _replacement_of(room))


@operation("rooms.bans_of")
def bans_of(shard: Shard, room_id: str, after: str | None) -> list[Setting]:
    room, bans, size = require_room(shard, room_id), [], 0
    for user_id, number in islice(room.members("ban", after=after), BANS_PER_PAGE):
        bans.append(Setting(names.MEMBER, user_id, encode_canonical(room.event(number).content)))
        if (size := size + len(bans[-1].content)) > PAGE_BYTES:
            break
    return bans


@command("rooms.retire_room")
def retire_room(shard: Shard, room_id: str, sender: str, replacement: str) -> str:
    """Point to the replacement, and as far as the sender may, stop further talk.

    Gives the room that it then points to: of two upgrades at once, the first to get here stands.
    """
    room = room_of_member(shard, room_id)
    with room.writing():
        if (earlier := _replacement_of(room)) not in (None, replacement):
            return str(earlier)
        notice = {"body": "This room has been replaced", "replacement_room": replacement}
        set_state(room, sender, TOMBSTONE, "", notice)
        if earlier is None:  # The tombstone causes this too, but only after the reply.
            post(shard, carry_over, sender, room_id, replacement)
        levels = room.power_levels()
        floor = max(50, levels.needed("users_default") + 1)
        raised = {key: max(floor, levels.needed(key)) for key in ("events_default", "invite")}
        old = with_integer_levels(levels.event.content if levels.event else {})
        # A room's first power levels would take its creator's power away.
        changes = {names.POWER_LEVELS: old | raised} if levels.event else {}
        if room.state_number((CANONICAL_ALIAS, "")):
            changes = {CANONICAL_ALIAS: {}} | changes
        for type, content in changes.items():
            try:
                set_state(room, sender, type, "", content)
            except MatrixError:
                continue
        return replacement


@operation("rooms.creation_of")
def creation_of(shard: Shard, room_id: str) -> Event | None:
    room = open_room(shard, room_id)
    return room.state_event(names.CREATE_KEY) if room else None


def _replacement_of(room: Room) -> str | None:
    tombstone = room.state_event((TOMBSTONE, ""))
    named = tombstone.content.get("replacement_room") if tombstone else None
    return named if is_room_id(named) else None

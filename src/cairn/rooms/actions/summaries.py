"""What a room shows to those who have not joined: in the directory, in spaces, in previews."""

from msgspec import Raw, Struct, json

from cairn.cluster.client import Cluster
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.client_format import stripped_event
from cairn.protocol.identifiers import is_room_id
from cairn.rooms.actions.restricted import admitting_rooms
from cairn.rooms.registry import open_room
from cairn.rooms.room import Room
from cairn.rooms.servers import is_allowed
from cairn.rooms.unverified.precautions import visibility_in
from cairn.rooms.views.summary import setting

SPACE_CHILD = "m.space.child"
MAX_CHILDREN, MAX_CHILDREN_BYTES = 2000, 4 << 20
MAX_NAME_CHARACTERS = 200
MAX_TEXT_CHARS, MAX_ALLOWED_ROOMS = 2048, 100
"""Summaries are listed by the hundred, so each must be small whatever its room holds."""


class Summary(Struct, omit_defaults=True):
    """The specification's published room chunk."""

    room_id: str
    num_joined_members: int
    world_readable: bool
    guest_can_join: bool
    name: str | None = None
    topic: str | None = None
    avatar_url: str | None = None
    canonical_alias: str | None = None
    join_rule: str | None = None
    room_type: str | None = None
    room_version: str | None = None
    encryption: str | None = None
    allowed_room_ids: list[str] = []
    children_state: list[Raw] | None = None
    """As text, since parsed JSON can take 25 times as much."""
    membership: str | None = None

    def links_bytes(self) -> int:
        return sum(map(len, self.children_state or ()))

    def is_open(self) -> bool:
        return self.world_readable or self.join_rule in ("public", "knock", "knock_restricted")


async def read_summary(
    cluster: Cluster, room_id: str, viewer: str, *, with_children: bool
) -> Summary | None:
    """None unless we are in the room. The caller decides whether the viewer may see the result.

    The viewer is a user or a server, and `membership` is theirs.
    """
    found = await cluster.call(describe_room, room_id, viewer, with_children)
    return None if found is None else json.decode(found, type=Summary)


@operation("rooms.describe_room")
def describe_room(shard: Shard, room_id: str, viewer: str, with_children: bool) -> bytes | None:
    """As JSON, since a link in an old room may hold an integer that MessagePack cannot."""
    room = open_room(shard, room_id)
    if room is None or not room.is_joined:
        return None
    summary = summarise(room)
    if viewer.startswith("@"):
        summary.membership = room.membership(viewer)
    elif not federates(room) or not is_allowed(room, viewer):
        return None
    elif viewer in room.joined_servers:
        summary.membership = "join"
    elif next(room.members("invite", viewer), None):
        summary.membership = "invite"
    if with_children:
        summary.children_state = _children(room) if summary.room_type == "m.space" else []
    return json.encode(summary)


def is_world_readable(room: Room) -> bool:
    return visibility_in(room, None) == "world_readable"


def summarise(room: Room) -> Summary:
    return Summary(
        room_id=room.room_id,
        num_joined_members=room.member_count("join"),
        world_readable=is_world_readable(room),
        guest_can_join=state_text(room, "m.room.guest_access", "guest_access") == "can_join",
        name=state_text(room, "m.room.name", "name"),
        topic=state_text(room, "m.room.topic", "topic"),
        avatar_url=state_text(room, "m.room.avatar", "url"),
        canonical_alias=state_text(room, "m.room.canonical_alias", "alias"),
        join_rule=state_text(room, names.JOIN_RULES, "join_rule"),
        room_type=state_text(room, names.CREATE, "type"),
        room_version=room.version.identifier,
        encryption=state_text(room, "m.room.encryption", "algorithm"),
        allowed_room_ids=list(filter(is_room_id, admitting_rooms(room) or ()))[:MAX_ALLOWED_ROOMS],
    )


def state_text(room: Room, type: str, field: str) -> str | None:
    return (setting(room, type, field) or "")[:MAX_TEXT_CHARS] or None


def federates(room: Room) -> bool:
    return room.event(room.state_number(names.CREATE_KEY)).content.get("m.federate", True) is True


def _children(room: Room) -> list[Raw]:
    children: list[Raw] = []
    size = 0
    for _, number in room.state_items(type=SPACE_CHILD):
        event = room.event(number)
        if (via := event.content.get("via")) and isinstance(via, list):
            link = stripped_event(event) | {"origin_server_ts": event.origin_server_ts}
            children.append(Raw(json.encode(link)))
            size += len(event.json)
        if len(children) == MAX_CHILDREN or size > MAX_CHILDREN_BYTES:
            break
        room.shard.pause()
    return children


@operation("rooms.name_of")
def name_of(shard: Shard, room_id: str) -> str | None:
    """Only for the few rooms that are listed, as it may unpack a block."""
    if (room := open_room(shard, room_id)) is None:
        return None
    name = state_text(room, "m.room.name", "name")
    name = name or state_text(room, "m.room.canonical_alias", "alias")
    return name and name[:MAX_NAME_CHARACTERS]

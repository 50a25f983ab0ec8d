"""Rooms as the server's admins see them."""

from itertools import islice

from msgspec import Struct

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.protocol import names
from cairn.protocol.client_format import client_json
from cairn.protocol.errors import too_large
from cairn.rooms.actions.listings import PUBLISHED
from cairn.rooms.actions.summaries import federates, state_text, summarise
from cairn.rooms.registry import open_room, require_room, room_ids
from cairn.rooms.room import Room

MEMBERS_PER_PAGE, ROOMS_PER_PAGE = 2000, 250
MAX_STATE_BYTES = 32 << 20


class Particulars(Struct):
    """In the form that Synapse's admin API gives, with `events` added."""

    room_id: str
    name: str | None
    topic: str | None
    canonical_alias: str | None
    joined_members: int
    joined_local_members: int
    version: str
    creator: str
    encryption: str | None
    public: bool
    join_rules: str | None
    room_type: str | None
    federatable: bool
    guest_access: str | None
    history_visibility: str | None
    state_events: int
    events: int


@operation("rooms.list_rooms")
def list_rooms(shard: Shard, index: int, after: str) -> list[Particulars]:
    """A page, by room ID. It is short only at the end."""
    found = []
    for room_id in room_ids(shard, after):
        if (room := open_room(shard, room_id)) is not None:
            found.append(_particulars(room))
        if len(found) == ROOMS_PER_PAGE:
            break
        shard.pause()
    return found


@operation("rooms.room_particulars")
def room_particulars(shard: Shard, room_id: str) -> Particulars:
    return _particulars(require_room(shard, room_id))


@operation("rooms.joined_users")
def joined_users(shard: Shard, room_id: str, server: str | None, after: str | None) -> list[str]:
    members = require_room(shard, room_id).members("join", server, after)
    return [user_id for user_id, _ in islice(members, MEMBERS_PER_PAGE)]


@operation("rooms.whole_state")
def whole_state(shard: Shard, room_id: str) -> list[bytes]:
    room, events, size = require_room(shard, room_id), [], 0
    for _, number in room.state_items(room.head.current):
        events.append(client_json(room.event(number)))
        if (size := size + len(events[-1])) > MAX_STATE_BYTES:
            raise too_large("The room's state is too large to list in one reply")
        shard.pause()
    return events


def _count_state(room: Room) -> int:
    count = sum(room.head.member_counts.values())
    for _ in room.state_items(room.head.current, without_members=True):
        count += 1
        room.shard.pause()
    return count


def _particulars(room: Room) -> Particulars:
    summary = summarise(room)
    return Particulars(
        room_id=room.room_id,
        name=summary.name,
        topic=summary.topic,
        canonical_alias=summary.canonical_alias,
        joined_members=summary.num_joined_members,
        joined_local_members=room.joined_servers.get(room.shard.server_name, 0),
        version=room.version.identifier,
        creator=room.event(room.state_number(names.CREATE_KEY)).sender,
        encryption=summary.encryption,
        public=PUBLISHED.get(room.shard, room.room_id) is not None,
        join_rules=summary.join_rule,
        room_type=summary.room_type,
        federatable=federates(room),
        guest_access=state_text(room, "m.room.guest_access", "guest_access"),
        history_visibility=state_text(room, "m.room.history_visibility", "history_visibility"),
        state_events=_count_state(room),
        events=room.last_number,
    )

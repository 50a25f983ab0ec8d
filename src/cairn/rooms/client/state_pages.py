"""A room's state for one user, a page at a time, since a room can have millions of members."""

from itertools import islice

import msgspec

from cairn.cluster.operations import operation
from cairn.cluster.shard import Shard
from cairn.protocol import names
from cairn.protocol.client_format import client_json
from cairn.protocol.errors import forbidden
from cairn.protocol.names import StateKey
from cairn.rooms.client.cursors import cursor_from
from cairn.rooms.client.news import Viewer
from cairn.rooms.client.rendering import raw_content
from cairn.rooms.client.sight import Sight, look_into, not_in_room
from cairn.rooms.model import Checkpoint, StateVersion
from cairn.rooms.registry import require_room

PAGE_EVENTS = 2000
PAGE_BYTES = 2 << 20


class Selection(msgspec.Struct, array_like=True):
    only_members: bool = False
    membership: str | None = None
    not_membership: str | None = None
    at: str | None = None
    """A pagination token."""

    def allows(self, membership: str | None) -> bool:
        """With both conditions given, the specification asks for either to hold."""
        if self.membership is not None and membership == self.membership:
            return True
        if self.not_membership is not None:
            return membership != self.not_membership
        return self.membership is None


Resume = tuple[StateVersion, StateKey]


class StatePage(msgspec.Struct, array_like=True):
    events: list[bytes] = []
    resume: Resume | None = None
    """Every page is of the same state, however the room changes meanwhile."""
    cut: Checkpoint | None = None
    """Set, with no events, if the state that was asked for is no longer known."""


@operation
def read_state(
    shard: Shard, room_id: str, user_id: str, selection: Selection, resume: Resume | None
) -> StatePage:
    sight, readable = look_into(shard, room_id, Viewer(user_id))
    room, page, size = sight.room, StatePage(), 0
    state, after = resume or (_state_at(sight, readable, selection.at), None)
    if state is None:
        return StatePage(cut=room.checkpoint)
    kind = names.MEMBER if selection.only_members else None
    for count, (key, number) in enumerate(room.state_items(state, type=kind, after=after), 1):
        if not selection.only_members or selection.allows(room.graph.node(number).membership):
            page.events.append(client_json(room.event(number)))
            size += len(page.events[-1])
        if count == PAGE_EVENTS or size > PAGE_BYTES:
            page.resume = (state, key)
            break
        shard.pause()
    return page


@operation
def read_state_event(
    shard: Shard, room_id: str, user_id: str, key: StateKey, whole: bool
) -> bytes | None:
    sight, state = look_into(shard, room_id, Viewer(user_id))
    if (event := sight.room.state_event(key, state)) is None:
        return None
    return client_json(event) if whole else bytes(raw_content(event))


@operation
def read_joined(
    shard: Shard, room_id: str, user_id: str, after: str | None
) -> tuple[list[bytes], str | None]:
    """Members of a JSON object from user ID to profile, and the user to go on from."""
    sight, _ = look_into(shard, room_id, Viewer(user_id))
    if not sight.is_joined:
        raise not_in_room()
    members = list(islice(sight.room.members("join", after=after), PAGE_EVENTS))
    profiles = []
    for member, number in members:
        content = sight.room.event(number).content
        profile = {
            name: value if isinstance(value := content.get(field), str) else None
            for name, field in (("display_name", "displayname"), ("avatar_url", "avatar_url"))
        }
        profiles.append(msgspec.json.encode({member: profile})[1:-1])
        shard.pause()
    return profiles, members[-1][0] if len(members) == PAGE_EVENTS else None


@operation
def space_children(shard: Shard, room_id: str) -> list[str]:
    """The caller must know that its user is in the space."""
    room = require_room(shard, room_id)
    links = islice(room.state_items(type="m.space.child"), PAGE_EVENTS)
    return [child for (_, child), number in links if room.event(number).content.get("via")]


def _state_at(sight: Sight, readable: StateVersion, token: str | None) -> StateVersion | None:
    room = sight.room
    if token is None:
        return readable
    cursor = cursor_from(room, token)
    if readable != room.current and cursor >= room.cursor_at(sight.standing.left_position):
        return readable
    if cursor >= room.end:
        return room.current
    state: StateVersion | None = None
    if token.startswith("p"):
        state = room.state_at(int(token[1:]))
    elif entries := room.timeline(cursor, 1, backwards=True).entries:
        state = entries[0].state_after
    elif entries := room.timeline(cursor, 1, backwards=False).entries:
        state = entries[0].state_before if cursor >= room.cut else None
    if state is not None and not sight.sees_state(state):
        raise forbidden("You may not see the room as it was then")
    return state

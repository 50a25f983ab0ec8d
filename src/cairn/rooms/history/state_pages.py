"""A room's state for one user, a page at a time, since a room can have millions of members.

A state is listed by key, but its events are read by number, so that each packed block is unpacked
once rather than once for each member in it.
"""

from collections.abc import Iterator
from itertools import chain, islice

import msgspec

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS
from cairn.protocol import names
from cairn.protocol.errors import forbidden
from cairn.protocol.names import StateKey
from cairn.rooms.history.cursors import cursor_from, position_from
from cairn.rooms.history.listing import listed_events, listed_profiles
from cairn.rooms.model import Checkpoint, Cursor, StateVersion
from cairn.rooms.past.past_states import PastState
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.store.history import LAST_TRUNK_VERSION
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.rendering import raw_content, with_room_id
from cairn.rooms.views.sight import Sight, look_into, not_in_room

PAGE_EVENTS = 1280
"""Usually under 512 kB, above which every copy is mapped afresh and faulted in page by page."""
MAX_CHILDREN = 2000
PAGE_BYTES = 2 << 20
LISTED_EVENTS = 20_000


class Selection(msgspec.Struct, array_like=True):
    only_members: bool = False
    membership: str | None = None
    not_membership: str | None = None
    at: str | None = None
    """A pagination token."""
    as_profiles: bool = False
    """Members of a JSON object from user ID to profile, in place of events."""
    state: PastState | None = None
    """Replaces `at`. Only for a state that a shard has named, having checked the reader."""
    members: list[str] | None = None
    """If given, no other members are listed."""

    def lists(self, key: StateKey) -> bool:
        if key[0] != names.MEMBER:
            return not self.only_members
        return self.members is None or key[1] in self.members

    def allows(self, membership: str | None) -> bool:
        """With both conditions given, the specification asks for either to hold."""
        if self.membership is not None and membership == self.membership:
            return True
        if self.not_membership is not None:
            return membership != self.not_membership
        return self.membership is None


Resume = tuple[PastState, StateKey]


class StatePage(msgspec.Struct, array_like=True):
    events: list[bytes] = []
    numbers: list[int] = []
    """Listed, in rising order, but left for `read_listed`."""
    resume: Resume | None = None
    """Every page is of the same state, however the room changes meanwhile."""
    cut: Checkpoint | None = None
    """Set, with no events, if the state that was asked for is no longer known."""


@operation("rooms.read_state")
def read_state(
    shard: Shard, room_id: str, user_id: str, selection: Selection, resume: Resume | None
) -> StatePage:
    sight, readable = look_into(shard, room_id, Viewer(user_id))
    room = sight.room
    if selection.as_profiles and not sight.is_joined:
        raise not_in_room()
    state, after = resume or (selection.state or _state_at(sight, readable, selection.at), None)
    if state is None:
        return StatePage(cut=sight.checkpoint(room.checkpoint))
    page = StatePage()
    for numbers, last in _listing(room, state.version, selection, after):
        page.numbers += numbers
        if len(page.numbers) >= LISTED_EVENTS and last is not None:
            page.resume = (state, last)
            break
        shard.pause()
    if amendments := state.amendments(room):
        wrong = {old for old, _ in amendments.values()}
        page.numbers = [number for number in page.numbers if number not in wrong]
        for key, (_, new) in () if resume else amendments.items():
            if selection.lists(key) and selection.allows(room.history.membership(key, new)):
                page.numbers.append(new)
    page.numbers.sort()
    if resume is None and len(page.numbers) <= PAGE_EVENTS:
        page.events = _render(room, selection, page.numbers)
        own = state.number(room, key := (names.MEMBER, user_id))
        if own in page.numbers[: len(page.events)] and not selection.as_profiles:
            json = with_room_id(sight.render_state(key, own).json, room_id)
            page.events[page.numbers.index(own)] = json
        del page.numbers[: len(page.events)]
    return page


@operation("rooms.read_listed")
def read_listed(
    shard: Shard, room_id: str, user_id: str, selection: Selection, numbers: list[int]
) -> list[bytes]:
    """The first so many, for numbers from `read_state`, which checked the reader.

    `user_id` says only whose turn the call takes.
    """
    with shard.in_background():
        return _render(require_room(shard, room_id), selection, numbers)


@operation("rooms.read_state_event")
def read_state_event(
    shard: Shard, room_id: str, user_id: str, key: StateKey, whole: bool
) -> bytes | None:
    sight, state = look_into(shard, room_id, Viewer(user_id))
    room = sight.room
    if not (number := state.number(room, key)):
        return None
    if whole:
        return with_room_id(sight.render_state(key, number).json, room_id)
    return bytes(raw_content(room.events.event_of_type(key[0], number)))


@operation("rooms.space_children")
def space_children(shard: Shard, room_id: str) -> list[str]:
    """The caller must know that its user is in the space."""
    room = require_room(shard, room_id)
    links = islice(room.state_items(type="m.space.child"), MAX_CHILDREN)
    return [child for (_, child), number in links if room.event(number).content.get("via")]


def _listing(
    room: Room, state: StateVersion, selection: Selection, after: StateKey | None
) -> Iterator[tuple[list[int], StateKey | None]]:
    """Batches of the selected events, each with the key to go on after."""
    kind = names.MEMBER if selection.only_members else None
    if selection.as_profiles:
        members = room.members("join", after=None if after is None else after[1])
        while joined := list(islice(members, PAGE_ROWS)):
            yield [number for _, number in joined], (names.MEMBER, joined[-1][0])
    elif state > LAST_TRUNK_VERSION or selection.members is not None:
        is_lazy, membership = selection.members is not None, room.history.membership
        if selection.members and after is None:
            named = (room.state_number((names.MEMBER, user), state) for user in selection.members)
            yield [number for number in named if number], None
        items = room.state_items(state, type=kind, without_members=is_lazy, after=after)
        takes_all = selection.membership is selection.not_membership is None
        while some := list(islice(items, PAGE_ROWS)):
            numbers = [n for key, n in some if takes_all or selection.allows(membership(key, n))]
            yield numbers, some[-1][0]
    else:
        while True:
            numbers, after = room.history.numbers_page(state, kind, after, selection.allows)
            yield numbers, after
            if after is None:
                return


def _render(room: Room, selection: Selection, numbers: list[int]) -> list[bytes]:
    """As many as fit in one answer, and at least one."""
    if selection.as_profiles:
        batches = listed_profiles(room, numbers)
    else:
        batches = listed_events(room, numbers, with_room_id=True)
    parts, size = [], 0
    for part in chain.from_iterable(batches):
        parts.append(part)
        if (size := size + len(part)) > PAGE_BYTES:
            break
    return parts


def _state_at(sight: Sight, readable: PastState, token: str | None) -> PastState | None:
    room = sight.room
    if token is None:
        return readable
    cursor = cursor_from(room, token)
    if readable.version != room.current and cursor >= room.cursor_at(sight.standing.left_position):
        return readable
    if cursor >= room.end:
        return PastState(room.current)
    if token.startswith("p"):
        version = room.state_at(position := position_from(room, token))
        state = None if version is None else PastState.at_position(room, version, position)
    else:
        state = _state_at_cursor(room, cursor)
    if state is not None and not sight.sees_state(state):
        raise forbidden("You may not see the room as it was then")
    return state


def _state_at_cursor(room: Room, cursor: Cursor) -> PastState | None:
    if entries := room.timeline(cursor, 1, backwards=True).entries:
        entry, version = entries[0], entries[0].state_after
    elif cursor >= room.cut and (entries := room.timeline(cursor, 2, backwards=False).entries):
        entry, version = entries[0], entries[0].state_before
        if entry.event.type == names.CREATE:
            # To a client, a room begins with its creator in it.
            entry, version = entries[-1], entries[-1].state_after
    else:
        return None
    return None if version is None else PastState.at_event(room, version, entry.number)

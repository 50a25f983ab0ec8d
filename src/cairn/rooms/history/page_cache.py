"""Stretches of a timeline, rendered once for all the members who page through them.

After an outage every member of a room fills the same gap. Judged and rendered for each of them,
its events would be served little faster than new ones come, and members would never catch up.
A leaf is made by the first who fills a gap with it, or else when a second user comes to it. So one
who scrolls back alone pays nothing for this.
"""

from bisect import bisect_left
from collections.abc import Sequence
from dataclasses import dataclass, field
from operator import attrgetter
from weakref import WeakKeyDictionary

from msgspec import Struct

from cairn.protocol.names import MEMBER
from cairn.rooms.model import EMPTY_STATE, START, Cursor, Entry, StateVersion
from cairn.rooms.past.past_states import PastState, restored_keys
from cairn.rooms.relations import bundle_of, on_bundle_change
from cairn.rooms.room import Room
from cairn.rooms.store.cache import new_owner
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.views.rendering import render_entry
from cairn.rooms.views.sight import Sight, is_withheld
from cairn.runtime.cache import GenerationalCache
from cairn.runtime.memory import MIB, MemoryClass

LEAF_SLOTS = 64
MAX_LEAF_ROWS = 2 * LEAF_SLOTS
"""History that is fetched into a gap all shares one slot."""
MAX_LEAF_CHANGES = 4096
MAX_PRINT_BYTES = 8 << 10
_LEAF_BYTES, _PRINT_BYTES = 500, 400
_cursor = attrgetter("cursor")


class Print(Struct, gc=False):
    """An event as it is shown."""

    json: bytes
    """Empty in a leaf, if the event must be judged for each reader."""
    number: int
    cursor: Cursor
    position: int
    depth: int
    sender: str
    origin_server_ts: int
    state_after: StateVersion | None


def print_of(entry: Entry, json: bytes) -> Print:
    event, place = entry.event, (entry.number, entry.cursor or START, entry.position)
    return Print(json, *place, event.depth, event.sender, event.origin_server_ts, entry.state_after)


@dataclass(slots=True)
class _Leaf:
    first_reader: str
    is_tried: bool = False
    is_stale: bool = False
    prints: list[Print] | None = None
    state: StateVersion = EMPTY_STATE
    """Whoever is joined here is joined at every event, apart from the `exceptions`."""
    exceptions: set[str] = field(default_factory=set)

    def weight(self) -> int:
        prints = sum(len(each.json) + _PRINT_BYTES for each in self.prints or ())
        return _LEAF_BYTES + prints + _PRINT_BYTES * len(self.exceptions)


_leaves: GenerationalCache[tuple[int, int, int], _Leaf] = GenerationalCache(
    MemoryClass("pages of timelines", 48 * MIB), _Leaf.weight
)
_owners: WeakKeyDictionary[Room, int] = WeakKeyDictionary()


def shared_page(
    sight: Sight, start: Cursor, limit: int, backwards: bool, stop: Cursor | None
) -> tuple[Sequence[Print | Entry], Cursor | None] | None:
    """Like `Room.timeline`, for a stretch with no gap or cut. Entries are yet to be judged.

    None if the page must be read from the room.
    """
    room, viewer = sight.room, sight.viewer
    is_boundary = len(start) == NUMBER_BYTES
    index = (int.from_bytes(start[:NUMBER_BYTES]) - (backwards and is_boundary)) // LEAF_SLOTS
    if not _is_whole(room, index):
        return None
    low, high = _bounds(index)
    if not low <= start <= high:
        return None
    before = room.order.insertions, room.head.cut
    leaf = _leaf_for(room, index, viewer.user_id, is_filling=backwards and stop is not None)
    if leaf.prints is None or viewer.user_id in leaf.exceptions:
        return None
    if room.membership(viewer.user_id, leaf.state) != "join":
        return None
    prints, onward = _slice(leaf.prints, start, limit, backwards, stop, low if backwards else high)
    personal = viewer.ignored | {viewer.user_id}
    items = [p if p.json and p.sender not in personal else room.entry(p.number) for p in prints]
    if leaf.is_stale or before != (room.order.insertions, room.head.cut):
        return None
    return list(filter(None, items)), onward


def _is_whole(room: Room, index: int) -> bool:
    is_held = room.head.cut < index * LEAF_SLOTS <= room.head.last_slot - LEAF_SLOTS
    return is_held and not room.order.gaps(*_bounds(index), 1)


def _bounds(index: int) -> tuple[Cursor, Cursor]:
    first = index * LEAF_SLOTS
    return first.to_bytes(NUMBER_BYTES), (first + LEAF_SLOTS).to_bytes(NUMBER_BYTES)


def _slice(
    prints: list[Print],
    start: Cursor,
    limit: int,
    backwards: bool,
    stop: Cursor | None,
    edge: Cursor,
) -> tuple[list[Print], Cursor | None]:
    is_last = stop is not None and (stop >= edge if backwards else stop <= edge)
    far = stop if stop is not None and is_last else edge
    here, there = (bisect_left(prints, cursor, key=_cursor) for cursor in (start, far))
    found = prints[there:here][::-1] if backwards else prints[here:there]
    if len(found) <= limit:
        return found, None if is_last else edge
    last = found[limit - 1].cursor
    return found[:limit], last if backwards else last + b"\0"


def _key(room: Room, index: int) -> tuple[int, int, int]:
    if (owner := _owners.get(room)) is None:
        owner = _owners[room] = new_owner()
    return owner, room.order.insertions + room.head.restorations, index


def _leaf_for(room: Room, index: int, user_id: str, is_filling: bool) -> _Leaf:
    key = _key(room, index)
    if (leaf := _leaves.get(key)) is None or leaf.is_stale:
        _leaves.put(key, leaf := _Leaf(user_id))
    if not leaf.is_tried and (is_filling or leaf.first_reader != user_id):
        with room.shard.lock((_Leaf, key)):
            if not leaf.is_tried:
                _fill(room, leaf, index)
                leaf.is_tried = True
                _leaves.charge(leaf.weight())
    return leaf


def _fill(room: Room, leaf: _Leaf, index: int) -> None:
    low, high = _bounds(index)
    page = room.timeline(low, MAX_LEAF_ROWS, backwards=False, stop=high)
    states = {entry.state_before for entry in page.entries if entry.state_before is not None}
    if page.next is not None or page.cut or not states:
        return
    if (varying := room.history.keys_varying(states, MAX_LEAF_CHANGES)) is None:
        return
    varying.update(e.event.key for e in page.entries if e.event.state_key is not None)
    if any(PastState.at_event(room, EMPTY_STATE, each.number).event for each in page.entries):
        varying.update(restored_keys(room))
    ours = ":" + room.shard.server_name
    leaf.exceptions = {user for kind, user in varying if kind == MEMBER and user.endswith(ours)}
    leaf.state = min(states)
    leaf.prints = [print_of(entry, _common_json(room, entry)) for entry in page.entries]


def _common_json(room: Room, entry: Entry) -> bytes:
    event = entry.event
    has_moved = room.head.moves and room.order.moves_of(entry.number)
    is_changeable = has_moved or event.redacts or entry.redacted_by or is_withheld(room, entry)
    if is_changeable or entry.state_before is None or len(event.json) > MAX_PRINT_BYTES:
        return b""
    if event.state_key is None and bundle_of(room, event.event_id) is not None:
        return b""
    return render_entry(room, entry, {"membership": "join"}, with_room_id=True)


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    if target.event.state_key is None:
        _forget(room, target.cursor)
    else:
        _owners.pop(room, None)  # Its content is also shown with whatever replaced it.


@on_bundle_change
def _forget_bundled(room: Room, event_id: str) -> None:
    if room in _owners and (record := room.events.find(event_id)):
        _forget(room, room.events.cursor(record))


def _forget(room: Room, cursor: Cursor | None) -> None:
    if cursor and room in _owners:
        index = int.from_bytes(cursor[:NUMBER_BYTES]) // LEAF_SLOTS
        if (leaf := _leaves.get(_key(room, index))) is not None:
            leaf.is_stale = True

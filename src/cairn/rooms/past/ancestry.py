"""Whether one event descends from another, by following parents down to the other's depth.

The walk stops at each multiple of `STRIDE` in depth. What lies between two stops is read once,
for all the events above it and all the ancestors below, until the next event goes into a gap.
"""

from collections.abc import Callable
from dataclasses import dataclass

from cairn.protocol.events import Event
from cairn.rooms.past import edges
from cairn.rooms.past.amended_states import RESTORED
from cairn.rooms.store.record import KEPT, PLACED
from cairn.rooms.stored_room import StoredRoom
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

STRIDE = 64
_EVENT_BYTES = 250

Front = frozenset[tuple[int, str]]
"""Where all lines of parents have got to, as depths and IDs."""


@dataclass(slots=True, frozen=True)
class _Stride:
    front: Front
    restored: frozenset[str]
    """The late-verified events that were met on the way."""
    ends: Front
    """The ancestors whose own parents are unknown, each with the depth of a child."""


def _weigh(_: object, stride: _Stride) -> int:
    return _EVENT_BYTES * (3 + 2 * len(stride.front) + len(stride.restored) + len(stride.ends))


_strides: Cache[tuple[int, int, Front], _Stride] = Cache(
    MemoryClass("strides through ancestors", 4 * MIB), _weigh
)
_walks: Cache[tuple[int, int, str], _Stride] = Cache(
    MemoryClass("walks through ancestors", 4 * MIB), _weigh
)


def descends(
    room: StoredRoom, event: Event, ancestor: Event, is_behind: Callable[[str], bool]
) -> bool:
    """From a late-verified event. `is_behind` decides where a line of parents ends. Pauses."""
    key = room.history.owner, _revision(room), event.event_id
    start = frozenset([(event.depth, event.event_id)])
    walk = _walks.get(key) or _Stride(start, frozenset(), frozenset())
    if _depth_of(walk.front) >= ancestor.depth:
        walk = _walks[key] = _go_on(room, walk, ancestor.depth)
    ends = (event_id for depth, event_id in walk.ends if depth > ancestor.depth)
    return ancestor.event_id in walk.restored or any(map(is_behind, ends))


def _revision(room: StoredRoom) -> int:
    return room.order.insertions + room.head.restorations


def _depth_of(front: Front) -> int:
    return max(front, default=(-1, ""))[0]


def _go_on(room: StoredRoom, walk: _Stride, depth: int) -> _Stride:
    """Until every line is below that depth."""
    front, met, ends = walk.front, set(walk.restored), set(walk.ends)
    while _depth_of(front) >= depth:
        level = _depth_of(front) // STRIDE * STRIDE
        above = frozenset(each for each in front if each[0] >= level)
        if (stride := _strides.get(key := (room.history.owner, _revision(room), above))) is None:
            stride = _strides[key] = _follow(room, above, level)
        front = front - above | stride.front
        met |= stride.restored
        ends |= stride.ends
        room.shard.pause()
    return _Stride(front, frozenset(met), frozenset(ends))


def _follow(room: StoredRoom, start: Front, level: int) -> _Stride:
    """To the nearest ancestors below a depth."""
    pending = [event_id for _, event_id in start]
    child_depths = {event_id: depth + 1 for depth, event_id in start}
    front, met, ends = set(), set(), set()
    while pending:
        room.shard.pause()
        record = room.events.find(event_id := pending.pop())
        if record and record.flags & KEPT and RESTORED.get(room.shard, room.room_id, record.number):
            met.add(event_id)
        edge = None if record and record.flags & PLACED else edges.edge_at(room, event_id)
        if edge is None and record and (entry := room.entry(record.number)):
            edge = edges.Edge(entry.event.depth, entry.event.prev_events)
        if edge is None or edge.omissions is not None:
            ends.add(event_id)
        elif edge.depth < level:
            front.add((edge.depth, event_id))
        else:
            pending += set(edge.parents).difference(child_depths)
            for parent in edge.parents:
                child_depths[parent] = min(edge.depth, child_depths.get(parent, edge.depth))
    return _Stride(frozenset(front), frozenset(met), frozenset((child_depths[e], e) for e in ends))

"""Whether one event descends from another, by following parents down to the other's depth.

The walk stops at each multiple of `STRIDE` in depth. Parents never change, so what lies between
two stops is read once, for all the events above it and all the ancestors below.
"""

from bisect import bisect_right
from dataclasses import dataclass

from cairn.protocol.events import Event
from cairn.rooms.stored_room import StoredRoom
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

STRIDE = 64
MAX_STOPS = 1024
MAX_STRIDE_EVENTS = 256
_EVENT_BYTES = 250

Front = frozenset[tuple[int, str]]
"""Where all lines of parents have got to, as depths and IDs."""


@dataclass(slots=True)
class _Walk:
    stops: list[tuple[int, Front]]
    """Falling depths, each with the nearest ancestors that are no deeper."""
    is_stuck: bool = False


def _weigh_walk(_: object, walk: _Walk) -> int:
    return sum(_EVENT_BYTES * (1 + len(front)) for _, front in walk.stops)


_strides: Cache[tuple[int, int, Front], Front] = Cache(
    MemoryClass("strides through ancestors", 4 * MIB),
    lambda key, front: _EVENT_BYTES * (2 + len(key[2]) + len(front)),
)
_walks: Cache[tuple[int, int, str], _Walk] = Cache(
    MemoryClass("walks through ancestors", 4 * MIB), _weigh_walk
)


def may_descend(room: StoredRoom, event: Event, ancestor: Event) -> bool:
    """False only if all its lines of parents are known to lead past the other. Pauses."""
    if (start := _last_stop(room, event, ancestor.depth)) is None:
        return True
    front = _follow(room, start, ancestor.depth)
    return front is None or (ancestor.depth, ancestor.event_id) in front


def _last_stop(room: StoredRoom, event: Event, depth: int) -> Front | None:
    """The nearest above a depth. None if the way there is unknown, or too long."""
    key = room.history.owner, room.last_number, event.event_id
    walk = _walks.get(key) or _Walk([(event.depth, frozenset([(event.depth, event.event_id)]))])
    if _next_depth(walk.stops[-1][1]) >= depth and not walk.is_stuck:
        walk = _walks[key] = _go_on(room, walk, depth)
    index = bisect_right(walk.stops, -depth, key=lambda stop: -stop[0]) - 1
    front = walk.stops[max(index, 0)][1]
    return None if _next_depth(front) >= depth else front


def _go_on(room: StoredRoom, walk: _Walk, depth: int) -> _Walk:
    stops = list(walk.stops)
    while (level := _next_depth(front := stops[-1][1])) >= depth:
        if len(stops) > MAX_STOPS or len(front) > MAX_STRIDE_EVENTS:
            return _Walk(stops, is_stuck=True)
        above = frozenset(each for each in front if each[0] > level)
        if (below := _strides.get(key := (room.history.owner, level, above))) is None:
            if (below := _follow(room, above, level)) is None:
                return _Walk(stops, is_stuck=True)
            _strides[key] = below
        stops.append((level, front - above | below))
        room.shard.pause()
    return _Walk(stops)


def _next_depth(front: Front) -> int:
    return (max(front, default=(0, ""))[0] - 1) // STRIDE * STRIDE


def _follow(room: StoredRoom, start: Front, depth: int) -> Front | None:
    """The nearest ancestors that are no deeper than this. None if one on the way is missing."""
    reached = {each for each in start if each[0] <= depth}
    pending = [event_id for _, event_id in start - reached]
    seen = set(pending)
    while pending:
        record = room.events.find(event_id := pending.pop())
        entry = room.entry(record.number) if record else None
        if entry is None or len(seen) > MAX_STRIDE_EVENTS:
            return None
        if entry.event.depth <= depth:
            reached.add((entry.event.depth, event_id))
        else:
            pending += (new := set(entry.event.prev_events) - seen)
            seen |= new
    return frozenset(reached)

"""Soft-failing events that are backfilled into a gap, after their descendants.

The current state is no test for them: their sender may have left since. Nor is no test at all,
which would let a banned user speak through any gap. They are judged by the state that was current
when the gap opened, which is when they would have come.
"""

from collections.abc import Mapping

from cairn.rooms.model import EMPTY_STATE, Cursor, StateVersion
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import Arrival


def true_depth(room: StoredRoom, arrival: Arrival, known: Mapping[str, int]) -> int:
    """At least that of its parents, whatever it claims. `known` has the true depths of some."""
    event = arrival.event
    entries = filter(None, (room.entry(parent.number) for parent in arrival.parents))
    parents = (known.get(entry.event.event_id, entry.event.depth) for entry in entries)
    return max(event.depth, max(parents, default=0) + 1)


def state_before_gap(room: StoredRoom, place: Cursor) -> StateVersion:
    """What was current before the event arrived into whose slot `place` falls."""
    rows = room.order.rows(room.cut, place[:NUMBER_BYTES], 1, backwards=True)
    slot = int.from_bytes(rows[0][0][:NUMBER_BYTES]) if rows else room.head.cut
    return room.events.current_at(slot) or EMPTY_STATE


def first_possible_place(room: StoredRoom, place: Cursor, depth: int) -> Cursor:
    """The event may also lie in an earlier gap, such as the one before our join.

    It then comes before whatever followed that gap, and must not be held to it.
    """
    for gap in room.order.gaps(room.cut, place):
        room.shard.pause()
        for _, number in room.order.rows(gap.cursor, gap.cursor + b"\0", 1, backwards=False):
            if gap.missing and (child := room.entry(number)) and child.event.depth >= depth:
                return gap.cursor
    return place

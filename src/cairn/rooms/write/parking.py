"""Keeping the cost of an event bounded, however many forward extremities its room has.

Our members' events merge extremities, but in some rooms none of them may speak. So all but the
newest are *parked*: each moves from the head to a row of its own, and the head only counts those
that share a state. A parked extremity counts in the current state until an event descends from it.

Each different state costs time at every event, so `rooms.upkeep` merges them when there are many.
Where it cannot, an event that would add to them is at last soft-failed. So the current state is
always the true resolution of the extremities.
"""

from collections import Counter
from collections.abc import Iterable

from cairn.rooms.model import StateVersion
from cairn.rooms.past.amended_states import amended_after
from cairn.rooms.store.head import Head, Parked, Tip
from cairn.rooms.store.schema import PARKED
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import Arrival
from cairn.storage.engine import prefix_end

MAX_TIPS = 64
KEPT_TIPS = 32
MAX_STATES = 512
"""Resolving them takes memory that grows with the square of this."""
GROUP_BYTES = 4
TOO_MANY_FORKS = "The room has too many forks, and no member of this server may merge them"


def park_oldest(room: StoredRoom) -> None:
    """For a settled room with more than `MAX_TIPS`. The caller saves the head."""
    head = room.head
    own = head.own_tip.number if head.own_tip else 0
    oldest = [tip for tip in head.tips[:-KEPT_TIPS] if tip.number != own]
    head.tips = [tip for tip in head.tips[:-KEPT_TIPS] if tip.number == own] + head.tips[
        -KEPT_TIPS:
    ]
    groups = {group.state: group for group in head.parked}
    for tip in oldest:
        if (group := groups.get(tip.state)) is None:
            last_id = head.parked[-1].id if head.parked else 0
            head.parked.append(group := Parked(last_id + 1, tip.state, 0))
            groups[tip.state] = group
        group.count += 1
        PARKED.put(room.shard, room.events.key(tip.number), group.id.to_bytes(GROUP_BYTES))


def is_one_fork_too_many(room: StoredRoom, arrival: Arrival, covered: set[int]) -> bool:
    """For an event that descends from the extremities in `covered`, in a room that we cannot merge.

    The line of our own last event always goes on, and so does a fork with a state of its own.
    """
    head = room.head
    if len(states := head.tip_states()) < MAX_STATES:
        return False
    if head.own_tip is not None and head.own_tip.number in covered:
        return False
    staying = {tip.state for tip in head.tips if tip.number not in covered}
    if staying.union(states_without(room, covered)) != states:
        return False
    groups = parked_among(room, covered).values()
    ended = [tip.state for tip in head.tips if tip.number in covered]
    ended += [group.state for group in head.parked if group.id in groups]
    return arrival.event.state_key is not None or arrival.before not in ended


def parked_among(room: StoredRoom, numbers: Iterable[int]) -> dict[int, int]:
    """Those of these events that are parked, each with its group's ID."""
    rows = ((number, PARKED.get(room.shard, room.events.key(number))) for number in numbers)
    return {number: _group_of(room.head, row).id for number, row in rows if row is not None}


def groups_after(room: StoredRoom, number: int) -> list[Parked]:
    """Those that have an extremity later than this event. Pauses."""
    ids = set()
    for _, row in PARKED.under(room.shard, room.prefix, room.events.key(number + 1)):
        ids.add(_group_of(room.head, row).id)
        room.shard.pause()
    return [group for group in room.head.parked if group.id in ids]


def states_without(room: StoredRoom, covered: set[int]) -> list[StateVersion]:
    """The states of the parked extremities that an event leaves."""
    taken = Counter(parked_among(room, covered).values())
    return [group.state for group in room.head.parked if group.count > taken[group.id]]


def remove(room: StoredRoom, covered: set[int]) -> None:
    """The caller saves the head."""
    taken = parked_among(room, covered)
    for number in taken:
        PARKED.delete(room.shard, room.events.key(number))
        room.head.unparked_at = room.head.last
    counts = Counter(taken.values())
    for group in room.head.parked:
        group.count -= counts[group.id]
    room.head.parked = [group for group in room.head.parked if group.count]
    room.is_unmergeable &= bool(room.head.parked)


def clear(room: StoredRoom) -> None:
    """For a join that replaces every extremity. Pauses."""
    for key, _ in PARKED.under(room.shard, room.prefix):
        remove(room, {int.from_bytes(key[-8:])})
        room.save_head()
        room.shard.pause()


def citable(room: StoredRoom, most: int) -> list[Tip]:
    """Parked extremities that lie after the cut, so that a peer could fetch them from us."""
    start = room.events.key(room.head.cut + 1)
    tips = []
    for key, _ in PARKED.scan(room.shard, start, prefix_end(room.prefix), most) if most else ():
        tips += _as_tip(room, int.from_bytes(key[-8:]))
    return tips


def staying(room: StoredRoom, gone: set[int]) -> list[Tip]:
    """One parked extremity that is not among these, if the body of any is held. Pauses."""
    for key, _ in PARKED.under(room.shard, room.prefix):
        if (number := int.from_bytes(key[-8:])) not in gone and (tips := _as_tip(room, number)):
            return tips
        room.shard.pause()
    return []


def _as_tip(room: StoredRoom, number: int) -> list[Tip]:
    if (entry := room.entry(number)) is None or entry.state_after is None:
        return []
    state = amended_after(room, room.events.kept_record(number))
    return [Tip(number, entry.event.event_id, entry.event.depth, state)]


def _group_of(head: Head, row: bytes) -> Parked:
    """Before format 6, groups could be folded into one, which took the greatest of their IDs."""
    return next(group for group in head.parked if group.id >= int.from_bytes(row))

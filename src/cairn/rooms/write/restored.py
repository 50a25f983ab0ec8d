"""State events that were left out of a peer's state, and verified later.

The states in between were stored without them, and are not rewritten. An event that
is built on such a state is given the ones that it cites, before it is rejected for their lack.
Whoever asks for such a state is given them all.
"""

import msgspec

from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.names import MEMBER, StateKey
from cairn.rooms.model import StateVersion, Verdict
from cairn.rooms.store.record import DISPLACED, Record
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import Arrival, check_state


class Restored(msgspec.Struct, array_like=True):
    user_id: str
    depth: int
    """Of our last join."""
    last_number: int = 0
    """If it was left out across a gap, the last event from before that."""
    stand_in: int = 0
    """The event that then held its key."""


RESTORED = Records(
    156,
    "events restored to states",
    Restored,
    Retention(Keep.FLOOR, "A row for each state event that was left out and later verified."),
)


def reconsider(room: StoredRoom, arrival: Arrival) -> None:
    """For an event that its auth events allow, but the state before it has just rejected."""
    lacking = {
        key: number
        for key, number in arrival.auth.items()
        if _was_restored(room, arrival, key, number) or _was_passed_over(room, arrival, key, number)
    }
    if lacking:
        arrival.before, arrival.lag = room.history.derive(arrival.before, lacking), None
        arrival.verdict, arrival.reason = Verdict.ACCEPTED, None
        check_state(room, arrival, arrival.before, Verdict.REJECTED)


def lacking_before(room: StoredRoom, record: Record) -> dict[StateKey, tuple[int, int]]:
    """For each key under which an event's stored state lacks one: what it has, and that event.

    Only those that were stored after the event can be lacking. Pauses.
    """
    lacking = {}
    for row_key, restored in RESTORED.under(room.shard, room.room_id, start=(record.number + 1,)):
        room.shard.pause()
        key = room.graph.node(number := parts_of(row_key, int)[0]).key
        if (held := room.state_number(key, record.before)) not in (0, restored.stand_in):
            continue
        if restored.last_number:
            is_due = record.number > restored.last_number and not record.flags & DISPLACED
        else:
            is_due = _has_our_join(room, record.after, restored)
        if is_due and not _is_later(room, number, record):
            lacking[key] = held, number
    return lacking


def _is_later(room: StoredRoom, number: int, record: Record) -> bool:
    """What was missing at the same time may have been stored since, and in any order."""
    own, other = room.entry(number), room.entry(record.number)
    return own is not None and other is not None and own.event.depth >= other.event.depth


def _was_restored(room: StoredRoom, arrival: Arrival, key: StateKey, number: int) -> bool:
    restored = RESTORED.get(room.shard, room.room_id, number)
    return (
        restored is not None
        and room.state_number(key, arrival.before) in (0, restored.stand_in)
        and _follows(room, arrival, restored)
    )


def _was_passed_over(room: StoredRoom, arrival: Arrival, key: StateKey, number: int) -> bool:
    """Whether a parent was backfilled before this event, which is older, could be stored."""
    held, depth = room.state_number(key, arrival.before), room.event(number).depth
    if held and room.event(held).depth >= depth:
        return False
    backfilled = (p.number for p in arrival.parents if p.flags & DISPLACED and p.number < number)
    return any(entry and entry.event.depth > depth for entry in map(room.entry, backfilled))


def _follows(room: StoredRoom, arrival: Arrival, restored: Restored) -> bool:
    """An earlier state may rightly lack the event. Only our own word is taken."""
    if restored.last_number:
        return any(parent.number > restored.last_number for parent in arrival.parents)
    return _has_our_join(room, arrival.before, restored)


def _has_our_join(room: StoredRoom, state: StateVersion, restored: Restored) -> bool:
    user_id = restored.user_id
    member = room.state_event((MEMBER, user_id), state)
    return member is not None and member.sender == user_id and member.depth >= restored.depth

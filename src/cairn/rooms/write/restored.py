"""Giving an event the auth events that its parent's state wrongly lacks, before it is rejected.

That state came from a peer, or from backfill, at a time when those could not be verified.
"""

from cairn.protocol.names import StateKey
from cairn.rooms.model import Verdict
from cairn.rooms.store.record import DISPLACED
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.amended_states import RESTORED, Restored, has_our_join
from cairn.rooms.write.arrival import Arrival, check_state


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
    return has_our_join(room, arrival.before, restored)

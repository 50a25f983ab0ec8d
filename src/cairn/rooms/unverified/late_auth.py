"""Giving an event the auth events that its parent's state wrongly lacks, before it is rejected.

That state came from a peer, or from backfill, at a time when those could not be verified.
"""

from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.protocol.auth import check_against_state
from cairn.protocol.events import Event
from cairn.protocol.names import StateKey
from cairn.rooms.model import StateVersion, Verdict
from cairn.rooms.past.amended_states import RESTORED, Restored, has_our_join
from cairn.rooms.store.record import DISPLACED
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.arrival import Arrival, authorities, check_state

PASSED_OVER = Records(
    166,
    "state events passed over",
    StateVersion,
    Retention(Keep.FLOOR, "A row for each state event that scrollback could not store at first."),
)
"""By room and event ID: the state before it, from which its children went on."""


def reconsider(room: StoredRoom, arrival: Arrival) -> None:
    """For an event that its auth events allow, but the state before it has just rejected."""
    lacking = _passed_over(room, arrival) | {
        key: number
        for key, number in arrival.auth.items()
        if _was_restored(room, arrival, key, number)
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


def _passed_over(room: StoredRoom, arrival: Arrival) -> dict[StateKey, int]:
    """The events that it rests on, and that a parent was backfilled without.

    Each must be one that scrollback has passed over, and one that could be sent on this very state:
    its key has not changed since, and the state allows it. Depth only rules some out.
    """

    def state_then(number: int) -> StateVersion | None:
        return PASSED_OVER.get(room.shard, room.room_id, room.event_id(number))

    backfilled = [parent.number for parent in arrival.parents if parent.flags & DISPLACED]
    late = [number for number in arrival.auth.values() if any(p < number for p in backfilled)]
    if all(state_then(number) is None for number in late):
        return {}
    depth = max((entry.event.depth for entry in map(room.entry, backfilled) if entry), default=0)
    found: dict[StateKey, int] = {}
    stored = authorities(room, arrival.before)

    def amended(key: StateKey) -> Event | None:
        return room.event(found[key]) if key in found else stored(key)

    for number in room.auth_chain([arrival.event]):
        room.shard.pause()
        if (then := state_then(number)) is not None and (event := room.event(number)).depth < depth:
            key = event.key
            is_untouched = room.state_number(key, then) == room.state_number(key, arrival.before)
            if is_untouched and check_against_state(event, room.version, amended) is None:
                found[key] = number
    return {key: number for key, number in found.items() if arrival.auth.get(key) == number}


def _follows(room: StoredRoom, arrival: Arrival, restored: Restored) -> bool:
    """An earlier state may rightly lack the event. Only our own word is taken."""
    if restored.last_number:
        return any(parent.number > restored.last_number for parent in arrival.parents)
    return has_our_join(room, arrival.before, restored)

"""Showing a message for which nobody gives a parent or a state.

It gets a place in the timeline, behind a marked gap, if the current state allows it. To the graph
it stays an outlier: it is no extremity, no server is told of a state there, and its children still
lack a parent. Once its state is known it is judged like any other event, and keeps its place.

A state event is never shown so, since clients would take it for the room's state.
"""

from cairn.protocol.auth import check_against_state
from cairn.protocol.building import MAX_PREV_EVENTS
from cairn.protocol.events import Event
from cairn.protocol.names import MEMBER
from cairn.rooms.model import StateVersion
from cairn.rooms.store.timeline import GapFiller
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import expired, failures, precautions
from cairn.rooms.write.arrival import Arrival, authorities, check_auth_events, identify
from cairn.rooms.write.ingest import take_place
from cairn.rooms.write.placing import admit_stranded
from cairn.rooms.write.settling import settle


def show(room: StoredRoom, event: Event, origin: str) -> bool:
    """Whether it is in the timeline now. Needs `writing()`, and pauses."""
    settle(room)
    if event.state_key is not None or (arrival := identify(room, event)) is None:
        return False
    if arrival.record is not None and arrival.record.has_place:
        return True
    if not _is_allowed(room, arrival, origin):
        return False
    arrival.before = _state_when_sent(room, event)
    arrival.absent_parents = [
        parent
        for parent in dict.fromkeys(event.prev_events)
        if (record := room.events.find(parent)) is None or not record.has_place
    ]
    if room.head.gaps and (children := room.order.waiting_children(arrival.fingerprint)):
        arrival.children = children
        take_place(room, arrival, GapFiller(room.shard, room.order, room.events), None)
    admit_stranded(room, arrival)
    return True


def _is_allowed(room: StoredRoom, arrival: Arrival, origin: str) -> bool:
    """Its sender could send the same again on our own extremities, so this grants nothing."""
    event = arrival.event
    if len(event.prev_events) > MAX_PREV_EVENTS or failures.is_hopeless(failures.write_of(event)):
        return False
    if room.head.horizon and expired.is_hidden(room, event, origin):
        return False
    if check_auth_events(room, arrival):
        if event.redacts is not None:  # What it may redact depends on them.
            return False
        arrival.auth = {(key := (MEMBER, event.sender)): room.state_number(key)}
    if arrival.reason or (room.head.precautions and precautions.objection(room, event)):
        return False
    return check_against_state(event, room.version, authorities(room, room.current)) is None


def _state_when_sent(room: StoredRoom, event: Event) -> StateVersion:
    """Ours, by its date. That decides who may read it, so that later members gain nothing."""
    events = room.events
    number = max(events.last_at_time(event.origin_server_ts // 1000), events.first_with_state())
    return events.current_at(min(number, room.head.last)) or room.current

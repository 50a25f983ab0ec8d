"""Storing an event with the source's verdict and state, where `Room.receive` would find its own.

Synapse never corrects a state that a peer gave it across a gap. Judging its history again would
therefore change who is in its rooms.
"""

from collections.abc import Mapping

from cairn.importing.shard.model import Delta, EventCopy, Placement
from cairn.importing.shard.phase import ROOM_CURSORS, RoomCursor, Trunk, leave_out
from cairn.importing.shard.states import (
    change_current,
    changes_to,
    name_state,
    numbers_of,
    remember_group,
    require_events,
    trace_group,
)
from cairn.protocol.events import redact_event
from cairn.protocol.identifiers import server_of
from cairn.rooms.inbox import arrivals
from cairn.rooms.intake.places import take_place
from cairn.rooms.model import ACCEPTED, REJECTED, SOFT_FAILED, StateVersion
from cairn.rooms.room import Room
from cairn.rooms.store.imported_places import note_late_place, note_place
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.record import REDACTED, Record
from cairn.rooms.store.timeline import GapFiller
from cairn.rooms.write import provisional, redactions
from cairn.rooms.write.arrival import WHOLE, Arrival, check_auth_events, find_parents, identify
from cairn.rooms.write.placing import admit_outlier
from cairn.rooms.write.storing import Outcome, commit, commit_outlier

MOST_TIPS = 10
"""The source keeps no past extremities. Until its present ones are copied, these stand in."""
EXTREMITY_PIN_S = 30 * 86_400


def store_outlier(room: Room, copy: EventCopy) -> None:
    if (arrival := _arrival_of(room, copy)) and arrival.record is None:
        room.shard.atomically(_commit_outlier, room, copy, arrival)


def _commit_outlier(room: Room, copy: EventCopy, arrival: Arrival) -> None:
    _keep_original(room, commit_outlier(room, arrival), copy)


def _keep_original(room: Room, record: Record, copy: EventCopy) -> None:
    if copy.original:
        redactions.keep_original(room, record, *copy.original)
        room.save_head()


def place_event(
    room: Room, cursor: RoomCursor, step: Placement, deltas: Mapping[int, Delta]
) -> None:
    copy, event = step.copy, step.copy.event
    if copy.group is None or (arrival := _arrival_of(room, copy)) is None:
        return
    before = _state_before(room, cursor, copy, copy.group, deltas)
    becomes_current = step.becomes_current
    if becomes_current:
        cursor.trunk = Trunk.IS_TOLD
    elif step.is_late:
        pass
    elif copy.verdict is ACCEPTED and cursor.trunk is Trunk.FOLLOWS_EVENTS:
        change_current(room, changes_to(room, before))
        before, becomes_current = room.current, True
    elif copy.verdict is ACCEPTED and cursor.trunk is Trunk.IS_LEAVING:
        becomes_current = copy.stream > 0 and room.is_joined
    find_parents(room, arrival, {WHOLE: before})
    arrival.before = before
    if room.head.gaps and (children := room.order.waiting_children(arrival.fingerprint)):
        arrival.children = children
        take_place(room, arrival, GapFiller(room.order, room.events), None)
    is_history = copy.stream < 0 or (copy.verdict is ACCEPTED and not copy.is_extremity)
    if step.is_late and is_history and arrival.cursor is None:
        return  # No gap leads to it, as behind a cut. It must not pass for the room's newest.
    outcome = _outcome_of(room, arrival, becomes_current)
    room.shard.atomically(_commit, room, cursor, step, arrival, outcome)
    if copy.is_extremity:
        room.pin([event.event_id], EXTREMITY_PIN_S)


def _arrival_of(room: Room, copy: EventCopy) -> Arrival | None:
    """The auth rules run only to link the event into the auth graph."""
    if (arrival := identify(room, copy.event)) is None:
        leave_out(room.shard, room.room_id, [copy.event.event_id])
        return None
    missing = check_auth_events(room, arrival)
    arrival.verdict = copy.verdict
    if copy.original and not redactions.is_plain_member_event(copy.original[0]):
        arrival.is_plain = False
    if missing and copy.verdict is not REJECTED:
        require_events(room, missing)
        if copy.event.redacts is not None:
            arrival.verdict = SOFT_FAILED  # Showing a redaction takes all of its auth events.
    return arrival


def _state_before(
    room: Room, cursor: RoomCursor, copy: EventCopy, group: int, deltas: Mapping[int, Delta]
) -> StateVersion:
    event, (base, changes) = copy.event, trace_group(room, cursor, group, deltas)
    if event.state_key is not None and copy.verdict is not REJECTED:
        if copy.replaces is None and changes == {event.key: event.event_id}:
            changes = {}  # One that was an outlier at first does not say what it replaced.
        else:
            changes[event.key] = copy.replaces
    if base == room.current and not changes:
        return base
    return name_state(room, base, numbers_of(room, list(changes.items())))


def _outcome_of(room: Room, arrival: Arrival, becomes_current: bool) -> Outcome:
    event, covered = arrival.event, provisional.covered_by(room, arrival.parents)
    outcome = Outcome(arrival.before, covered, server_of(event.sender) == room.shard.server_name)
    if arrival.verdict is ACCEPTED and not arrival.children:
        outcome.is_tip = outcome.is_pushed = True
        outcome.tips = [tip for tip in room.head.tips if tip.number not in covered][1 - MOST_TIPS :]
        if outcome.is_own and event.membership == "join" and arrival.absent_parents:
            outcome.is_import, outcome.tips = True, []
    if event.state_key is None or arrival.verdict is REJECTED:
        return outcome
    if becomes_current and arrival.before == room.current:
        outcome.sets_state = room.state_number(event.key) != (
            arrival.record.number if arrival.record else None
        )
    else:
        number = admit_outlier(room, arrival).number
        outcome.after = name_state(room, arrival.before, {event.key: number})
        if becomes_current and room.state_number(event.key) != number:
            outcome.changes = {event.key: number}
    return outcome


def _commit(
    room: Room, cursor: RoomCursor, step: Placement, arrival: Arrival, outcome: Outcome
) -> None:
    copy, event, head = step.copy, arrival.event, room.head
    if outcome.is_own and outcome.is_tip and event.membership == "join":
        _note_entry(room, arrival)
    record = commit(room, arrival, outcome)
    _keep_original(room, record, copy)
    _keep_word(room, event.event_id)
    if copy.redacted_by:
        link_redaction(room, event.event_id, copy.redacted_by)
    if copy.has_effect and event.redacts:
        link_redaction(room, event.redacts, event.event_id)
    if (card := head.card) is not None:
        arrived_ms = max(copy.received_ms, head.received_s * 1000)
        card.active_ms = min(card.active_ms, arrived_ms)
        card.bumped_ms = min(card.bumped_ms, arrived_ms)
    if copy.group and (copy.group, record.after) != (cursor.group, cursor.state):
        cursor.group, cursor.state = copy.group, record.after
        remember_group(room, copy.group, record.after)
    if copy.stream > 0:
        cursor.live = max(cursor.live, copy.stream)
    elif not step.is_late:
        cursor.backfilled = event.depth, copy.stream
    if arrival.cursor is None:
        note_place(room.shard, room.prefix, head.last_slot, cursor.live, cursor.backfilled)
    elif step.is_late:
        note_late_place(room.shard, room.room_id, event.depth, copy.stream, arrival.cursor)
    ROOM_CURSORS.put(room.shard, room.room_id, value=cursor)


def _note_entry(room: Room, arrival: Arrival) -> None:
    """If the join brought this server into another's room, what lies before it is no gap."""
    if room.joined_servers and not room.is_joined:
        join, parents = arrival.event, arrival.event.prev_events
        states = {parents[0]: arrival.before} if len(parents) == 1 else {}
        entry = arrivals.Arrival(join.depth, states, join.sender)
        arrivals.ARRIVALS.put(room.shard, room.room_id, value=entry)


def _keep_word(room: Room, parent_id: str) -> None:
    """Children that came before this parent keep their states, and are not judged again."""
    while room.head.closing:
        child = room.head.closing.pop()
        if (given := provisional.given_for(room, child)) is not None:
            given.states.pop(parent_id, None)
            provisional.save(room, child, given)


def link_redaction(room: Room, target_id: str, redaction_id: str) -> None:
    """The source applies some redactions that our own rule would not."""
    target, redaction = room.events.find(target_id), room.events.find(redaction_id)
    if target is None or redaction is None or target.flags & REDACTED:
        return
    if (entry := room.entry(target.number)) is not None:
        redactions.redact(room, target, entry.event, redaction.number)
        room.events.save(target)
        INDEXERS.redacted.run(room, entry, room.entry(redaction.number) or entry)


def hide_event(room: Room, event_id: str) -> None:
    """Keep only its redacted form, with no redaction to show for it."""
    record = room.events.find(event_id)
    if record and (entry := room.entry(record.number)):
        if (emptied := redact_event(entry.event, room.version)).json == entry.event.json:
            return
        redactions.keep_original(room, record, entry.event)
        room.events.replace_body(record, emptied)
        room.events.save(record)
        room.ground.forget()
        INDEXERS.redacted.run(room, entry, entry)

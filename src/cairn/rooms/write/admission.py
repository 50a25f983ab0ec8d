"""Storing a judged event, and moving the extremities and the current state past it.

Whatever may pause comes first, and leaves nothing behind but an outlier and unused state versions.
Then one step gives the event its place.
"""

from collections.abc import Callable
from operator import attrgetter
from typing import TypeVar, TypeVarTuple

from msgspec import Struct

from cairn.protocol.building import MAX_CITED_PARENTS
from cairn.protocol.names import CREATE, MEMBER, StateKey
from cairn.rooms.model import (
    ACCEPTED,
    REJECTED,
    SOFT_FAILED,
    Cursor,
    Entry,
    StateChange,
    StateVersion,
    Verdict,
)
from cairn.rooms.store.event_store import LIVE, kind_of
from cairn.rooms.store.head import Tip
from cairn.rooms.store.indexing import INDEXERS
from cairn.rooms.store.outline import is_plain
from cairn.rooms.store.record import DISPLACED, KEPT, MARK, PLACED, REDACTED, UNSETTLED, Record
from cairn.rooms.store.schema import (
    COVERED,
    FAR_CHILDREN,
    NUMBER_BYTES,
    PAST_TIPS,
    pack_numbers,
    unpack_numbers,
)
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import current, failures, parking, redactions
from cairn.rooms.write.arrival import Arrival
from cairn.runtime.errors import Unavailable

T = TypeVar("T")
Ts = TypeVarTuple("Ts")

NEAR = 64
"""A cut finds children this close to their parents by reading on. Farther ones are noted."""
_NUMBER = attrgetter("number")


class Outcome(Struct, gc=False):
    """What an event does to the room."""

    after: StateVersion
    covered: set[int] = set()
    """The extremities that it descends from."""
    tips: list[Tip] | None = None
    """The extremities that stay. None if they do not change."""
    parked: list[StateVersion] = []
    """The states of the parked extremities that stay."""
    is_tip: bool = False
    changes: dict[StateKey, int] = {}
    target: StateVersion | None = None
    """Instead of `changes`, if they are too many for one step."""
    needs_resolver: bool = True
    equal: list[StateVersion] = []
    """Versions that hold the same state as the new current one."""


def store(room: StoredRoom, arrival: Arrival) -> Record:
    """Store the body, with an outlier's record that the caller saves."""
    event, events, old = arrival.event, room.events, arrival.record
    redacted_by = 0
    if old is not None:
        if old.flags & KEPT:
            return old
        # A message needs a number as new as its place, or a cut could take its body too soon.
        redacted_by = events.redacted_by(old.number)
        events.discard_message(old)
    verdict = REJECTED if arrival.verdict is REJECTED else ACCEPTED
    flags = kind_of(event, verdict) | verdict
    record = events.add(event, arrival.fingerprint, flags, arrival.keeps_body)
    arrival.record = record
    if record.flags & KEPT:
        plain = is_plain(event, room.head.create_id)
        room.resolvers.note_cited(room.graph.add(record.number, event, arrival.auth, plain))
        if event.type == CREATE:
            room.head.create_id = event.event_id
    else:
        record.author = arrival.auth.get((MEMBER, event.sender), 0)
    if room.head.waiting_redactions and not redacted_by:
        redacted_by = redactions.take_waiting(room, event, arrival.fingerprint)
    if redacted_by and arrival.keeps_body:
        redactions.redact(room, record, event, redacted_by)
    return record


def store_outlier(room: StoredRoom, arrival: Arrival) -> Record:
    return _whole(room, arrival, _store_outlier)


def _store_outlier(room: StoredRoom, arrival: Arrival) -> Record:
    record = store(room, arrival)
    room.events.save(record)
    room.save_head()
    return record


def _whole(
    room: StoredRoom, arrival: Arrival, write: Callable[[StoredRoom, Arrival, *Ts], T], *args: *Ts
) -> T:
    try:
        return room.shard.atomically(write, room, arrival, *args)
    except Unavailable as failure:
        failures.note(failures.write_of(arrival.event), failure)
        raise


def admit(
    room: StoredRoom, arrival: Arrival, moves_tips: bool = True, is_own: bool = False
) -> Record:
    event, head = arrival.event, room.head
    is_state = event.state_key is not None and arrival.verdict is not REJECTED
    outcome = Outcome(arrival.before, _covered(room, arrival))
    if moves_tips and arrival.verdict is ACCEPTED:
        outcome.tips = [tip for tip in head.tips if tip.number not in outcome.covered]
        if head.parked:
            outcome.parked = parking.states_without(room, outcome.covered)
        outcome.is_tip = not (outcome.tips and arrival.children and _has_heir(room, arrival))
    if outcome.is_tip and not (outcome.tips or outcome.parked) and arrival.before == head.current:
        # The usual case: nothing to resolve, so nothing to pause for.
        if is_state:
            is_stored = arrival.record is not None and arrival.record.flags & KEPT
            outcome.changes[event.key] = (
                arrival.record.number if arrival.record and is_stored else head.last + 1
            )
            outcome.after = head.current + 1
        return _whole(room, arrival, commit, outcome, is_own)
    if outcome.is_tip and _only_lags(room, arrival, outcome):
        return _whole(room, arrival, commit, outcome, is_own)
    if is_state:
        number = store_outlier(room, arrival).number
        outcome.after = room.history.derive(arrival.before, {event.key: number})
    if outcome.tips is not None:
        _resolve_tips(room, outcome, outcome.tips)
    return _whole(room, arrival, commit, outcome, is_own)


def _only_lags(room: StoredRoom, arrival: Arrival, outcome: Outcome) -> bool:
    """Fill in the outcome, if the event's state and the other extremities' only lag."""
    event, lag = arrival.event, arrival.lag
    if lag is None:
        return False
    # If it replaces only its own parents, it has every step that the extremities lose with them.
    if not (room.tips_only_lag and len(outcome.covered) == len(arrival.parents)):
        states = [tip.state for tip in outcome.tips or ()] + outcome.parked
        if room.lags.union(states, lag) != (room.head.current, 0):
            return False
    if event.state_key is not None:
        number = store_outlier(room, arrival).number
        if (after := room.lags.after_step(arrival.before, lag, event.key, number)) is None:
            return False
        outcome.after, outcome.changes = after, {event.key: number}
    outcome.needs_resolver = False
    return True


def _covered(room: StoredRoom, arrival: Arrival) -> set[int]:
    """Parents, and the extremities behind any parents that were refused."""
    covered = set()
    for parent in arrival.parents:
        covered.add(parent.number)
        if parent.flags & 3:
            covered.update(unpack_numbers(COVERED.get(room.shard, room.events.key(parent.number))))
    return covered


def _has_heir(room: StoredRoom, arrival: Arrival) -> bool:
    records = map(room.events.record, arrival.children)
    return any(child is None or child.verdict is ACCEPTED for child in records)


def _resolve_tips(room: StoredRoom, outcome: Outcome, staying: list[Tip]) -> None:
    states = {tip.state for tip in staying}.union(outcome.parked)
    if outcome.is_tip:
        states.add(outcome.after)
    if states == room.head.tip_states():
        return
    changes, equal = room.resolvers.changes_to_current(states)
    if len(changes) <= current.MAX_STEP_CHANGES:
        outcome.changes, outcome.equal = changes, equal
    else:
        outcome.target = equal[0] if equal else room.history.derive(room.current, changes)


def commit(room: StoredRoom, arrival: Arrival, outcome: Outcome, is_own: bool) -> Record:
    """The one step that stores an event, gives it its place and indexes it. Run it atomically."""
    head, events, record = room.head, room.events, store(room, arrival)
    is_shown = arrival.verdict is ACCEPTED
    is_news = arrival.cursor is None and (is_shown or bool(arrival.absent_parents))
    if is_news or outcome.changes or outcome.target is not None:
        head.position = room.shard.next_position()
    changes = _move_tips(room, arrival, record.number, outcome, is_own)
    slot = record
    if record.number != head.last or record.number <= head.cut:
        slot = events.new_record(MARK)
    slot.current, slot.position = head.current, head.position
    if outcome.target is not None:
        slot.flags |= UNSETTLED
    record.flags = record.flags & ~3 | PLACED
    if not is_shown:
        record.flags |= _stored_verdict(arrival, record)
    record.before, record.after = arrival.before, outcome.after
    cursor = _place(room, arrival, record, slot.number, outcome)
    events.save(record)
    if slot is not record:
        events.save(slot)
    if changes:
        current.announce(room, changes)
    if is_shown:
        _announce(room, arrival, record, cursor)
    elif is_news:
        INDEXERS.gap_hidden.run(room)
    room.save_head()
    return record


def _stored_verdict(arrival: Arrival, record: Record) -> Verdict:
    """States and auth chains may already rest on an outlier, so it is too late to reject it."""
    if arrival.verdict is REJECTED and record.flags & KEPT:
        return SOFT_FAILED
    return arrival.verdict


def _move_tips(
    room: StoredRoom, arrival: Arrival, number: int, outcome: Outcome, is_own: bool
) -> list[StateChange]:
    head, event = room.head, arrival.event
    if outcome.tips is None:
        watched = {tip.number for tip in (*head.tips, head.own_tip) if tip is not None}
        if head.parked:
            watched.update(parking.parked_among(room, outcome.covered))
        if arrival.verdict is not ACCEPTED and (behind := watched & outcome.covered):
            COVERED.put(room.shard, room.events.key(number), pack_numbers(sorted(behind)))
        return []
    changes = current.apply(room, outcome.changes, room.event_id) if outcome.changes else []
    head.tips, head.target = outcome.tips, outcome.target
    if head.parked:
        parking.remove(room, outcome.covered)
    if outcome.equal:
        current.repoint_tips(room, outcome.equal)
        if outcome.after in outcome.equal:
            outcome.after = head.current
    tip = Tip(number, event.event_id, event.depth, outcome.after)
    if outcome.is_tip:
        head.tips.append(tip)
    if len(head.tips) > parking.MAX_TIPS and head.target is None:
        parking.park_oldest(room)
    elif not outcome.needs_resolver:
        room.lagging = head.tips, head.current
    elif 1 < len(head.tips) <= MAX_CITED_PARENTS and head.target is None and not head.parked:
        room.resolvers.remember_tips(each.number for each in head.tips)
    if is_own or (head.own_tip is not None and head.own_tip.number in outcome.covered):
        head.own_tip = tip
    return changes


def _place(
    room: StoredRoom, arrival: Arrival, record: Record, slot: int, outcome: Outcome
) -> Cursor:
    head, cursor = room.head, arrival.cursor
    if cursor is None:
        cursor, head.last_slot = slot.to_bytes(NUMBER_BYTES) + LIVE, slot
    room.order.place(record, cursor)
    if arrival.children:
        room.order.close_gap(arrival.event.event_id, arrival.fingerprint, arrival.children)
    if arrival.absent_parents:
        room.order.open_gap(record.number, arrival.event.depth, cursor, arrival.absent_parents)
    # A slot with no row here stands for its own event being the only extremity.
    is_usual = arrival.cursor is None and len(head.tips) == 1 and head.tips[0].number == slot
    if not is_usual and (arrival.cursor is None or outcome.tips is not None):
        PAST_TIPS.put(room.shard, room.events.key(slot), pack_numbers(map(_NUMBER, head.tips)))
    for parent in arrival.parents:
        if slot - parent.number > NEAR and not parent.flags & KEPT:
            FAR_CHILDREN.put(room.shard, room.events.key(parent.number), pack_numbers([slot]))
    return cursor


def _announce(room: StoredRoom, arrival: Arrival, record: Record, cursor: Cursor) -> None:
    event = arrival.event
    entry: Entry | None
    if record.flags & (DISPLACED | REDACTED):
        entry = room.events.entry(record.number)
    else:
        number, position = record.number, record.position
        entry = Entry(event, number, ACCEPTED, cursor, position, record.before, record.after)
    if entry is None:
        return
    if event.redacts is not None:
        redactions.on_redaction_accepted(room, entry, event.redacts)
    if arrival.cursor is None:
        INDEXERS.event_added.run(room, entry)
    elif not room.order.is_behind_cut(cursor):
        INDEXERS.gap_filled.run(room, entry)

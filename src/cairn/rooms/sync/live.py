"""Pushing each new event to the fronts that follow its room, rendered once for all its readers.

An event that follows a gap, may yet move or is hidden from some members, and a large change of
state, are pushed as a fresh start instead. That sends each reader to the shard.
"""

import logging
from copy import copy

from cairn.cluster.restores import last_restore
from cairn.cluster.shard.shard import PASSING_FAULTS
from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.protocol.visibility import visibility_of
from cairn.rooms.model import ACCEPTED, Checkpoint, Entry, StateChange, StateVersion
from cairn.rooms.notifications.alerts import MENTIONS, alert_of, may_highlight
from cairn.rooms.notifications.mentions import remember_mentions
from cairn.rooms.notifications.tallies import past_cut
from cairn.rooms.relations import on_bundle_change
from cairn.rooms.room import Room
from cairn.rooms.store.ground import Ground
from cairn.rooms.store.record import DISPLACED, KEPT, PLACED, VERDICT
from cairn.rooms.store.schema import GAPS
from cairn.rooms.sync.stand_ins import stand_in
from cairn.rooms.views.cards import card_of
from cairn.rooms.views.gists import OPEN_HISTORY, note_arrival
from cairn.rooms.views.own_events import Transaction, claim_transaction
from cairn.rooms.views.rendering import (
    has_url,
    render_for_members,
    render_member,
    render_state,
)
from cairn.rooms.views.sight import is_withheld, visibility_at
from cairn.rooms.views.summary import SUMMARY_TYPES, summary_of
from cairn.rooms.views.updates import ANYWHERE, ROOM, Alert, Correction, Cut, Line, Stale, Start
from cairn.runtime.clock import now_ms

logger = logging.getLogger(__name__)

MAX_CORRECTIONS = 64


def publish_resolution(room: Room, changes: list[StateChange]) -> None:
    if ROOM.is_followed(room.shard, room.room_id):
        try:
            _publish_resolution(room, changes)
        except Exception as failure:
            _start_afresh_after(failure, room)


def _publish_resolution(room: Room, changes: list[StateChange]) -> None:
    if not room.is_settled or not 0 < len(changes) <= MAX_CORRECTIONS:
        publish_start(room)
        return
    for change in changes:
        if change.new != room.last_number or not _has_just_arrived(room, change.new):
            _correct(room, change.key, change.new)


def publish_start(room: Room) -> None:
    ROOM.add(room.shard, room.room_id, Start(room.position, copy(card_of(room))))


def publish_cut(room: Room, checkpoint: Checkpoint) -> None:
    """It takes a position even if nobody follows, so that every count is before or after it."""
    cut = Cut(room.shard.next_position(), checkpoint.cut, past_cut(room))
    ROOM.add(room.shard, room.room_id, cut)


def publish_redaction(room: Room, target: Entry, redaction: Entry) -> None:
    """It is urgent, since fronts serve pages with no call to the shard."""
    _withdraw(room, target.position, is_state=target.event.state_key is not None)


def publish_late_redaction(room: Room, entry: Entry) -> None:
    """A cut has taken the target's body, so nothing was redacted. Fronts may still have it."""
    record = room.events.find(entry.event.redacts) if entry.event.redacts else None
    if record is not None and room.entry(record.number) is None:
        _withdraw(room, record.position, is_state=bool(record.flags & KEPT))


def _withdraw(room: Room, position: int, *, is_state: bool) -> None:
    if not is_state:
        ROOM.add(room.shard, room.room_id, Stale(position, is_redacted=True), urgent=True)
    else:
        # Its content may be in any line, as a sender's member event or as what was replaced.
        publish_start(room)
        ROOM.add(room.shard, room.room_id, Stale(ANYWHERE, is_redacted=True), urgent=True)


@on_bundle_change
def _publish_bundle(room: Room, event_id: str) -> None:
    if ROOM.is_followed(room.shard, room.room_id) and (record := room.events.find(event_id)):
        ROOM.add(room.shard, room.room_id, Stale(record.position, is_redacted=False), urgent=True)


def _has_just_arrived(room: Room, number: int) -> bool:
    record = room.events.record(number)
    if record is not None and record.flags & (PLACED | DISPLACED | VERDICT) == PLACED:
        return record.position == room.head.position
    entry = room.entry(number)
    return (
        entry is not None
        and entry.cursor is not None
        and entry.verdict is ACCEPTED
        and entry.position == room.head.position
    )


def _correct(room: Room, key: StateKey, number: int) -> None:
    ROOM.add(room.shard, room.room_id, correction_of(room, room.position, key, number))


def correction_of(room: Room, position: int, key: StateKey, number: int) -> Correction:
    event = render_state(room, key[0], number) if number else stand_in(room, key)
    summary = summary_of(room) if key[0] in SUMMARY_TYPES else None
    return Correction(position, *key, event.sender, event.event_id, event.json, summary)


def _start_afresh_after(failure: Exception, room: Room) -> None:
    if isinstance(failure, PASSING_FAULTS):
        raise failure
    logger.error("News of %s could not be rendered", room.room_id, exc_info=failure)
    publish_start(room)


def publish_event(room: Room, entry: Entry) -> None:
    try:
        _publish_event(room, entry)
    except Exception as failure:
        _start_afresh_after(failure, room)


def _publish_event(room: Room, entry: Entry) -> None:
    shard, event = room.shard, entry.event
    transaction = claim_transaction(room, entry)
    if not ROOM.is_followed(shard, room.room_id) and event.json.find(MENTIONS) < 0:
        return
    is_plain, json = _is_plain(room, entry), b""
    if is_plain and not is_withheld(room, entry):
        replaced = None if event.state_key is None else note_arrival(room, entry)
        json = render_for_members(room, entry, replaced)
    if may_highlight(alert := alert_of(room, entry, json)):
        remember_mentions(room, alert)
    if not is_plain:
        publish_start(room)
    elif json:
        ROOM.add(shard, room.room_id, line_of(room, entry, json, transaction, alert))
        if event.state_key is None:
            return
        if (winner := room.history.newest(event.key).number) != entry.number:
            _correct(room, event.key, winner)
    elif event.state_key is not None:
        _correct(room, event.key, room.state_number(event.key))


def _is_plain(room: Room, entry: Entry) -> bool:
    head = room.head
    if head.gaps and (
        GAPS.get(room.shard, room.prefix + (entry.cursor or b"")) is not None
        or room.order.may_move(entry.event, entry.number)
        or _follows_loss(room, entry)
    ):
        return False
    has_present_settings = entry.position == head.position and room.tips_only_lag
    if has_present_settings and not head.veils and room.ground.derived(_has_open_history):
        return True
    return is_seen_alike(room, entry, head.current)


def _follows_loss(room: Room, entry: Entry) -> bool:
    """A restore's gap lies between two entries, and not at the later one like any other."""
    if entry.cursor is None or last_restore(room.shard) is None:
        return False
    earlier = room.order.rows(room.order.cut, entry.cursor, 1, backwards=True)
    low = earlier[0][0] + b"\0" if earlier else room.order.cut
    return bool(room.order.gaps(low, entry.cursor, 1))


def _has_open_history(ground: Ground) -> bool:
    return visibility_of(ground[names.HISTORY_VISIBILITY_KEY].event) in OPEN_HISTORY


def is_seen_alike(room: Room, entry: Entry, current: StateVersion) -> bool:
    """By all who were joined when it came, and made `current` the room's state."""
    before, is_live = entry.state_before, entry.position == room.position
    return (
        entry.state_after == current
        or visibility_at(room, None if is_live and room.tips_only_lag else before) in OPEN_HISTORY
        or before == room.state_at(entry.position - 1)
    )


def line_of(
    room: Room,
    entry: Entry,
    json: bytes,
    transaction: Transaction | None,
    alert: Alert,
    may_write: bool = True,
) -> Line:
    event = entry.event
    number = room.history.newest((names.MEMBER, event.sender)).number
    member = None
    if number and number != entry.number:
        member = render_member(room, event.sender, number, may_write)
    changes_summary = event.state_key is not None and event.type in SUMMARY_TYPES
    return Line(
        entry.position,
        json,
        event.event_id,
        event.type,
        event.sender,
        event.state_key,
        now_ms(),
        has_url(event, json),
        event.redacts,
        member.event_id if member else "",
        member.json if member else b"",
        transaction,
        summary_of(room) if changes_summary else None,
        alert,
    )

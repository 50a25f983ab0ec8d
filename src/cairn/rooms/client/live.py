"""Pushing each new event to the fronts that follow its room, rendered once for all its readers.

An event that follows a gap or that not every member may see, and a large change of state, are
pushed as a fresh start instead. That sends each reader to the shard.
"""

from cairn.cluster.shard import now_ms
from cairn.protocol import names
from cairn.protocol.names import StateKey
from cairn.rooms.client.alerts import alert_of
from cairn.rooms.client.cards import card_of
from cairn.rooms.client.own_events import Transaction, claim_transaction
from cairn.rooms.client.rendering import StateEvent, has_url, render_entry, render_state
from cairn.rooms.client.sight import is_withheld, visibility_at
from cairn.rooms.client.summary import SUMMARY_TYPES, summary_of
from cairn.rooms.client.unread import remember_mentions
from cairn.rooms.client.updates import ROOM, Alert, Correction, Line, Start
from cairn.rooms.model import Entry, StateChange, Verdict
from cairn.rooms.observers import on_event, on_state_change
from cairn.rooms.room import Room
from cairn.rooms.schema import GAPS

MAX_CORRECTIONS = 64


@on_state_change
def _publish_resolution(room: Room, changes: list[StateChange]) -> None:
    if not ROOM.is_followed(room.shard, room.room_id):
        return
    if not room.is_settled or not 0 < len(changes) <= MAX_CORRECTIONS:
        ROOM.publish(room.shard, room.room_id, Start(room.position, card_of(room)))
        return
    for change in changes:
        if change.new != room.last_number or not _has_just_arrived(room, change.new):
            _correct(room, change.key, change.new)


def _has_just_arrived(room: Room, number: int) -> bool:
    entry = room.entry(number)
    return (
        entry is not None
        and entry.cursor is not None
        and entry.verdict is Verdict.ACCEPTED
        and entry.position == room.position
    )


def _correct(room: Room, key: StateKey, number: int) -> None:
    event = render_state(room, number) if number else StateEvent("", "", b"")
    summary = summary_of(room) if key[0] in SUMMARY_TYPES else None
    correction = Correction(room.position, *key, event.sender, event.event_id, event.json, summary)
    ROOM.publish(room.shard, room.room_id, correction)


@on_event
def _publish_event(room: Room, entry: Entry) -> None:
    transaction = claim_transaction(room, entry)
    is_followed = ROOM.is_followed(room.shard, room.room_id)
    if not is_followed and b'"m.mentions":{"' not in entry.event.json:
        return
    remember_mentions(room, alert := alert_of(room, entry))
    if not _is_plain(room, entry):
        ROOM.publish(room.shard, room.room_id, Start(entry.position, card_of(room)))
    elif not is_withheld(room, entry):
        ROOM.publish(room.shard, room.room_id, _line(room, entry, transaction, alert))
        is_state = entry.event.state_key is not None
        if is_state and (winner := room.state_number(entry.event.key)) != entry.number:
            _correct(room, entry.event.key, winner)


def _is_plain(room: Room, entry: Entry) -> bool:
    if room.head.gaps and GAPS.get(room.shard, room.prefix + (entry.cursor or b"")) is not None:
        return False
    return (
        entry.state_after == room.current
        or visibility_at(room, entry.state_before) in ("shared", "world_readable")
        or entry.state_before == room.state_at(entry.position - 1)
    )


def _line(room: Room, entry: Entry, transaction: Transaction | None, alert: Alert) -> Line:
    event = entry.event
    number = room.state_number((names.MEMBER, event.sender))
    member = render_state(room, number) if number and number != entry.number else None
    changes_summary = event.state_key is not None and event.type in SUMMARY_TYPES
    return Line(
        entry.position,
        render_entry(room, entry, {"membership": "join"}, with_room_id=False),
        event.event_id,
        event.type,
        event.sender,
        event.state_key,
        now_ms(),
        has_url(event),
        event.redacts,
        member.event_id if member else "",
        member.json if member else b"",
        transaction,
        summary_of(room) if changes_summary else None,
        alert,
    )

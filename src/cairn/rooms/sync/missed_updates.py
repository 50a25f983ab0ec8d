"""Making again the chunk of a stretch that a front was not pushed, once for all its readers.

It mends a tail after a failover, and takes one back to where a reader who reconnects stands.
"""

from msgspec import Struct

from cairn.cluster.shard.eras import Eras
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.ephemeral.companions import device_changes
from cairn.rooms.ephemeral.presence import presence_in
from cairn.rooms.ephemeral.receipts import MAX_KEPT, receipts_after
from cairn.rooms.ephemeral.typists import Typists
from cairn.rooms.model import ACCEPTED, Entry, StateVersion
from cairn.rooms.notifications.alerts import alert_of
from cairn.rooms.registry import in_storage_order, open_room
from cairn.rooms.relations import relation_of
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import LIVE
from cairn.rooms.store.record import KEPT
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.sync.live import MAX_CORRECTIONS, correction_of, is_seen_alike, line_of
from cairn.rooms.sync.missed_redactions import Owed, add_missed
from cairn.rooms.views.failures import contained
from cairn.rooms.views.gists import replaced_by
from cairn.rooms.views.news import News
from cairn.rooms.views.own_events import sent_from
from cairn.rooms.views.rendering import render_for_members
from cairn.rooms.views.sight import is_withheld
from cairn.rooms.views.updates import MAIN_THREAD, Chunk, Line, Stale, Update, merge

MAX_EVENTS = 2000
MAX_ANSWER_BYTES = 8 << 20


class Span(Struct, array_like=True, gc=False):
    room_id: str
    era: int
    since: int
    through: int


class _IrregularError(Exception):
    """Something in the stretch would have been pushed as a fresh start."""


class _Allowance:
    left_bytes = MAX_ANSWER_BYTES


@operation("rooms.read_past")
def read_past(shard: Shard, index: int, spans: list[Span]) -> dict[str, Chunk]:
    """A room is left out if each of its readers must ask for themselves."""
    chunks, allowance = {}, _Allowance()
    for span in in_storage_order(shard, spans, lambda span: span.room_id):
        with contained(shard, span.room_id):
            room = open_room(shard, span.room_id)
            if room is not None and shard.local(Eras).has(span.era, span.since):
                try:
                    updates = _timeline(room, span, allowance)
                    _require_every_redaction(room, span, updates)
                    updates += _ephemeral(room, span)
                except _IrregularError:
                    continue
                chunks[span.room_id] = merge(shard, updates)
        shard.pause()
    return chunks


def _require_every_redaction(room: Room, span: Span, updates: list[Update]) -> None:
    news = News(room.room_id)
    shown = {line.alert.number for line in updates if isinstance(line, Line) and line.redacts}
    add_missed(room, news, Owed(span.since, span.through), span.through, shown, 1)
    if news.redactions:
        raise _IrregularError


def _ephemeral(room: Room, span: Span) -> list[Update]:
    """What has been replaced since is left out, as the front is pushed what replaced it."""
    shard, since, through = room.shard, span.since, span.through
    if len(receipts := receipts_after(room, since, MAX_KEPT)) == MAX_KEPT:
        raise _IrregularError
    updates: list[Update] = [*receipts, *device_changes(room, since, through)]
    updates += presence_in(shard, room.room_id, since)
    updates.append(shard.local(Typists).latest(room.room_id))
    return [update for update in updates if since < update.position <= through]


def _timeline(room: Room, span: Span, allowance: _Allowance) -> list[Update]:
    if room.position <= span.since:
        return []
    low, high = room.cursor_since(span.since), room.cursor_at(span.through)
    state, insertions = room.state_at(span.since), room.order.insertions
    rows = room.order.rows(low, high, MAX_EVENTS + 1, backwards=False)
    if state is None or low < room.cut or len(rows) > MAX_EVENTS or room.order.gaps(low, high, 1):
        raise _IrregularError
    updates: list[Update] = []
    for cursor, number in rows:
        entry, record = room.entry(number) if number else None, room.events.record(number)
        if entry is None or record is None or cursor != number.to_bytes(NUMBER_BYTES) + LIVE:
            raise _IrregularError
        allowance.left_bytes -= len(entry.event.json)
        if allowance.left_bytes < 0 or room.order.may_move(entry.event, entry.number):
            raise _IrregularError
        if entry.verdict is ACCEPTED:
            updates += _event(room, entry, state, record.current, record.received_s * 1000)
            state = record.current
        room.shard.pause()
    if state != room.state_at(span.through) or insertions != room.order.insertions:
        raise _IrregularError
    return updates


def _event(
    room: Room, entry: Entry, old: StateVersion, new: StateVersion, arrived_ms: int
) -> list[Update]:
    """With the room's state before and after it came."""
    event, position = entry.event, entry.position
    if not is_seen_alike(room, entry, new) or room.history.distance(old, new) > MAX_CORRECTIONS:
        raise _IrregularError
    changes = {key: now for key, (_, now) in room.state_difference(old, new).items()}
    if len(changes) > MAX_CORRECTIONS:
        raise _IrregularError
    if event.state_key is not None:
        changes[event.key] = room.state_number(event.key, new)
    updates: list[Update] = []
    if is_shown := not is_withheld(room, entry):
        json = render_for_members(room, entry, replaced_by(room, entry))
        alert, transaction = alert_of(room, entry), sent_from(room, entry)
        line = line_of(room, entry, json, transaction, alert, may_write=False)
        line.arrived_ms = arrived_ms
        updates += [line, *_made_stale(room, entry, line)]
    updates += [
        correction_of(room, position, key, number)
        for key, number in changes.items()
        if number != entry.number or not is_shown
    ]
    return updates


def _made_stale(room: Room, entry: Entry, line: Line) -> list[Stale]:
    relation, thread = relation_of(entry.event), line.alert.thread
    targets = [line.redacts, relation and relation.event_id, thread != MAIN_THREAD and thread]
    stale = []
    for event_id in targets:
        if isinstance(event_id, str) and (record := room.events.find(event_id)):
            if event_id == line.redacts and record.flags & KEPT:
                raise _IrregularError
            stale.append(Stale(record.position, is_redacted=event_id == line.redacts))
    return stale

"""Our own events that a cut has passed before every server had them.

They may exist on no other server, so the cut leaves copies, which a server is sent on its return.
A stock server takes one only if we give it each parent that it lacks, and their parents. So those
of other servers are copied too, and served to it.
All are charged to the room in `shares.outbound`, and so cost no history.
"""

import logging
from collections.abc import Iterator
from heapq import merge
from itertools import islice, takewhile

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.budget.reservations import (
    charge,
    deletes,
    holders,
    is_overdrawn,
    most_for_one,
    own_part,
    release,
)
from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.ages import ago_ms
from cairn.cluster.shard.budget_classes import EVERYONE, OUTBOUND
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Records, Retention, key_of, parts_of
from cairn.protocol.events import redact_event
from cairn.protocol.identifiers import server_of
from cairn.rooms.model import ACCEPTED, Entry
from cairn.rooms.outbox.debts import DEBTS, DOUBTS, OWED_FOR_MS, RETURNS
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.store import schema
from cairn.rooms.store.record import KEPT
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write.redactions import has_effect

logger = logging.getLogger(__name__)

ROW_BYTES = 600
"""About what a copy and its index take beside the event's JSON."""
MOST_OF_SHARE = 0.5
"""For one shard's copies."""
DROPPED_AT_ONCE = 16


class Copy(Struct, array_like=True):
    received_ms: int
    entry: Entry
    is_sent: bool = True
    """If not, it is only served."""
    needed_by: int = 0
    """The number of our last event that cannot be taken without it."""

    @property
    def size(self) -> int:
        return ROW_BYTES + len(self.entry.event.json)

    def is_owed_from(self, first: int | None) -> bool:
        return first is not None and first <= max(self.entry.number, self.needed_by)


class _Sent(Struct, gc=False):
    sender: str


_RETENTION = Retention(Keep.EXPIRES, "Until no server is owed it, or for 30 days.", (OUTBOUND,))
COPIES = Records(204, "undelivered events", Copy, _RETENTION)
"""By room and event number."""
NUMBERS = Records(205, "numbers of undelivered events", int, _RETENTION)
"""By room and event ID, since a redaction can come after the anchor has gone."""

_decode_sent = msgspec.json.Decoder(_Sent).decode


def keep_through(room: StoredRoom, cut: int) -> None:
    """Before a cut is made. Pauses."""
    shard = room.shard
    # In this order, since an event is put in doubt before it leaves the log or its debt.
    first = cut + 1 if (lacked := _first_lacked(shard, room.room_id)) is None else lacked
    doubted = set(takewhile(cut.__ge__, _doubted(shard, room.room_id, room.head.cut)))
    if first > cut and not doubted:
        return
    too_old = room.events.last_at_time(ago_ms(shard, OWED_FOR_MS) // 1000)
    numbers = list(_own_events(room, max(first, room.head.cut + 1, too_old + 1), cut))
    numbers = sorted({*numbers, *(number for number in doubted if number > too_old)})
    space = MOST_OF_SHARE * most_for_one(shard, OUTBOUND)
    # If not all fit, the newest serve those servers that have been away for the shortest time.
    while numbers and space >= 0:
        received_ms = room.events.kept_record(number := numbers.pop()).received_s * 1000
        if (entry := room.entry(number)) and entry.verdict is ACCEPTED and entry.cursor:
            is_own = server_of(entry.event.sender) == shard.server_name
            _store(shard, copy := Copy(received_ms, entry, is_own))
            space -= copy.size
            for ancestor in _needed_for(room, entry):
                _store(shard, copy := Copy(received_ms, ancestor, False, number))
                space -= copy.size
        shard.pause()
    for number in doubted:
        if COPIES.get(shard, room.room_id, number) is None:
            DOUBTS.delete_under(shard, room.room_id, number)
        shard.pause()
    _make_room(shard)


def owed_to(shard: Shard, room_id: str, server: str, after: int) -> Iterator[Entry]:
    """Those that the server has missed, by rising number."""
    if (first_missed := DEBTS.get(shard, room_id, server)) is not None:
        for key, _ in COPIES.under(shard, room_id, start=(max(first_missed, after + 1),)):
            # Read afresh, as it may have been redacted since its page was.
            if (copy := COPIES.get(shard, room_id, int.from_bytes(key))) and copy.is_sent:
                yield copy.entry


def first_recent(room: StoredRoom) -> int | None:
    """The number of the oldest event, cut or not, that is young enough to be owed."""
    for copy in _oldest_first(room.shard, room.room_id):
        return copy.entry.number
    too_old = room.events.last_at_time(ago_ms(room.shard, OWED_FOR_MS) // 1000)
    return too_old + 1 if too_old < room.head.last else None


def copy_for(room: StoredRoom, server: str, event_id: str) -> Entry | None:
    """Only for a server that is being caught up, or lately was."""
    shard, room_id = room.shard, room.room_id
    if DEBTS.get(shard, room_id, server) is None and RETURNS.get(shard, room_id, server) is None:
        return None
    return _copy_of(room, event_id)


def entry_or_copy(room: StoredRoom, number: int) -> Entry | None:
    copy = COPIES.get(room.shard, room.room_id, number)
    return room.entry(number) or (copy.entry if copy else None)


def uncut(room: StoredRoom, first: int, last: int) -> Iterator[Entry]:
    """Those that need no copy yet, by rising number. Pauses."""
    for number in _own_events(room, first, last):
        if (entry := room.entry(number)) and entry.verdict is ACCEPTED and entry.cursor:
            yield entry


def follow_redaction(room: StoredRoom, redaction: Entry) -> None:
    shard, event = room.shard, redaction.event
    if not event.redacts or (number := NUMBERS.get(shard, room.room_id, event.redacts)) is None:
        return
    applies = server_of(event.sender) == shard.server_name or has_effect(room, redaction)
    if applies and (copy := COPIES.get(shard, room.room_id, number)):
        copy.entry.event = redact_event(copy.entry.event, room.version)
        _store(shard, copy)


@job(10.0, queue=COPIES.table)
def drop_delivered(shard: Shard) -> None:
    with shard.in_background():
        for room_id in _rooms(shard):
            first = None  # Once there is one, it can only rise.
            for copy in _oldest_first(shard, room_id):
                first = first or _first_owed(shard, room_id)
                if copy.is_owed_from(first) and copy.received_ms > ago_ms(shard, OWED_FOR_MS):
                    break
                _drop(shard, room_id, copy.entry.number)
                shard.pause()
            shard.pause()
        _make_room(shard)


def _oldest_first(shard: Shard, room_id: str, first: int = 0) -> Iterator[Copy]:
    """Callers usually stop early, so pages start small."""
    rows = COPIES.table.under(shard, key_of(room_id), key_of(room_id, first), page_rows=1)
    return (COPIES.decode(value) for _, value in rows)


@deletes(OUTBOUND)
def _free(shard: Shard, room_id: str, before_ms: int) -> None:
    for key, copy in COPIES.under(shard, room_id):
        if copy.received_ms < before_ms:
            _drop(shard, room_id, int.from_bytes(key))
        shard.pause()


def _first_owed(shard: Shard, room_id: str) -> int | None:
    numbers = _first_lacked(shard, room_id), next(_doubted(shard, room_id), None)
    return min((number for number in numbers if number is not None), default=None)


def _doubted(shard: Shard, room_id: str, after: int = 0) -> Iterator[int]:
    for key, _ in DOUBTS.under(shard, room_id, start=(after + 1,)):
        yield parts_of(key, int, str)[0]
        shard.pause()


def _first_lacked(shard: Shard, room_id: str) -> int | None:
    """What is in the log may yet become a debt, and leaves the log only once it has."""
    numbers = [shard.local(OutboundLog).oldest_event(room_id)]
    numbers += [number for _, number in DEBTS.under(shard, room_id)]
    numbers += [number for _, (number, _) in RETURNS.under(shard, room_id)]
    return min((number for number in numbers if number is not None), default=None)


def _own_events(room: StoredRoom, first: int, last: int) -> Iterator[int]:
    """In order, and with the state events, since a server needs each event's parents. Pauses."""
    shard = room.shard

    def own_in(table: SealedTable) -> Iterator[int]:
        start, end = room.events.key(first), room.events.key(last + 1)
        while start < end:
            rows, start = table.leading(shard, start, end, PAGE_ROWS)
            for key, body in sorted(rows.items()):
                sender = _decode_sent(body[2 + body[1] :]).sender if body else ""
                if sender.partition(":")[2] == shard.server_name:
                    yield int.from_bytes(key[-8:])
            shard.pause()

    return merge(*map(own_in, (schema.MESSAGES, schema.AUTH_EVENTS, schema.OTHER_STATE)))


def _needed_for(room: StoredRoom, entry: Entry) -> Iterator[Entry]:
    """The messages among its parents from other servers, and among their parents."""

    def parents(child: Entry) -> Iterator[tuple[Entry, bool]]:
        for event_id in child.event.prev_events:
            record = room.events.find(event_id)
            if record and (parent := room.entry(record.number) or _copy_of(room, event_id)):
                yield parent, not record.flags & KEPT

    for parent, is_message in parents(entry):
        if server_of(parent.event.sender) != room.shard.server_name:
            if is_message:
                yield parent
            yield from (each for each, is_cut_too in parents(parent) if is_cut_too)


def _copy_of(room: StoredRoom, event_id: str) -> Entry | None:
    number = NUMBERS.get(room.shard, room.room_id, event_id)
    copy = None if number is None else COPIES.get(room.shard, room.room_id, number)
    return copy.entry if copy else None


def _make_room(shard: Shard) -> None:
    """First go those that no server is known to lack. Then the room that holds most gives way,
    as other servers are likeliest to have its events.
    """
    short, needed = set(), set[str]()
    reached: dict[str, int] = {}  # A scan from the start would wade through the deleted rows.
    while _is_too_much(shard, sum((rooms := _rooms(shard)).values())):
        room_id = max(rooms.keys() - needed or rooms, key=rooms.__getitem__)
        first = _first_lacked(shard, room_id)
        copies = _oldest_first(shard, room_id, reached.pop(room_id, 0))
        for copy in islice(copies, DROPPED_AT_ONCE):
            if room_id in needed:
                short.add(room_id)
            elif copy.is_owed_from(first):
                needed.add(room_id)
                break
            reached[room_id] = copy.entry.number
            _drop(shard, room_id, copy.entry.number)
        shard.pause()
    for room_id in short:
        logger.warning(
            "Absent servers will not be sent the oldest compacted events of %s. "
            "Raise shares.outbound to keep more",
            room_id,
        )


def _is_too_much(shard: Shard, size: int) -> bool:
    """Copies leave room for the log and for room keys, which cannot give way."""
    if size <= (spare := own_part(shard, OUTBOUND) // 2):
        return False
    most = MOST_OF_SHARE * most_for_one(shard, OUTBOUND)
    return size > most or is_overdrawn(shard, OUTBOUND, EVERYONE, spare)


def _rooms(shard: Shard) -> dict[str, int]:
    """The class's other owners are servers."""
    return {owner: size for owner, size in holders(shard, OUTBOUND).items() if owner[0] == "!"}


def _store(shard: Shard, copy: Copy) -> None:
    entry = replace(copy.entry, event=replace(copy.entry.event, _content=None))
    room_id = entry.event.room_id
    known = COPIES.get(shard, room_id, entry.number)
    row = replace(copy, entry=entry)
    if known:
        row.received_ms = max(row.received_ms, known.received_ms)
        row.is_sent |= known.is_sent
        row.needed_by = max(row.needed_by, known.needed_by)
    COPIES.put(shard, room_id, entry.number, value=row)
    NUMBERS.put(shard, room_id, entry.event.event_id, value=entry.number)
    charge(shard, OUTBOUND, room_id, copy.size - (known.size if known else 0))


def _drop(shard: Shard, room_id: str, number: int) -> None:
    if copy := COPIES.get(shard, room_id, number):
        COPIES.delete(shard, room_id, number)
        DOUBTS.delete_under(shard, room_id, number)
        NUMBERS.delete(shard, room_id, copy.entry.event.event_id)
        release(shard, OUTBOUND, room_id, copy.size)

"""Copies of compacted events, which are kept for other servers. See `undelivered` and `paths`.

All are charged to the room in `shares.outbound`, and so cost no history.
"""

from collections.abc import Iterator
from heapq import merge

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from cairn.cluster.budget.reservations import charge, release
from cairn.cluster.sealed import SealedTable
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS, Keep, Records, Retention
from cairn.protocol.names import SPAN_TYPES
from cairn.rooms.model import ACCEPTED, Entry
from cairn.rooms.outbox.debts import DEBTS, RETURNS, end_doubts_unless_essential
from cairn.rooms.outbox.outbound_log import OutboundLog
from cairn.rooms.store import schema
from cairn.rooms.stored_room import StoredRoom

ROW_BYTES = 600
"""About what a copy and its indexes take beside the event's JSON."""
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
    type: str


WHILE_OWED = Retention(Keep.EXPIRES, "Until no server is owed it, or space is short.", (OUTBOUND,))
COPIES = Records(204, "undelivered events", Copy, WHILE_OWED)
"""By room and event number."""
NUMBERS = Records(205, "numbers of undelivered events", int, WHILE_OWED)
"""By room and event ID, since a redaction can come after the anchor has gone."""

_decode_sent = msgspec.json.Decoder(_Sent).decode


def copy_of(room: StoredRoom, event_id: str) -> Entry | None:
    number = NUMBERS.get(room.shard, room.room_id, event_id)
    copy = None if number is None else COPIES.get(room.shard, room.room_id, number)
    return copy.entry if copy else None


def store(shard: Shard, copy: Copy) -> int:
    """Gives the bytes that this has added."""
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
    charge(shard, OUTBOUND, room_id, added := copy.size - (known.size if known else 0))
    return added


def drop(shard: Shard, room_id: str, number: int) -> None:
    if copy := COPIES.get(shard, room_id, number):
        COPIES.delete(shard, room_id, number)
        end_doubts_unless_essential(shard, room_id, number)
        NUMBERS.delete(shard, room_id, copy.entry.event.event_id)
        release(shard, OUTBOUND, room_id, copy.size)


def firsts_lacked(shard: Shard, room_id: str) -> list[int]:
    """The numbers from which servers may lack what we have sent.

    What is in the log may yet become a debt, and leaves the log only once it has.
    """
    in_log = shard.local(OutboundLog).oldest_event(room_id)
    numbers = [] if in_log is None else [in_log]
    numbers += [number for _, number in DEBTS.under(shard, room_id)]
    return numbers + [number for _, (number, _) in RETURNS.under(shard, room_id)]


def senders(
    room: StoredRoom, first: int, last: int, are_state: bool = False
) -> Iterator[tuple[int, str]]:
    """The number and the server of each event in a range, in order. Pauses.

    It leaves out the spans of `bridges`, which are sent to nobody.
    """

    def among(table: SealedTable) -> Iterator[tuple[int, str]]:
        start, end = room.events.key(first), room.events.key(last + 1)
        while start < end:
            rows, start = table.leading(room.shard, start, end, PAGE_ROWS)
            for key, body in sorted(rows.items()):
                if body:
                    number, sent = int.from_bytes(key[-8:]), _decode_sent(body[2 + body[1] :])
                    server, ours = sent.sender.partition(":")[2], room.shard.server_name
                    may_be_span = server == ours and sent.type in SPAN_TYPES
                    record = room.events.record(number) if may_be_span else None
                    if record is None or record.verdict is ACCEPTED:
                        yield number, server
            room.shard.pause()

    state = schema.AUTH_EVENTS, schema.OTHER_STATE
    return merge(*map(among, state if are_state else (schema.MESSAGES, *state)))


def own_events(room: StoredRoom, first: int, last: int) -> Iterator[int]:
    """In order, and with the state events, since a server needs each event's parents. Pauses."""
    ours = room.shard.server_name
    return (number for number, server in senders(room, first, last) if server == ours)

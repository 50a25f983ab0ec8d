"""Finding what one user has sent to a room. No index has that, so the bodies are scanned."""

import msgspec

from cairn.cluster.shard.tables import PAGE_ROWS, key_of
from cairn.rooms.gaps import compacted_ids
from cairn.rooms.model import START, Cursor
from cairn.rooms.outbox.copies import COPIES
from cairn.rooms.outbox.undelivered import entry_or_copy
from cairn.rooms.room import Room
from cairn.rooms.store import schema
from cairn.rooms.store.event_store import split_body
from cairn.rooms.store.record import DISPLACED, Record


class _Sent(msgspec.Struct, gc=False):
    sender: str


_decode_sent = msgspec.json.Decoder(_Sent).decode


def sent_before(room: Room, user_id: str, before: int) -> tuple[list[int], int]:
    """A page of event numbers, newest first, and the next `before`, which is 0 at the end.

    It has the messages and auth events whose bodies or IDs we hold, behind the cut too. Pauses.
    """
    shard, key, low, found = room.shard, room.events.key, 0, set()
    # In the order in which a cut moves bodies, so that one during a pause hides none.
    for table in (schema.MESSAGES, schema.PINNED, schema.PACKED_PINS, schema.AUTH_EVENTS):
        rows = table.scan(shard, key(low), key(before), PAGE_ROWS, True)
        for place, body in rows:
            if body and _decode_sent(split_body(body)[1]).sender == user_id:
                found.add(_number(place))
        if len(rows) == PAGE_ROWS:
            low = _number(rows[-1][0])
        shard.pause()
    span = key_of(room.room_id, low), key_of(room.room_id, before)
    rows = COPIES.table.scan(shard, *span, PAGE_ROWS, True)
    found.update(
        _number(at) for at, row in rows if COPIES.decode(row).entry.event.sender == user_id
    )
    if len(rows) == PAGE_ROWS:
        low = _number(rows[-1][0])
    first, ids = compacted_ids.sent_before(room, user_id, before)
    low = max(low, first)
    return sorted((number for number in {*found, *ids} if number >= low), reverse=True), low


class Found(msgspec.Struct):
    numbers: dict[int, Cursor]
    """Newest first, each with its place."""
    onward: Cursor
    """`START` at the end."""
    is_blocked: bool = False
    """What comes next is unknown, and may be the user's."""


def newest_sent(room: Room, user_id: str, before: Cursor) -> Found:
    """A page in the timeline's order. Event numbers will not do, as fetched history has new ones.

    Behind the cut it has compacted messages too, and only events that took their own slot.
    """
    if before <= room.cut:
        return _behind_cut(room, user_id, int.from_bytes(before[: schema.NUMBER_BYTES]))
    cut = room.cut
    page = room.timeline(before, PAGE_ROWS, backwards=True, soft_failed=True)
    if room.cut != cut:
        return Found({}, before)
    gap = max((each.cursor for each in page.gaps if each.missing), default=START)
    places = {e.number: e.cursor or START for e in page.entries if e.event.sender == user_id}
    return Found({n: at for n, at in places.items() if at >= gap}, page.next or cut, gap != START)


def is_in_order(room: Room, number: int) -> bool:
    """Whether `newest_sent` comes to it."""
    if (record := room.events.record(number)) is None:
        return False
    if record.flags & DISPLACED:
        return room.order.cursor_of(number) >= room.cut
    return record.has_place


def _behind_cut(room: Room, user_id: str, before: int) -> Found:
    low = max(before - PAGE_ROWS, 1)
    found: dict[int, Cursor] = {}
    for number in reversed(range(low, before)):
        if number <= room.head.horizon:
            return Found(found, START, is_blocked=True)
        record = room.events.record(number)
        is_own_slot = record and record.has_place and not record.flags & DISPLACED
        if record and is_own_slot and _sender(room, record) == user_id:
            found[number] = number.to_bytes(schema.NUMBER_BYTES)
        room.shard.pause()
    return Found(found, low.to_bytes(schema.NUMBER_BYTES) if low > 1 else START)


def _sender(room: Room, record: Record) -> str | None:
    if entry := entry_or_copy(room, record.number):
        return entry.event.sender
    return room.graph.node(record.author).key[1] if record.author else None


def _number(key: bytes) -> int:
    return int.from_bytes(key[-8:])

"""Finding what one user has sent to a room. No index has that, so the bodies are scanned."""

import msgspec

from cairn.cluster.shard.tables import PAGE_ROWS, key_of
from cairn.rooms.outbox.undelivered import COPIES
from cairn.rooms.room import Room
from cairn.rooms.store import schema
from cairn.rooms.store.event_store import split_body


class _Sent(msgspec.Struct, gc=False):
    sender: str


_decode_sent = msgspec.json.Decoder(_Sent).decode


def sent_before(room: Room, user_id: str, before: int) -> tuple[list[int], int]:
    """A page of event numbers, newest first, and the next `before`, which is 0 at the end.

    It has the messages and auth events whose bodies we hold, behind the cut too. Pauses.
    """
    shard, key, low, found = room.shard, room.events.key, 0, set()
    # In the order in which a cut moves bodies, so that one during a pause hides none.
    for table in (schema.MESSAGES, schema.PINNED, schema.AUTH_EVENTS):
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
    return sorted((number for number in found if number >= low), reverse=True), low


def _number(key: bytes) -> int:
    return int.from_bytes(key[-8:])

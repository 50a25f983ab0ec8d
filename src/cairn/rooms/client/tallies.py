"""Counting unread messages without reading them, for members whose rules silence none of them.

Each message that notifies sets a bit in a row for its thread and its block of event numbers.
The row also says who sent it, for members who ignore someone.
"""

from bisect import bisect_right
from collections.abc import Iterator
from itertools import islice

import msgspec
from xxhash import xxh32_intdigest

from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.client.push_rules import SILENT
from cairn.rooms.client.sight import is_withheld
from cairn.rooms.client.updates import MAIN_THREAD, Alert
from cairn.rooms.model import Checkpoint, Entry
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES

BLOCK_EVENTS = 128
PAGE_ROWS = 64
MAX_ROWS = 1024
"""Read for one count of the main thread, and as many for all the other threads."""
MAX_DELETED_BY_CUT = 2048
"""An observer cannot pause. The next cut deletes what this one leaves."""

TALLIES = Table(
    250,
    "messages that notify, by thread",
    Retention(Keep.COMPACTED, "Until a cut passes the block."),
)
"""By room, whether it is for a thread, block, and thread."""


class _Row(msgspec.Struct, array_like=True, gc=False):
    first: int
    last: int
    """None of its messages has a position outside these."""
    bits: bytes
    senders: list[int] = []
    """Hashes of their IDs."""
    whose: bytes = b""
    """By offset in the block: a place in `senders`, from 1."""

    def note_sender(self, offset: int, sender: int) -> None:
        if sender not in self.senders:
            self.senders.append(sender)
        place = bytes([self.senders.index(sender) + 1])
        self.whose = self.whose[:offset].ljust(offset, b"\0") + place + self.whose[offset + 1 :]

    def not_from(self, senders: frozenset[int]) -> int:
        kept = {place for place, each in enumerate(self.senders, 1) if each not in senders}
        return sum(1 << offset for offset, place in enumerate(self.whose) if place in kept)


_encode, _decode = msgspec.msgpack.encode, msgspec.msgpack.Decoder(_Row).decode


def hash_of(user_id: str) -> int:
    return xxh32_intdigest(user_id.encode())


def note(room: Room, entry: Entry, alert: Alert) -> None:
    if (
        alert.level == SILENT
        or not alert.is_speech
        or entry.redacted_by
        or is_withheld(room, entry)
    ):
        return
    block, offset = divmod(entry.number, BLOCK_EVENTS)
    key = _key(room, alert.thread != MAIN_THREAD, block) + alert.thread.encode()
    stored = TALLIES.get(room.shard, key)
    row = _decode(stored) if stored else _Row(entry.position, 0, b"")
    row.last = entry.position
    row.note_sender(offset, hash_of(alert.sender))
    _put(room, key, row, int.from_bytes(row.bits) | 1 << offset)


def forget_redacted(room: Room, target: Entry, redaction: Entry) -> None:
    block, offset = divmod(target.number, BLOCK_EVENTS)
    for is_threads in (False, True):
        for key, stored in list(TALLIES.under(room.shard, _key(room, is_threads, block))):
            if (bits := int.from_bytes((row := _decode(stored)).bits)) >> offset & 1:
                _put(room, key, row, bits ^ 1 << offset)


def drop_blocks(room: Room, checkpoint: Checkpoint) -> None:
    for is_threads in (False, True):
        start, end = (_key(room, is_threads, n) for n in (0, checkpoint.cut // BLOCK_EVENTS))
        for key, _ in TALLIES.scan(room.shard, start, end, MAX_DELETED_BY_CUT):
            TALLIES.delete(room.shard, key)


def unread_bits(
    room: Room,
    is_threads: bool,
    marks: dict[str, int],
    floor: int,
    through: int,
    ignored: frozenset[int],
) -> Iterator[tuple[str, int, int, int]]:
    """A thread, a block, its bits past the thread's mark and `floor`, and a position that none of
    those is after. Newest first, and without the senders whose hashes are in `ignored`."""
    floor = floor if is_threads else max(floor, marks.get(MAIN_THREAD, 0))
    read_block = 0
    for block, thread, row in islice(_newest_first(room, is_threads), MAX_ROWS):
        if block < read_block:
            return
        if row.first <= floor:
            read_block = block
        bits = _after(room, block, row, max(floor, marks.get(thread, 0)))
        if bits and not ignored.isdisjoint(row.senders):
            bits &= row.not_from(ignored)
        if bits := bits & ~_after(room, block, row, through):
            yield thread, block, bits, min(row.last, through)


def _newest_first(room: Room, is_threads: bool) -> Iterator[tuple[int, str, _Row]]:
    start = _key(room, is_threads, room.head.cut // BLOCK_EVENTS)
    end = _key(room, is_threads, room.last_number // BLOCK_EVENTS + 1)
    stem = len(start)
    while True:
        rows = TALLIES.scan(room.shard, start, end, PAGE_ROWS, reverse=True)
        for key, stored in rows:
            block = int.from_bytes(key[stem - NUMBER_BYTES : stem])
            yield block, key[stem:].decode(), _decode(stored)
        if len(rows) < PAGE_ROWS:
            return
        end = rows[-1][0]
        room.shard.pause()


def _after(room: Room, block: int, row: _Row, position: int) -> int:
    """The row's bits that are past both the position and the cut."""
    if row.last <= position:
        return 0
    base = block * BLOCK_EVENTS
    start = max(0, room.head.cut + 1 - base)
    bits = int.from_bytes(row.bits) >> start << start
    if row.first > position:
        return bits

    def position_at(offset: int) -> int:
        return record.position if (record := room.events.record(base + offset)) else 0

    offsets = [offset for offset in range(BLOCK_EVENTS) if bits >> offset & 1]
    return sum(
        1 << offset for offset in offsets[bisect_right(offsets, position, key=position_at) :]
    )


def _put(room: Room, key: bytes, row: _Row, bits: int) -> None:
    row.bits = bits.to_bytes(BLOCK_EVENTS // 8)
    TALLIES.put(room.shard, key, _encode(row))


def _key(room: Room, is_threads: bool, block: int) -> bytes:
    return room.prefix + bytes([is_threads]) + block.to_bytes(NUMBER_BYTES)

"""Checking anchors against records: each event has one anchor, and each anchor one event.

Anchors are ordered by fingerprint, so checking any room reads those of the whole shard.
"""

from collections.abc import Iterator, Mapping

from msgspec import Struct

from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS
from cairn.rooms.compaction.expected_anchors import ExpectedAnchors
from cairn.rooms.registry import OpenRooms
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import FINGERPRINT_BYTES
from cairn.rooms.store.head import Head, load_head
from cairn.rooms.store.record import KEPT, KIND, MARK
from cairn.rooms.store.schema import ANCHORS, PREFIX_BYTES, RECORDS


class Mismatch(Struct):
    room: Room
    number: int
    stray: bytes | None
    """The fingerprint of an anchor that leads here from another event's ID. None if the event
    here has no anchor."""


class _Numbers:
    """The event numbers that a room had when the check began, with a bit for each."""

    def __init__(self, head: Head) -> None:
        self.last = head.last
        self.horizon = head.horizon
        self.doubted: set[int] = set()
        self._anchored = bytearray(head.last // 8 + 1)

    def note_anchor(self, number: int) -> None:
        if number > self.last or self.is_anchored(number):
            self.doubted.add(number)
        else:
            self._anchored[number >> 3] |= 1 << (number & 7)

    def is_anchored(self, number: int) -> bool:
        return bool(self._anchored[number >> 3] >> (number & 7) & 1)


def mismatches(
    shard: Shard, prefixes: list[bytes], expected: Mapping[bytes, ExpectedAnchors] | None = None
) -> Iterator[Mismatch]:
    """The rooms go on meanwhile, so whatever looks wrong is read again before it is given.

    `expected` has an entry for each room, which is told of the room's anchors on the way.
    """
    rooms = {prefix: _Numbers(load_head(shard, prefix)) for prefix in prefixes}
    for fingerprint, prefix, number in _anchors(shard, rooms):
        rooms[prefix].note_anchor(number)
        if expected:
            expected[prefix].note_found(number, fingerprint)
    for prefix, numbers in rooms.items():
        yield from _compare_records(shard, prefix, numbers)
    if any(numbers.doubted for numbers in rooms.values()):
        for fingerprint, prefix, number in _anchors(shard, rooms):
            if number in rooms[prefix].doubted:
                room = shard.local(OpenRooms).by_prefix(prefix)
                if _is_stray(room, fingerprint, number):
                    yield Mismatch(room, number, fingerprint)


def _anchors(shard: Shard, rooms: dict[bytes, _Numbers]) -> Iterator[tuple[bytes, bytes, int]]:
    start, end = b"", b"\xff" * (FINGERPRINT_BYTES + 1)
    while start < end:
        rows, start = ANCHORS.leading(shard, start, end, PAGE_ROWS)
        shard.pause()
        for fingerprint, anchor in rows.items():
            if anchor and (prefix := anchor[:PREFIX_BYTES]) in rooms:
                shard.pause()
                number, is_kept = _number_in(anchor), anchor[-1]
                if is_kept or number > rooms[prefix].horizon:
                    yield fingerprint, prefix, number


def _compare_records(shard: Shard, prefix: bytes, numbers: _Numbers) -> Iterator[Mismatch]:
    for key, record in RECORDS.under(shard, prefix):
        shard.pause()
        number, flags = int.from_bytes(key[PREFIX_BYTES:]), record[0]
        if number > numbers.last:
            return
        if flags & KIND == MARK:
            if numbers.is_anchored(number):
                numbers.doubted.add(number)
        elif not numbers.is_anchored(number) and (flags & KEPT or number > numbers.horizon):
            room = shard.local(OpenRooms).by_prefix(prefix)
            if (now := room.events.record(number)) and now.flags & KIND != MARK:
                yield Mismatch(room, number, None)


def _is_stray(room: Room, fingerprint: bytes, number: int) -> bool:
    with room.writing():
        anchor = ANCHORS.get(room.shard, fingerprint)
        if anchor is None or _number_in(anchor) != number:
            return False
        if number > room.head.last:
            return True
        if (record := room.events.record(number)) is None:
            return number > room.head.horizon or bool(anchor[-1])
        if record.flags & KIND == MARK or bool(anchor[-1]) != bool(record.flags & KEPT):
            return True
        # Two anchors of a compacted message cannot be told apart, and give the same answer.
        entry = room.entry(number)
        return entry is not None and room.events.fingerprint(entry.event.event_id) != fingerprint


def _number_in(anchor: bytes) -> int:
    return int.from_bytes(anchor[PREFIX_BYTES:-1])

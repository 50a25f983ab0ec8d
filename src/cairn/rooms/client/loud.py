"""Which of a room's events notify by the predefined rules, as a bit for each event number.

With it an unread message is found however many silent events follow it.
"""

from collections.abc import Iterator

from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.client import tallies
from cairn.rooms.client.alerts import alert_of
from cairn.rooms.client.push_rules import SILENT
from cairn.rooms.client.updates import Alert
from cairn.rooms.model import Checkpoint, Entry
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES

BLOCK_EVENTS = 128
MAX_DELETED_BY_CUT = 2048
"""An observer cannot pause. The next cut deletes what this one leaves."""

LOUD = Table(225, "events that notify", Retention(Keep.COMPACTED, "Until a cut passes the block."))


def is_loud(alert: Alert) -> bool:
    return alert.level != SILENT or bool(alert.mentions)


def note_event(room: Room, entry: Entry) -> None:
    if is_loud(alert := alert_of(room, entry)):
        tallies.note(room, entry, alert)
        key = _key(room, entry.number // BLOCK_EVENTS)
        bits = int.from_bytes(LOUD.get(room.shard, key) or b"") | 1 << entry.number % BLOCK_EVENTS
        LOUD.put(room.shard, key, bits.to_bytes(BLOCK_EVENTS // 8))


def loud_before(room: Room, end: int) -> Iterator[int]:
    """The numbers between the cut and `end`, newest first."""
    block = end // BLOCK_EVENTS + 1
    while rows := LOUD.scan(room.shard, room.prefix, _key(room, block), 1, reverse=True):
        block, bits = int.from_bytes(rows[0][0][-NUMBER_BYTES:]), int.from_bytes(rows[0][1])
        for offset in reversed(range(BLOCK_EVENTS)):
            if (number := block * BLOCK_EVENTS + offset) <= room.head.cut:
                return
            if bits >> offset & 1 and number < end:
                yield number


def drop_blocks(room: Room, checkpoint: Checkpoint) -> None:
    end = _key(room, checkpoint.cut // BLOCK_EVENTS)
    for key, _ in LOUD.scan(room.shard, room.prefix, end, MAX_DELETED_BY_CUT):
        LOUD.delete(room.shard, key)


def _key(room: Room, block: int) -> bytes:
    return room.prefix + block.to_bytes(NUMBER_BYTES)

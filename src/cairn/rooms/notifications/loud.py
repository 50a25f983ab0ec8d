"""Which of a room's events notify by the predefined rules, as a bit for each event number.

With it an unread message is found however many silent events follow it.
"""

from collections.abc import Iterator

from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.model import Entry
from cairn.rooms.notifications import tallies
from cairn.rooms.notifications.alerts import alert_of
from cairn.rooms.room import Room
from cairn.rooms.store.schema import NUMBER_BYTES
from cairn.rooms.views.push_rules import SILENT
from cairn.rooms.views.updates import Alert

BLOCK_EVENTS = 128

LOUD = Table(225, "events that notify", Retention(Keep.COMPACTED, "Until a cut passes the block."))


def is_loud(alert: Alert) -> bool:
    return alert.level != SILENT or bool(alert.mentions)


def note_event(room: Room, entry: Entry) -> None:
    """A block's first event writes its row even if it is silent, to show that bits are kept."""
    alert, (block, offset) = alert_of(room, entry), divmod(entry.number, BLOCK_EVENTS)
    tallies.note(room, entry, alert)
    if is_loud(alert) or not offset:
        key = _key(room, block)
        bits = int.from_bytes(LOUD.get(room.shard, key) or b"") | is_loud(alert) << offset
        LOUD.put(room.shard, key, bits.to_bytes(BLOCK_EVENTS // 8))


def is_known_silent(room: Room, number: int) -> bool:
    """For one that joined the end of the timeline. Those from before format 5 have no bits."""
    block, offset = divmod(number, BLOCK_EVENTS)
    if int.from_bytes(LOUD.get(room.shard, key := _key(room, block)) or b"") >> offset & 1:
        return False
    return bool(LOUD.scan(room.shard, room.prefix, key, 1))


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


def drop_blocks(room: Room) -> None:
    end = _key(room, room.head.cut // BLOCK_EVENTS)
    for key, _ in LOUD.with_pauses(room.shard, room.prefix, end):
        LOUD.delete(room.shard, key)


def _key(room: Room, block: int) -> bytes:
    return room.prefix + block.to_bytes(NUMBER_BYTES)

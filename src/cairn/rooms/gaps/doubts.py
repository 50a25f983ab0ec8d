"""Keeping a message that `expired` hides, until other servers say whether it was ever here.

A bounded disk cannot remember every ID. But each message that was here is an ancestor of some
checkpoint, or one of its `loose_ends`, and other servers still have those ancestors. Meanwhile the
message has its anchor and its state, so nothing waits for it. `federation.fetch.shard.doubts` asks.
"""

from collections.abc import Iterator

from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.tables import key_of, parts_of
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.protocol.identifiers import server_of
from cairn.rooms.gaps import last_heard, lately_heard, loose_ends
from cairn.rooms.model import ACCEPTED, Cursor
from cairn.rooms.store.doubted import ASKED, DOUBTED, Doubt
from cairn.rooms.stored_room import StoredRoom
from cairn.rooms.write import redactions
from cairn.rooms.write.arrival import Arrival

FROM_LEVEL = 8
SETTLE_DOUBTS = "ask whether messages have been here"
"""A task. Its details are the room's row in `ASKED`."""
GATHER_S = 1.0
"""Old messages come in runs, and one walk serves them all."""
FRESH_MS = 60_000
"""An older task may be resting for a day, after failures that say nothing of a new doubt."""


def is_open(room: StoredRoom, arrival: Arrival) -> bool:
    """Whether it could yet be shown. A redaction has its effect in any case."""
    event = arrival.event
    if level_of(room.shard) < FROM_LEVEL or arrival.verdict is not ACCEPTED or event.redacts:
        return False
    if server_of(event.sender) == room.shard.server_name or loose_ends.has(room, event.event_id):
        return False
    if last_heard.may_be_unlisted(room, event):  # No walk would meet it, though it was shown.
        return False
    return not (redactions.awaits(room, arrival) or lately_heard.was_redacted(room, event))


def note(room: StoredRoom, arrival: Arrival, ahead_of: Cursor | None) -> None:
    """Call it before the event is stored."""
    shard, event = room.shard, arrival.event
    if (ASKED.get(shard, room.room_id) or 0) < ago_ms(shard, FRESH_MS):
        ASKED.put(shard, room.room_id, value=(asked_ms := stamp_ms(shard)))
        schedule_task(shard, Task(SETTLE_DOUBTS, room.room_id, asked_ms.to_bytes(8)), GATHER_S)
    DOUBTED.put(shard, room.room_id, event.event_id, value=Doubt(room.head.last, event, ahead_of))


def drop_compacted(room: StoredRoom) -> None:
    """The cut would have taken them if they had been shown. Pauses."""
    for event_id, number, _ in bodies(room):
        if number <= room.head.cut:
            DOUBTED.delete(room.shard, room.room_id, event_id)


def bodies(room: StoredRoom) -> Iterator[tuple[str, int, int]]:
    """The ID, event number and stored length of each. Pauses.

    A crash just after `note` leaves one with no record, which must go with some cut too.
    """
    for key, row in DOUBTED.table.under(room.shard, stem := key_of(room.room_id)):
        record = room.events.find(event_id := parts_of(key[len(stem) :], str)[0])
        yield event_id, record.number if record else DOUBTED.decode(row).after + 1, len(row)
        room.shard.pause()

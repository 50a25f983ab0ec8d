"""What stands in for `absences` until the upgrade to level 8 is finalized.

It reads only the newest part of an absence. Migration 215 takes up what it has not finished.
"""

from collections.abc import Iterator

import msgspec
from msgspec import Struct

from cairn.cluster.shard.ages import ago_ms, stamp_ms
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.tasks.queue import Task, schedule_task
from cairn.federation.judge.shard.hidden_redactions import LONGEST_SEARCH_MS
from cairn.rooms.registry import require_room
from cairn.rooms.room import Room
from cairn.rooms.store.record import REDACTED, Record
from cairn.rooms.store.schema import NUMBER_BYTES

LAST_LEVEL = 7
READ_ABSENCE = "look for missed redactions"
"""A task, with an `Absence` as its details."""
MAX_UNREAD = 16
UNREAD = Records(1642, "unread absences", list[int], Retention(Keep.FLOOR, "At most a row a room."))
"""By room: the numbers of the joins that ended them."""


class Absence(Struct, array_like=True):
    join: int
    """The number of the event that ended it."""
    ended_ms: int


def note_return(room: Room, join: int) -> None:
    """An earlier absence may be unread still, as no server gives history to one that has left."""
    shard = room.shard
    joins = dict.fromkeys([*(UNREAD.get(shard, room.room_id) or ()), join])
    _save(room, unread := [each for each in joins if _missing_before(room, each)][-MAX_UNREAD:])
    for each in unread:
        details = msgspec.msgpack.encode(Absence(each, stamp_ms(shard)))
        schedule_task(shard, Task(READ_ABSENCE, room.room_id, details))


@operation("federation.end_absence")
def end_absence(shard: Shard, room_id: str, join: int) -> None:
    room = require_room(shard, room_id)
    with room.writing():
        _save(room, [each for each in UNREAD.get(shard, room_id) or () if each != join])


def _save(room: Room, joins: list[int]) -> None:
    if joins:
        UNREAD.put(room.shard, room.room_id, value=joins)
    else:
        UNREAD.delete(room.shard, room.room_id)


@operation("federation.unread_in_absence")
def unread_in_absence(shard: Shard, room_id: str, absence: Absence) -> list[str]:
    """The newest events of the absence that we lack. None while they cannot be had or stored."""
    room = require_room(shard, room_id)
    is_due = room.is_joined and absence.ended_ms > ago_ms(shard, LONGEST_SEARCH_MS)
    return _missing_before(room, absence.join) if is_due and level_of(shard) <= LAST_LEVEL else []


def _missing_before(room: Room, join: int) -> list[str]:
    slot = room.order.cursor_of(join)[:NUMBER_BYTES]
    if (number := int.from_bytes(slot)) <= room.head.cut:
        return []
    gaps = room.order.gaps(slot, (number + 1).to_bytes(NUMBER_BYTES))
    return [event_id for gap in gaps for event_id in gap.missing]


@operation("federation.unplaced_among")
def unplaced_among(shard: Shard, room_id: str, event_ids: list[str]) -> list[str]:
    """A state event of the absence may be known already, from the answer to our join."""
    found = _records(require_room(shard, room_id), event_ids)
    return [event_id for event_id, record in found if not (record and record.has_place)]


@operation("federation.unredacted_among")
def unredacted_among(shard: Shard, room_id: str, event_ids: list[str]) -> list[str]:
    """Those that we hold or have compacted, and so may have given to a device."""
    found = _records(require_room(shard, room_id), event_ids)
    return [
        event_id
        for event_id, record in found
        if record and record.has_place and not record.flags & REDACTED
    ]


def _records(room: Room, event_ids: list[str]) -> Iterator[tuple[str, Record | None]]:
    for event_id in event_ids:
        yield event_id, room.events.find(event_id)
        room.shard.pause()

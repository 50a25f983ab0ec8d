"""Which soft-failed events came after a bulk redaction was ordered.

They take no position in the shard's stream, by which the order tells that of all others.
"""

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.level import level_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.rooms.model import SOFT_FAILED
from cairn.rooms.store.record import DISPLACED
from cairn.rooms.stored_room import StoredRoom

FROM_LEVEL = 8

_UNTIL_DONE = Retention(Keep.QUEUE, "Until the bulk redaction ends.", (WORKING,))
WATCHED = Records(2166, "users under a bulk redaction", bool, _UNTIL_DONE)
"""By user and job."""
FIRSTS = Records(2167, "first refusals after a bulk redaction's order", int, _UNTIL_DONE)
"""By job and room: an event number."""


def watch(shard: Shard, user_id: str, job_id: str) -> None:
    if level_of(shard) >= FROM_LEVEL:
        WATCHED.put(shard, user_id, job_id, value=True)


def note(room: StoredRoom, sender: str) -> None:
    """For a soft-failed event that is about to be stored."""
    for key, _ in WATCHED.under(room.shard, sender):
        if FIRSTS.get(room.shard, job_id := parts_of(key, str)[0], room.room_id) is None:
            FIRSTS.put(room.shard, job_id, room.room_id, value=room.head.last + 1)


def came_later(room: StoredRoom, job_id: str, number: int) -> bool:
    """One that has gone into a gap was sent before what follows it."""
    first = FIRSTS.get(room.shard, job_id, room.room_id)
    if first is None or number < first or (record := room.events.record(number)) is None:
        return False
    return record.verdict is SOFT_FAILED and not record.flags & DISPLACED


def forget(shard: Shard, user_id: str, job_id: str) -> None:
    """Pauses."""
    WATCHED.delete(shard, user_id, job_id)
    for key, _ in FIRSTS.under(shard, job_id):
        FIRSTS.delete(shard, job_id, *parts_of(key, str))
        shard.pause()

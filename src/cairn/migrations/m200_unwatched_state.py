"""Lets state that an earlier release soft-failed beside a gap count if it is pardoned."""

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.rooms.gaps import corrections, pardons
from cairn.rooms.model import SOFT_FAILED
from cairn.rooms.repair.each_room import mend_each_room
from cairn.rooms.room import Room
from cairn.rooms.write.moments import FAILED_AT
from cairn.rooms.write.provisional import UNFOLLOWED


@migration(200, level=corrections.FROM_LEVEL)
def note_unwatched_state(shard: Shard, progress: Progress) -> None:
    mend_each_room(shard, progress, lambda head: head.gaps, _note)


def _note(room: Room) -> None:
    for key, _ in FAILED_AT.under(room.shard, room.room_id):
        record = room.events.record(number := parts_of(key, int)[0])
        is_hidden = record is not None and record.verdict is SOFT_FAILED
        if record and is_hidden and UNFOLLOWED.get(room.shard, room.room_id, number) is None:
            pardons.note_unwatched(room, record)
        room.shard.pause()

"""Repairs rooms whose head an earlier release failed to save. See `rooms/repair/unsaved_heads`."""

import logging

from cairn.cluster.shard.migrating import Progress, migration
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Retention, Table
from cairn.rooms.compaction.operations import verify_room
from cairn.rooms.registry import open_room, peek_head, room_ids
from cairn.rooms.repair import anchors, unsaved_heads
from cairn.rooms.room import Room

logger = logging.getLogger(__name__)

REPAIRS = Table(56, "finished repairs", Retention(Keep.FLOOR, "Emptied by migrations."))
"""Where formats 4 and 5 noted the progress of this step, and of step 7."""
_UNSAVED_HEADS = b"unsaved heads"
_FIRST_SAFE_VERSION = 10


@migration(1)
def repair_unsaved_heads(shard: Shard, progress: Progress) -> None:
    if REPAIRS.get(shard, _UNSAVED_HEADS) is not None:
        REPAIRS.delete(shard, _UNSAVED_HEADS)
        return
    rooms = []
    for room_id in room_ids(shard):
        shard.pause()
        head = peek_head(shard, room_id)
        is_old = head is not None and int(head.version) < _FIRST_SAFE_VERSION
        if is_old and (room := open_room(shard, room_id)) and unsaved_heads.was_at_risk(room):
            # At once, before another event can take the same number.
            with room.writing():
                shard.atomically(unsaved_heads.cover_unsaved_events, room)
            rooms.append(room)
    if rooms:
        _repair(shard, rooms)


def _repair(shard: Shard, rooms: list[Room]) -> None:
    for room in rooms:
        keys = unsaved_heads.overwritten_state(room)
        with room.writing():
            for key in keys:
                logger.warning("Restoring %s in %s, which was overwritten", key, room.room_id)
                shard.atomically(unsaved_heads.restore_state, room, key)
            unsaved_heads.recount(room)
    with shard.in_background():
        for found in list(anchors.mismatches(shard, [room.prefix for room in rooms])):
            if found.stray is not None:
                logger.warning("Forgetting an overwritten event in %s", found.room.room_id)
                with found.room.writing():
                    unsaved_heads.forget_overwritten(found.room, found.number, found.stray)
    for room in rooms:
        for problem in verify_room(shard, room.room_id).problems:
            logger.error("%s is still damaged: %s", room.room_id, problem)

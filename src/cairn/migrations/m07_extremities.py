"""Repairs the extremities and states that format 4 left behind filled gaps and in folds."""

import logging

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.migrations.m01_unsaved_heads import REPAIRS
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction import folds
from cairn.rooms.compaction.operations import DAMAGED
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.repair import filled_gaps
from cairn.rooms.store.event_store import MissingEventError

logger = logging.getLogger(__name__)

_EXTREMITIES = b"extremities"
"""The row is empty if format 5 finished this step."""


@migration(7)
def repair_extremities(shard: Shard, progress: Progress) -> None:
    if REPAIRS.get(shard, _EXTREMITIES) == b"":
        REPAIRS.delete(shard, _EXTREMITIES)
        return
    finish_migration(shard, 1)
    for room_id in room_ids(shard, progress.cursor.decode()):
        try:
            if room := open_room(shard, room_id):
                folds.unfold(room)
                filled_gaps.check_all(room)
        except (MissingEventError, MatrixError):
            logger.exception("The extremities of %s cannot be checked", room_id)
            DAMAGED.put(shard, room_id.encode(), b"")
        progress.save(room_id.encode())
        shard.pause()
    REPAIRS.delete(shard, _EXTREMITIES)

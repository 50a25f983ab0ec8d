"""Stops the extremities that level 6 left behind open gaps from resetting their rooms' states."""

import logging

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import DAMAGED, OLD_VERDICTS
from cairn.rooms.registry import open_room, peek_head, room_ids
from cairn.rooms.store.event_store import MissingEventError
from cairn.rooms.write import overtaking

logger = logging.getLogger(__name__)


@migration(100, level=overtaking.FROM_LEVEL)
def review_extremities(shard: Shard, progress: Progress) -> None:
    finish_migration(shard, OLD_VERDICTS)
    for room_id in room_ids(shard, progress.cursor.decode()):
        head = peek_head(shard, room_id)
        try:
            if head and head.gaps and head.tips[1:] and (room := open_room(shard, room_id)):
                with room.writing():
                    overtaking.review(room)
        except (MissingEventError, MatrixError):
            logger.exception("The extremities of %s cannot be checked", room_id)
            DAMAGED.put(shard, room_id.encode(), b"")
        progress.save(room_id.encode())
        shard.pause()

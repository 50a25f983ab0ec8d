"""Judges again what format 5 showed or hid at gaps. No cut frees an event before this has ended."""

import logging

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.federation.fetch.shard.old_edges import list_old_edges
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import DAMAGED, OLD_VERDICTS
from cairn.rooms.registry import open_room, room_ids
from cairn.rooms.repair import old_verdicts
from cairn.rooms.store.event_store import MissingEventError

logger = logging.getLogger(__name__)


@migration(OLD_VERDICTS)
def judge_gaps_again(shard: Shard, progress: Progress) -> None:
    finish_migration(shard, 7)
    for room_id in room_ids(shard, progress.cursor.decode()):
        try:
            if (room := open_room(shard, room_id)) and room.head.has_old_verdicts:
                list_old_edges(room)
                old_verdicts.judge_again(room)
        except (MissingEventError, MatrixError):
            logger.exception("The verdicts of %s cannot be checked", room_id)
            DAMAGED.put(shard, room_id.encode(), b"")
        progress.save(room_id.encode())
        shard.pause()

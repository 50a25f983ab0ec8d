"""Taking a migration through a shard's rooms."""

import logging
from collections.abc import Callable

from cairn.cluster.shard.migrating import Progress, finish_migration
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import DAMAGED, OLD_VERDICTS
from cairn.rooms.registry import open_room, peek_head, room_ids
from cairn.rooms.room import Room
from cairn.rooms.store.event_store import MissingEventError
from cairn.rooms.store.head import Head

logger = logging.getLogger(__name__)


def mend_each_room(
    shard: Shard, progress: Progress, is_due: Callable[[Head], object], mend: Callable[[Room], None]
) -> None:
    """One that cannot be read is marked as damaged, and holds up no other."""
    finish_migration(shard, OLD_VERDICTS)
    for room_id in room_ids(shard, progress.cursor.decode()):
        head = peek_head(shard, room_id)
        try:
            if head and is_due(head) and (room := open_room(shard, room_id)):
                mend(room)
        except (MissingEventError, MatrixError):
            logger.exception("The upgrade cannot check %s", room_id)
            DAMAGED.put(shard, room_id.encode(), b"")
        progress.save(room_id.encode())
        shard.pause()

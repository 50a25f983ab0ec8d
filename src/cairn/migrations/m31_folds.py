"""Unfolds the extremities that format 5 folded. It did so in rooms with over 512 states."""

import logging

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction import folds
from cairn.rooms.registry import OpenRooms
from cairn.rooms.store.event_store import MissingEventError
from cairn.rooms.store.head import load_head
from cairn.rooms.store.schema import HEADS

logger = logging.getLogger(__name__)


@migration(31)
def unfold_extremities(shard: Shard, progress: Progress) -> None:
    finish_migration(shard, 7)
    for prefix, _ in HEADS.under(shard):
        head = load_head(shard, prefix)
        if any(group.is_folded for group in head.parked):
            try:
                folds.unfold(shard.local(OpenRooms).by_prefix(prefix))
            except (MissingEventError, MatrixError):
                logger.exception("The extremities of %s cannot be unfolded", head.room_id)
        shard.pause()

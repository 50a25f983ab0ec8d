"""Unfolds the extremities that format 5 folded. It did so in rooms with over 512 states."""

import logging
from collections.abc import Callable

from cairn.cluster.shard.migrating import Progress, finish_migration, migration
from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction import folds
from cairn.rooms.registry import OpenRooms
from cairn.rooms.store.event_store import MissingEventError
from cairn.rooms.store.head import Head, load_head
from cairn.rooms.store.schema import HEADS

logger = logging.getLogger(__name__)


@migration(210)
def unfold_the_largest(shard: Shard, progress: Progress) -> None:
    """Releases up to 0.7.0 passed over rooms with more than 2,000 states or 50,000 extremities."""
    finish_migration(shard, 31)
    _unfold(shard, lambda head: bool(head.parked))


@migration(31)
def unfold_extremities(shard: Shard, progress: Progress) -> None:
    finish_migration(shard, 7)
    _unfold(shard, lambda head: any(group.is_folded for group in head.parked))


def _unfold(shard: Shard, may_be_folded: Callable[[Head], bool]) -> None:
    for prefix, _ in HEADS.under(shard):
        head = load_head(shard, prefix)
        if may_be_folded(head):
            try:
                folds.unfold(shard.local(OpenRooms).by_prefix(prefix))
            except (MissingEventError, MatrixError):
                logger.exception("The extremities of %s cannot be unfolded", head.room_id)
        shard.pause()

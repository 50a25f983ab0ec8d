"""Giving back the space of relations that cuts have passed.

Their keys are hashes, so they go only when their tables are rewritten. Left to the merges, that
could wait for ever, and other rooms' history would pay.
"""

from collections import Counter
from contextlib import suppress

from cairn.cluster.sealed import SealedTable
from cairn.cluster.sealed.columns import CorruptBlock
from cairn.cluster.sealed.groups import sealed_by_group
from cairn.cluster.sealed.rewriting import limits_of
from cairn.cluster.shard.shard import Shard
from cairn.rooms import relations
from cairn.rooms.room import Room
from cairn.rooms.store.schema import PREFIX_BYTES
from cairn.runtime.errors import Unavailable
from cairn.storage.vault import BlobMissing

WORTH_REWRITING = 0.25
"""The dead share of a table."""


class _Dead(Counter[SealedTable]):
    """Bytes, by estimate. What a failover forgets still counts against its room."""

    def __init__(self, shard: Shard) -> None:
        super().__init__()


def reclaim(room: Room, share: float) -> None:
    """After a cut of that share of the room's events. Pauses, and a failure undoes no cut."""
    shard, dead = room.shard, room.shard.local(_Dead)
    with suppress(Unavailable, BlobMissing, CorruptBlock):
        for table in relations.SEALED_WITH_EVENTS:
            sizes = sealed_by_group(table.tree(shard), PREFIX_BYTES, lambda _: 1)
            dead[table] += int(share * sizes[room.prefix])
        if dead.total() < limits_of(shard).hot_bytes:
            return
        for table in relations.SEALED_WITH_EVENTS:
            whole = sum(part.size for part in table.tree(shard).manifest.parts())
            if dead[table] > WORTH_REWRITING * whole:
                del dead[table]
                table.sweep(shard)

"""Giving back the space of relations that cuts have passed.

Their keys are hashes, so they go only when their tables are rewritten. Left to the merges, that
could wait for ever, and other rooms' history would pay.
"""

from collections import Counter, defaultdict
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


class _Dead(defaultdict[SealedTable, Counter[bytes]]):
    """Bytes by room, by estimate. A failover forgets them."""

    def __init__(self, shard: Shard) -> None:
        super().__init__(Counter)


def live_by_room(shard: Shard, table: SealedTable) -> Counter[bytes]:
    """Sealed bytes. Pauses."""
    sizes = sealed_by_group(table.tree(shard), PREFIX_BYTES, lambda _: 1)
    dead = shard.local(_Dead)[table]
    dead &= sizes  # A merge may have left them out.
    return sizes - dead


def reclaim(room: Room, share: float) -> None:
    """After a cut of that share of the room's events. Pauses, and a failure undoes no cut."""
    shard, dead = room.shard, room.shard.local(_Dead)
    with suppress(Unavailable, BlobMissing, CorruptBlock):
        for table in relations.SEALED_WITH_EVENTS:
            live = live_by_room(shard, table)[room.prefix]
            dead[table][room.prefix] += int(share * live)
        if sum(each.total() for each in dead.values()) < limits_of(shard).hot_bytes:
            return
        for table in relations.SEALED_WITH_EVENTS:
            whole = sum(part.size for part in table.tree(shard).manifest.parts())
            if dead[table].total() > WORTH_REWRITING * whole:
                dead[table].clear()
                table.sweep(shard)

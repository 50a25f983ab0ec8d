"""Giving back all the space that costs no message: hot rows, dead rows and stale snapshots."""

import asyncio

from cairn.cluster.client import Cluster
from cairn.cluster.commit.archiver import Archived
from cairn.cluster.sealed import settle
from cairn.cluster.sealed.upkeep import LEAST_QUIET_BYTES
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import monotonic_s

POLL_S = 0.25


@operation("budget.repack_shard")
def repack_shard(shard: Shard, index: int) -> int:
    """Gives the sequence of the snapshot that is to be replaced."""
    with shard.in_background():
        settle(shard, LEAST_QUIET_BYTES)
    shard.next_position()  # A shard that has written nothing takes no snapshot.
    return shard.local(Archived).manifest.snapshot_sequence


@operation("budget.has_new_snapshot")
def has_new_snapshot(shard: Shard, index: int, after: int) -> bool:
    archived = shard.local(Archived)
    if shard.wants_snapshot or archived.is_shrinking:
        return False
    if archived.manifest.snapshot_sequence > after:
        return True
    repack_shard(shard, index)  # The wish went with an earlier owner.
    return False


async def repack(cluster: Cluster, patience_s: float) -> None:
    """A shard whose snapshot a move or a backup has pinned is waited for no longer than this."""
    sequences = await cluster.call_all(repack_shard)
    deadline = monotonic_s() + patience_s
    for index, after in enumerate(sequences):
        while monotonic_s() < deadline and not await cluster.call(has_new_snapshot, index, after):
            await asyncio.sleep(POLL_S)

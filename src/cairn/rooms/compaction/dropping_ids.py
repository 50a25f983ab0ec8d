"""Dropping the oldest IDs of compacted messages, for the governor. Only indexes are read."""

from collections.abc import Iterator

from cairn.cluster.sealed.groups import live_extents
from cairn.cluster.sealed.upkeep import reclaim_now
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.gaps.compacted_ids import COMPACTED_IDS, KEY
from cairn.rooms.store.schema import PREFIX_BYTES

STRETCHES = 256


@operation("compaction.ages_of_ids")
def ages_of_ids(shard: Shard, index: int) -> list[tuple[int, int]]:
    """Stretches of about equal size: the second at which each ends, and its sealed bytes."""
    with shard.in_background():
        extents = sorted((KEY.unpack(last)[2], size) for last, size in _extents(shard))
    most, stretches = sum(size for _, size in extents) / STRETCHES, list[tuple[int, int]]()
    for at_s, size in extents:
        if stretches and stretches[-1][1] + size <= most:
            size += stretches.pop()[1]
        stretches.append((at_s, size))
    return stretches


@operation("compaction.drop_ids")
def drop_ids(shard: Shard, index: int, through_s: int) -> None:
    ends: dict[bytes, bytes] = {}
    with shard.in_background():
        for last, _ in _extents(shard):
            prefix, _, at_s = KEY.unpack(last)
            if at_s <= through_s:
                ends[prefix] = max(last, ends.get(prefix, last))
        for prefix, last in ends.items():
            COMPACTED_IDS.drop(shard, prefix, last + b"\0")
            shard.pause()


@operation("compaction.reclaim_ids")
def reclaim_ids(shard: Shard, index: int) -> None:
    """Give back the space of dropped ones now."""
    with shard.in_background():
        reclaim_now(COMPACTED_IDS.tree(shard))


def _extents(shard: Shard) -> Iterator[tuple[bytes, int]]:
    return live_extents(COMPACTED_IDS.tree(shard), PREFIX_BYTES)

"""The jobs that keep a shard's sealed tables small, and their accounts."""

import math

import msgspec

from cairn.cluster.sealed.policy import MAX_HOT_WRITES
from cairn.cluster.sealed.reclaiming import live_size, reclaim
from cairn.cluster.sealed.rewriting import limits_of, merge_due_runs, seal
from cairn.cluster.sealed.table import SEALED_TABLES
from cairn.cluster.sealed.tree import Tree
from cairn.cluster.shard.operations import job
from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import monotonic_s

RECLAIM_INTERVAL_S = 600.0
"""Unless a range has just been dropped."""
LULL_S = 2.0
SPARE_SHARE_OF_BUDGET = 1 / 128
"""For the dead rows of a table that is still being cut or written to. A part that has lost some
rows will lose more, and one that has lost all is freed without being rewritten."""
QUIET_S = 20.0
SNAPSHOT_DELAY_S = 300.0
"""A snapshot costs as much as the shard is large, and a busy one soon takes its own."""
LEAST_QUIET_BYTES = 32 << 10
"""Fewer hot bytes than this would save nothing as a blob."""


class Usage(msgspec.Struct, frozen=True):
    """One table on one shard, before copies and parity."""

    hot_bytes: int
    sealed_bytes: int
    sealed_rows: int
    """Including those that are hidden but not yet rewritten."""
    parts: int


def usage(shard: Shard) -> dict[str, Usage]:
    """By table name. It does not suspend."""
    found = {}
    for table in SEALED_TABLES:
        tree = table.tree(shard)
        parts = tree.manifest.parts()
        found[table.name] = Usage(
            tree.hot_bytes, sum(p.size for p in parts), sum(p.rows for p in parts), len(parts)
        )
    return found


def live_bytes(shard: Shard) -> dict[str, int]:
    """Sealed bytes by table name, without the rows that have been dropped. It may suspend."""
    return {table.name: live_size(table.tree(shard)) for table in SEALED_TABLES}


def settle(shard: Shard, least_bytes: int = 0) -> None:
    """Seal every hot row and give back all the space of dropped ones, now. It pauses.

    A table with fewer than `least_bytes` hot keeps them.
    """
    for tree in _trees(shard):
        if tree.hot_bytes >= least_bytes or not tree.is_measured:
            seal(tree)
        reclaim_now(tree)
        merge_due_runs(tree)
    shard.wants_snapshot = True


def reclaim_now(tree: Tree) -> None:
    _reclaim(tree, is_thorough=True, is_patient=False)


def free_dropped(shard: Shard) -> None:
    """The part of `settle` that a busy shard gains by. Its snapshot follows in a few minutes."""
    for tree in _trees(shard):
        _reclaim(tree, is_thorough=True, is_patient=True)
    activity = shard.local(_Activity)
    activity.snapshot_at = min(activity.snapshot_at, monotonic_s() + SNAPSHOT_DELAY_S)


@job(0.25, follows_writes=True)
def seal_due_tables(shard: Shard) -> None:
    trees = _trees(shard)
    for tree in trees:
        if not tree.is_measured:
            _measure(tree)
        if tree.write_count - tree.writes_at_sealing >= MAX_HOT_WRITES:
            seal(tree)
    # The largest is chosen afresh each time, as it may have grown again during its own sealing.
    while sum(tree.hot_bytes for tree in trees) > limits_of(shard).hot_bytes:
        seal(max(trees, key=lambda tree: tree.hot_bytes))


class _Activity:
    def __init__(self, shard: Shard) -> None:
        self.hot_bytes: list[int] = []
        self.snapshot_at = math.inf


@job(QUIET_S)
def seal_when_quiet(shard: Shard) -> None:
    """A shard that has stopped growing should not keep its last rows in their costliest form."""
    activity, trees = shard.local(_Activity), _trees(shard)
    is_quiet = activity.hot_bytes == [tree.hot_bytes for tree in trees]
    if is_quiet:
        for tree in trees:
            if tree.hot_bytes >= LEAST_QUIET_BYTES:
                seal(tree)
                shard.wants_snapshot = True
    if monotonic_s() > activity.snapshot_at or (is_quiet and activity.snapshot_at < math.inf):
        shard.wants_snapshot, activity.snapshot_at = True, math.inf
    activity.hot_bytes = [tree.hot_bytes for tree in trees]


@job(1.0, follows_writes=True)
def merge_runs(shard: Shard) -> None:
    for tree in _trees(shard):
        if tree.unmerged_runs:
            merge_due_runs(tree)


@job(1.0, follows_writes=True)
def reclaim_dropped(shard: Shard) -> None:
    """A job of its own, so that space does not wait for a long merge of another table."""
    for tree in _trees(shard):
        if monotonic_s() >= tree.reclaim_at:
            is_changing = not tree.reclaim_at or tree.write_count != tree.writes_at_reclaim
            _reclaim(tree, is_thorough=False, is_patient=is_changing)


def _trees(shard: Shard) -> list[Tree]:
    return [table.tree(shard) for table in SEALED_TABLES]


def _measure(tree: Tree) -> None:
    tree.hot_bytes = 0
    for page in tree.hot_pages(b"", None):
        tree.hot_bytes += sum(len(key) + 1 + len(value or b"") for key, value in page)
        tree.shard.pause()
    tree.is_measured = True


def _reclaim(tree: Tree, is_thorough: bool, is_patient: bool) -> None:
    if not tree.manifest.drops:
        return
    tree.shard.pause()
    host = tree.shard.host
    spare_bytes = int(host.budget_bytes * SPARE_SHARE_OF_BUDGET) // host.shard_count
    with tree.shard.lock((tree, "merging")):
        rest_s = QUIET_S if tree.reclaim_at else LULL_S
        tree.reclaim_at = monotonic_s() + RECLAIM_INTERVAL_S
        tree.writes_at_reclaim = tree.write_count
        try:
            if reclaim(tree, is_thorough, spare_bytes if is_patient else 0):
                tree.reclaim_at = min(tree.reclaim_at, monotonic_s() + rest_s)
        except Exception:
            tree.reclaim_at = 0.0
            raise

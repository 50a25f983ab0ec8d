"""The jobs that keep a shard's sealed tables small, and their accounts."""

import math
import time

import msgspec

from cairn.cluster.operations import job
from cairn.cluster.sealed.policy import runs_to_merge
from cairn.cluster.sealed.reclaiming import reclaim
from cairn.cluster.sealed.rewriting import limits_of, merge, seal
from cairn.cluster.sealed.table import SEALED_TABLES
from cairn.cluster.sealed.tree import Tree
from cairn.cluster.shard import Shard

RECLAIM_INTERVAL_S = 600.0
"""Unless a range has just been dropped."""


class Usage(msgspec.Struct, frozen=True):
    """One table on one shard, before copies and parity."""

    hot_bytes: int
    sealed_bytes: int
    sealed_rows: int
    """Including those that are hidden but not yet rewritten."""


def usage(shard: Shard) -> dict[str, Usage]:
    """By table name. It does not suspend."""
    found = {}
    for table in SEALED_TABLES:
        tree = table.tree(shard)
        parts = tree.manifest.parts()
        found[table.name] = Usage(
            max(tree.hot_bytes, 0), sum(p.size for p in parts), sum(p.rows for p in parts)
        )
    return found


def settle(shard: Shard) -> None:
    """Seal every hot row and give back all the space of dropped ones, now. It pauses."""
    for tree in _trees(shard):
        _seal_and_measure(tree)
        _tidy(tree, is_thorough=True)
    shard.wants_snapshot = True


@job(0.5)
def seal_largest(shard: Shard) -> None:
    trees = _trees(shard)
    for tree in trees:
        if not tree.is_measured:
            _measure(tree)
    for tree in sorted(trees, key=lambda tree: -tree.hot_bytes):
        if sum(each.hot_bytes for each in trees) <= limits_of(shard).hot_bytes:
            return
        _seal_and_measure(tree)


@job(1.0)
def merge_and_reclaim(shard: Shard) -> None:
    for tree in _trees(shard):
        _tidy(tree, is_thorough=False)


def _trees(shard: Shard) -> list[Tree]:
    return [table.tree(shard) for table in SEALED_TABLES]


def _seal_and_measure(tree: Tree) -> None:
    seal(tree)
    _measure(tree)


def _measure(tree: Tree) -> None:
    tree.hot_bytes = 0
    for page in tree.hot_pages(b"", None):
        tree.hot_bytes += sum(len(key) + 1 + len(value or b"") for key, value in page)
        tree.shard.pause()
    tree.is_measured = True


def _tidy(tree: Tree, is_thorough: bool) -> None:
    shard, manifest = tree.shard, tree.manifest
    most_bytes = limits_of(shard).expiring_run_bytes if tree.shape.is_expiring else math.inf
    shard.pause()
    with shard.lock((tree, "merging")):
        if manifest.drops and (is_thorough or time.monotonic() >= tree.reclaim_at):
            tree.reclaim_at = time.monotonic() + RECLAIM_INTERVAL_S
            try:
                reclaim(tree, is_thorough)
            except Exception:
                tree.reclaim_at = 0.0
                raise
        # Bounded, so that a table that is sealed without a break cannot starve the others.
        for _ in range(len(manifest.runs)):
            sizes = [sum(part.size for part in run) for run in manifest.runs]
            if (chosen := runs_to_merge(sizes, most_bytes)) is None:
                return
            merge(tree, manifest.runs[chosen])

"""Giving back the vault space of dropped rows, and erasing their bytes in good time."""

from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field

from cairn.cluster.sealed.manifest import Drop, Part
from cairn.cluster.sealed.rewriting import merge
from cairn.cluster.sealed.tree import PartReplaced, Tree
from cairn.runtime.clock import now_ms

WORTH_REWRITING = 0.15
"""The dead share of a part."""
ERASE_AFTER_MS = 24 * 3600 * 1000


@dataclass(slots=True)
class _Damage:
    """What drops do to a part, judged from its index alone."""

    drops: set[Drop] = field(default_factory=set)
    dead_rows: float = 0.0
    dead_bytes: float = 0.0
    is_total: bool = False


def reclaim(tree: Tree, is_thorough: bool, spare_bytes: int) -> bool:
    """Hold `merging`. If not thorough, a few dead rows may stay until they are a day old.

    So may any number that take less than `spare_bytes`. Gives whether some stayed only for that.
    """
    manifest = tree.manifest
    # A part that is being sealed, or is sealed from now on, needs every drop after this.
    horizon = manifest.counter if tree.sealing is None else tree.sealing.gathered
    unneeded = {drop for drop in manifest.drops if drop.counter <= horizon}
    partly_dead = []
    for part in manifest.parts():
        damage = _assess(tree, part)
        if damage.is_total:
            tree.change_parts([], [part])
        elif damage.drops:
            partly_dead.append((part, damage))
        tree.shard.pause()
    dead_bytes = sum(part.size * damage.dead_rows / part.rows for part, damage in partly_dead)
    is_put_off = False
    for part, damage in sorted(partly_dead, key=lambda pair: -pair[1].dead_rows):
        is_overdue = any(abs(now_ms() - each.since_ms) > ERASE_AFTER_MS for each in damage.drops)
        is_worth_it = is_thorough or damage.dead_rows >= WORTH_REWRITING * part.rows
        if is_overdue or (is_worth_it and dead_bytes >= spare_bytes):
            merge(tree, [[part]])
        else:
            is_put_off |= is_worth_it
            unneeded -= damage.drops
    for drop in unneeded:
        manifest.remove_drop(drop)
        tree.shard.pause()
    return is_put_off


def live_size(tree: Tree) -> int:
    """The bytes that the table's parts will take once they are rid of their dropped rows."""
    manifest, sizes = tree.manifest, {}
    for part in manifest.parts():
        key = part, manifest.last_drop_over(part)
        with suppress(PartReplaced):
            if (size := tree.live_sizes.get(key)) is None:
                dead_bytes = _assess(tree, part).dead_bytes + tree.merged_bytes.get(part.blob, 0)
                size = max(0, part.size - int(dead_bytes))
            sizes[key] = size
        tree.shard.pause()
    tree.live_sizes = sizes
    # A part that was rewritten meanwhile may have lost its drops before we looked at them.
    return sum(size for (part, _), size in sizes.items() if manifest.has_blob(part.blob))


def _assess(tree: Tree, part: Part) -> _Damage:
    damage = _Damage()
    if not any(tree.manifest.drops_over(part, part.lower, part.end)):
        return damage
    index = tree.index(part)
    block_rows: Counter[int] = Counter()
    for block, rows in zip(index.blocks, index.rows, strict=True):
        block_rows[block] += rows
    dead_extents = 0
    for drop in tree.manifest.drops_over(part, part.lower, part.end):
        for extent in index.extents_in(max(drop.start, part.lower), drop.end):
            first, last = max(index.firsts[extent], part.lower), index.lasts[extent]
            is_dead, block = drop.start <= first and last < drop.end, index.blocks[extent]
            dead_rows = index.rows[extent] * drop.share_of(first, last)
            block_bytes = index.offsets[block + 1] - index.offsets[block]
            dead_extents += is_dead
            damage.drops.add(drop)
            damage.dead_rows += dead_rows
            damage.dead_bytes += block_bytes * dead_rows / block_rows[block]
    damage.is_total = dead_extents == len(index.extents_in(part.lower, None))
    return damage

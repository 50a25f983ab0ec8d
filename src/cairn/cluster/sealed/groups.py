"""How much of a sealed table each group of keys takes, judged from the parts' indexes."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from cairn.cluster.sealed.manifest import Part
from cairn.cluster.sealed.tree import PartReplaced, Tree
from cairn.cluster.shard.shard import Shard

_View = tuple[Part, int]
"""With the counter of the last drop over it."""


class _Known(dict[Tree, dict[_View, Counter[bytes]]]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()


def sealed_by_group(tree: Tree, width: int, row_size: Callable[[bytes], float]) -> Counter[bytes]:
    """By the first `width` bytes of the key, without what is dropped. It pauses.

    It is current when it returns. `row_size` guesses at a group's rows, and counts only in a
    block that groups share.
    """
    known, total = tree.shard.local(_Known).setdefault(tree, {}), Counter[bytes]()
    while unknown := (views := _views(tree)) - known.keys():
        for view in unknown:
            with suppress(PartReplaced):
                known[view] = _split(tree, view[0], width, row_size)
            tree.shard.pause()
    for view in known.keys() - views:
        del known[view]
    for sizes in known.values():
        total.update(sizes)
    return total


def _views(tree: Tree) -> set[_View]:
    return {(part, tree.manifest.last_drop_over(part)) for part in tree.manifest.parts()}


def _split(
    tree: Tree, part: Part, width: int, row_size: Callable[[bytes], float]
) -> Counter[bytes]:
    index, sizes = tree.index(part), Counter[bytes]()
    groups = [key[:width] for key in index.firsts]
    weights = [rows * row_size(group) for group, rows in zip(groups, index.rows, strict=True)]
    of_block = [0.0] * len(index.offsets)
    for block, weight in zip(index.blocks, weights, strict=True):
        of_block[block] += weight
    for extent in index.extents_in(part.lower, None):
        first, last = index.firsts[extent], index.lasts[extent]
        if last.startswith(groups[extent]):
            drops = tree.manifest.drops_over(part, first, last + b"\0")
            live = max(0, 1 - sum(drop.share_of(first, last) for drop in drops))
            block = index.blocks[extent]
            size = index.offsets[block + 1] - index.offsets[block]
            sizes[groups[extent]] += int(live * size * weights[extent] / of_block[block])
    return sizes

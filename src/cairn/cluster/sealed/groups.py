"""How much of a sealed table each group of keys takes, judged from the parts' indexes."""

from collections import Counter
from collections.abc import Callable
from contextlib import suppress

from cairn.cluster.sealed.manifest import Part
from cairn.cluster.sealed.tree import PartReplaced, Tree
from cairn.cluster.shard.shard import Shard


class _Known(dict[Tree, dict[Part, Counter[bytes]]]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()


def sealed_by_group(tree: Tree, width: int, row_size: Callable[[bytes], float]) -> Counter[bytes]:
    """By the first `width` bytes of the key. It pauses, and is current when it returns.

    `row_size` guesses at a group's rows, and counts only in a block that groups share.
    """
    known, total = tree.shard.local(_Known).setdefault(tree, {}), Counter[bytes]()
    while unknown := [part for part in tree.manifest.parts() if part not in known]:
        for part in unknown:
            with suppress(PartReplaced):
                known[part] = _split(tree, part, width, row_size)
            tree.shard.pause()
    for part in known.keys() - tree.manifest.parts():
        del known[part]
    for sizes in known.values():
        total.update(sizes)
    return total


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
        if index.lasts[extent].startswith(groups[extent]):
            block = index.blocks[extent]
            size = index.offsets[block + 1] - index.offsets[block]
            sizes[groups[extent]] += int(size * weights[extent] / of_block[block])
    return sizes

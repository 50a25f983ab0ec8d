"""How much of a sealed table each group of keys takes, judged from the parts' indexes."""

import struct
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from contextlib import suppress
from typing import TypeVar

from cairn.cluster.sealed.manifest import Part
from cairn.cluster.sealed.tree import PartReplaced, Tree
from cairn.cluster.shard.shard import Shard

T = TypeVar("T")
RowSize = Callable[[bytes], float]
"""Guesses at a group's rows, and counts only in a block that groups share."""
Run = tuple[int, int, int]
"""The first and last number of some rows, and their bytes."""
RUN = struct.Struct("=QQQ")
ALIKE = 1.25
"""Neighbouring extents are one run unless a number takes so many times more in one of them."""

_View = tuple[Part, int]
"""With the counter of the last drop over it."""


class _KnownSizes(dict[Tree, dict[_View, Counter[bytes]]]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()


class _KnownRuns(dict[Tree, dict[_View, dict[bytes, bytes]]]):
    def __init__(self, shard: Shard) -> None:
        super().__init__()


def sealed_by_group(tree: Tree, width: int, row_size: RowSize) -> Counter[bytes]:
    """By the first `width` bytes of the key, without what is dropped. It pauses.

    It is current when it returns.
    """

    def sizes_in(part: Part) -> Counter[bytes]:
        sizes = Counter[bytes]()
        for first, _, size in _extents(tree, part, width, row_size):
            sizes[first[:width]] += size
        return sizes

    total = Counter[bytes]()
    for sizes in _by_part(tree, tree.shard.local(_KnownSizes).setdefault(tree, {}), sizes_in):
        total.update(sizes)
    return total


def runs_by_group(tree: Tree, width: int, row_size: RowSize) -> defaultdict[bytes, bytearray]:
    """The same in more detail, where a key is its group and a number: packed `RUN`s, unsorted."""

    def runs_in(part: Part) -> dict[bytes, bytes]:
        found = defaultdict[bytes, list[Run]](list)
        for first, last, size in _extents(tree, part, width, row_size):
            run = int.from_bytes(first[width:]), int.from_bytes(last[width:]), size
            _extend(found[first[:width]], run)
        return {group: b"".join(RUN.pack(*run) for run in runs) for group, runs in found.items()}

    total = defaultdict[bytes, bytearray](bytearray)
    for packed in _by_part(tree, tree.shard.local(_KnownRuns).setdefault(tree, {}), runs_in):
        for group, runs in packed.items():
            total[group] += runs
    return total


def live_extents(tree: Tree, width: int) -> Iterator[tuple[bytes, int]]:
    """The last key and the bytes of each, in no order. It pauses, and may then miss merged rows."""
    for part in tree.manifest.parts():
        with suppress(PartReplaced):
            extents = _extents(tree, part, width, lambda _: 1)
            yield from ((last, size) for _, last, size in extents if size)
        tree.shard.pause()


def _extend(runs: list[Run], new: Run) -> None:
    if runs:
        (first, middle, size), (_, last, more) = runs[-1], new
        old_rate, new_rate = size / (middle - first + 1), more / (last - middle)
        if max(old_rate, new_rate) <= ALIKE * min(old_rate, new_rate):
            runs[-1] = first, last, size + more
            return
    runs.append(new)


def _by_part(tree: Tree, known: dict[_View, T], measure: Callable[[Part], T]) -> list[T]:
    while unknown := (views := _views(tree)) - known.keys():
        for view in unknown:
            with suppress(PartReplaced):
                known[view] = measure(view[0])
            tree.shard.pause()
    for view in known.keys() - views:
        del known[view]
    return list(known.values())


def _views(tree: Tree) -> set[_View]:
    return {(part, tree.manifest.last_drop_over(part)) for part in tree.manifest.parts()}


def _extents(
    tree: Tree, part: Part, width: int, row_size: RowSize
) -> Iterator[tuple[bytes, bytes, int]]:
    """The first and last key of each that lies in one group, and its live bytes."""
    index = tree.index(part)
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
            yield first, last, int(live * size * weights[extent] / of_block[block])

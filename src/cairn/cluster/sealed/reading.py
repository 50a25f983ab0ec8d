"""Reading a tree.

A read that has to wait for the vault lets other operations write. So it starts again after each
wait, with what it fetched in hand, and its answer comes from one pass with no wait in it.
"""

import heapq
from bisect import bisect_left
from collections.abc import Callable, Iterator
from typing import TypeVar, TypeVarTuple

from cairn.cluster.sealed.blocks import Block, Decode
from cairn.cluster.sealed.bloom import hash_key, may_contain
from cairn.cluster.sealed.index import Index
from cairn.cluster.sealed.manifest import Part, Run, part_at, parts_in
from cairn.cluster.sealed.tree import PartReplaced, Tree
from cairn.storage.engine import Row

T = TypeVar("T")
Arguments = TypeVarTuple("Arguments")

Window = dict[bytes, bytes | None]

_Item = tuple[bytes, int, bytes | None]
"""A key, the precedence of its source and a value. Precedence 0 marks a mere bound on what its
source yields next, which puts off each fetch until the merge has really got that far."""


class Reading:
    """One read."""

    def __init__(self, tree: Tree, abridge: Decode | None = None) -> None:
        self._abridge = abridge
        self._tree = tree
        self._indexes: dict[str, Index] = {}
        self._blocks: dict[tuple[str, int], Block] = {}
        self._has_waited = False

    def get(self, key: bytes) -> bytes | None:
        """For a key that has just been found not to be hot."""
        return self._settled(self._get, key)

    def scan(self, start: bytes, end: bytes | None, limit: int, reverse: bool) -> list[Row]:
        if not self._tree.manifest.runs:
            page = self._tree.hot_page(start, end, limit, reverse)
            if len(rows := [(k, value) for k, value in page if value is not None]) == len(page):
                return rows
        return self._settled(self._scan, start, end, limit, reverse)

    def window(self, start: bytes, end: bytes) -> Window:
        rows, finished = self._settled(self._window, start, end)
        for block in finished:
            self._tree.forget_block(*block)
        return rows

    def leading(self, start: bytes, end: bytes, most_hot: int) -> tuple[Window, bytes]:
        return self._settled(self._leading, start, end, most_hot)

    def _settled(self, read: Callable[[*Arguments], T], *arguments: *Arguments) -> T:
        store = self._tree.shard.store
        while True:
            writes_before = store.write_count
            try:
                result = read(*arguments)
                if store.write_count == writes_before:
                    return result
            except PartReplaced:
                pass
            self._has_waited = True

    def _get(self, key: bytes) -> bytes | None:
        tree = self._tree
        if self._has_waited and (hot := tree.hot_page(key, key + b"\0", 1, False)):
            return hot[0][1]
        key_hash = hash_key(key)
        for run in tree.runs_to_search(key_hash):
            if (part := part_at(run, key)) is None:
                continue
            index = tree.cached_index(part) or self._index(part)
            if index.bloom and not may_contain(index.bloom, key_hash):
                continue
            if (extent := index.extent_of(key)) is None or tree.manifest.hides(part, key):
                continue
            block = self._block(part, index, index.blocks[extent])
            row = bisect_left(block.keys, key)
            if block.keys[row] == key:
                return block.values[row]
        return None

    def _scan(self, start: bytes, end: bytes | None, limit: int, reverse: bool) -> list[Row]:
        sign = -1 if reverse else 1
        sources = [
            (
                (key, sign, value)
                for page in self._tree.hot_pages(start, end, reverse, limit)
                for key, value in page
            ),
            *(
                self._run_items(run, sign * age, start, end)
                for age, run in enumerate(self._tree.manifest.runs, 2)
            ),
        ]
        rows: list[Row] = []
        previous = None
        for key, precedence, value in heapq.merge(*sources, reverse=reverse):
            if precedence and key != previous:
                previous = key
                if value is not None:
                    rows.append((key, value))
                    if len(rows) == limit:
                        break
        return rows

    def _window(self, start: bytes, end: bytes) -> tuple[Window, list[tuple[Part, Index, int]]]:
        """Also gives the blocks that hold nothing lower."""
        rows: Window = {}
        finished = []
        for run in self._tree.manifest.runs[::-1]:
            for part in parts_in(run, start, end):
                index = self._index(part)
                for low, high in self._undropped(part, start, end):
                    for number in sorted({index.blocks[e] for e in index.extents_in(low, high)}):
                        self._tree.read_ahead(part, index, number - 1)
                        block = self._block(part, index, number)
                        span = slice(bisect_left(block.keys, low), bisect_left(block.keys, high))
                        rows.update(zip(block.keys[span], block.values[span], strict=True))
                        if not span.start:
                            finished.append((part, index, number))
        for page in self._tree.hot_pages(start, end):
            rows.update(page)
        return rows, finished

    def _leading(self, start: bytes, end: bytes, most_hot: int) -> tuple[Window, bytes]:
        sources = []
        for run in self._tree.manifest.runs:
            if first := next(self._extents(run, start, end), None):
                low, high, source = first
                end = high if low == start else low
                sources += [source] if low == start else []
        blocks = [self._block(*source) for source in reversed(sources)]
        hot = self._tree.hot_page(start, end, most_hot, False)
        if len(hot) == most_hot:
            end = hot[-1][0] + b"\0"
        rows: Window = {}
        for block in blocks:
            span = slice(bisect_left(block.keys, start), bisect_left(block.keys, end))
            rows.update(zip(block.keys[span], block.values[span], strict=True))
        rows.update(hot)
        return rows, end

    def _extents(
        self, run: Run, start: bytes, end: bytes
    ) -> Iterator[tuple[bytes, bytes, tuple[Part, Index, int]]]:
        """Each range in which the run may have rows, and its block."""
        for part in parts_in(run, start, end):
            index = self._index(part)
            for low, high in self._undropped(part, start, end):
                for extent in index.extents_in(low, high):
                    first, last = index.firsts[extent], index.lasts[extent]
                    source = part, index, index.blocks[extent]
                    yield max(low, first), min(high, last + b"\0"), source

    def _run_items(
        self, run: Run, precedence: int, start: bytes, end: bytes | None
    ) -> Iterator[_Item]:
        step = 1 if precedence > 0 else -1
        for part in parts_in(run, start, end)[::step]:
            yield (part.lower if step > 0 else part.last), 0, None
            index = self._index(part)
            for low, high in self._undropped(part, start, end)[::step]:
                for extent in index.extents_in(low, high)[::step]:
                    first, last = max(low, index.firsts[extent]), index.lasts[extent]
                    yield (first if step > 0 else min(high, last)), 0, None
                    block = self._block(part, index, index.blocks[extent])
                    keys, values = block.keys, block.values
                    stop = bisect_left(keys, min(high, last + b"\0"))
                    for row in range(bisect_left(keys, first), stop)[::step]:
                        yield keys[row], precedence, values[row]

    def _undropped(self, part: Part, start: bytes, end: bytes | None) -> list[tuple[bytes, bytes]]:
        start, end = max(start, part.lower), min(end or part.end, part.end)
        ranges = []
        for drop in self._tree.manifest.drops_over(part, start, end):
            ranges.append((start, drop.start))
            start = drop.end
        return [(low, high) for low, high in (*ranges, (start, end)) if low < high]

    def _index(self, part: Part) -> Index:
        if part.blob not in self._indexes:
            self._indexes[part.blob] = self._tree.index(part)
        return self._indexes[part.blob]

    def _block(self, part: Part, index: Index, number: int) -> Block:
        if (block := self._tree.cached_block(part, index, number)) is not None:
            return block
        if (part.blob, number) not in self._blocks:
            self._blocks[part.blob, number] = self._tree.block(part, index, number, self._abridge)
        return self._blocks[part.blob, number]

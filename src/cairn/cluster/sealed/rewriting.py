"""Sealing hot rows and merging runs, one part at a time.

Each step stores a blob and then, in one atomic write, puts it in the place of the rows it copied.
So the table reads the same between any two steps, a crash leaves nothing to resume or undo, and
the scratch space is one part.
"""

import asyncio
import heapq
import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import filterfalse, groupby
from operator import attrgetter, itemgetter

from msgspec.msgpack import decode, encode
from msgspec.structs import replace

from cairn.cluster.sealed.manifest import Part, Run
from cairn.cluster.sealed.packer import PACKER
from cairn.cluster.sealed.packing import Packed, Recipe, Source, merge_sources, pack_pages
from cairn.cluster.sealed.policy import MAX_PART_ROWS, Limits, runs_to_merge
from cairn.cluster.sealed.tree import Sealing, Tree
from cairn.cluster.shard.blobs import store_blob
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import PAGE_ROWS
from cairn.storage.engine import prefix_end, read_slice

MAX_SEAL_BYTES = 8 << 20
MAX_UNMERGED_RUNS = 16
"""Past this, sealing waits for merging: every run slows every read."""
BOTTOM_FILTER_BITS, UPPER_FILTER_BITS = 12, 18
"""Upper runs are many and small, so a rare false hit is cheaper to buy there."""
LEAST_REMOVALS = 512
"""Of sealed rows in one commit, which the engine applies in one step. A busy shard makes more."""


@dataclass(frozen=True, slots=True)
class _Page:
    """Hot rows, encoded. As objects, a part's worth would stall the loop to pickle and to free."""

    rows: bytes
    keys: bytes


def limits_of(shard: Shard) -> Limits:
    return Limits.of(shard.host.budget_bytes, shard.host.shard_count)


def seal(tree: Tree) -> None:
    """Move the hot rows to the vault. Rows written meanwhile may stay hot."""
    shard = tree.shard
    with shard.in_background(), shard.lock((tree, "sealing")):
        start: bytes | None = b""
        sealed_bytes, sealed_writes = tree.hot_bytes, tree.write_count
        while start is not None:
            if tree.unmerged_runs >= MAX_UNMERGED_RUNS:
                merge_due_runs(tree)
            tree.sealing = sealing = Sealing(tree.manifest.counter, set())
            try:
                pages, start = _gather(tree, start)
                if pages:
                    _seal_pages(tree, sealing, pages)
            finally:
                tree.sealing = None
        tree.hot_bytes = max(tree.hot_bytes - sealed_bytes, 0)
        tree.writes_at_sealing = sealed_writes


def merge_due_runs(tree: Tree) -> None:
    shard, manifest = tree.shard, tree.manifest
    most_bytes = limits_of(shard).expiring_run_bytes if tree.shape.is_expiring else math.inf
    shard.pause()
    with shard.lock((tree, "merging")):
        while chosen := runs_to_merge([sum(p.size for p in r) for r in manifest.runs], most_bytes):
            merge(tree, manifest.runs[chosen])
        tree.unmerged_runs = 0


def merge(tree: Tree, runs: list[Run]) -> None:
    """Rewrite neighbouring runs, or a stretch of one, into the newest. Hold `merging`."""
    rank = runs[0][0].rank
    is_bottom = runs[-1][0].rank == tree.manifest.runs[-1][0].rank
    while runs := [run for run in runs if run]:
        spans, stop = _next_window(tree, runs)
        sources = _fetch(tree, spans, stop)
        gathered = tree.manifest.counter
        work = partial(merge_sources, _recipe(tree, is_bottom), sources)
        added = _store(tree, work, rank, gathered)
        touched = [part for run in runs for part in run if part.lower < stop]
        runs = [
            [replace(part, lower=max(part.lower, stop)) for part in run if part.last >= stop]
            for run in runs
        ]
        added += [replace(part, lower=stop) for part in touched if part.last >= stop]
        tree.merged_bytes.update((span.part.blob, span.end) for span in spans)
        tree.change_parts(added, [part for part in touched if part.last < stop])
        tree.shard.pause()


def _gather(tree: Tree, start: bytes) -> tuple[list[_Page], bytes | None]:
    """One part's worth of hot rows, and where the next would start.

    They come straight from the engine. What it lacks after this commit is noted as rewritten.
    """
    shard, stem = tree.shard, _stem(tree)
    if shard.store.is_ahead_of_engine:
        _wait_for_commit(shard)
    most_bytes = min(4 * limits_of(shard).part_bytes, MAX_SEAL_BYTES)
    pages: list[_Page] = []
    rest: bytes | None = stem + start
    size = count = 0
    while rest and size < most_bytes and count < MAX_PART_ROWS:
        rows, rest = read_slice(shard.store.engine.scan, rest, prefix_end(stem), PAGE_ROWS)
        if rows:
            pages.append(_Page(encode(rows), encode(list(map(itemgetter(0), rows)))))
            size, count = size + len(pages[-1].rows), count + len(rows)
            shard.pause()
    return pages, rest and rest[len(stem) :]


def _stem(tree: Tree) -> bytes:
    """What the table's keys start with in the engine."""
    return tree.shard.store.prefix + tree.shape.prefix


def _seal_pages(tree: Tree, sealing: Sealing, pages: list[_Page]) -> None:
    recipe, store = _recipe(tree, is_bottom=not tree.manifest.runs), tree.shard.store
    work = partial(pack_pages, recipe, [page.rows for page in pages], len(_stem(tree)))
    tree.change_parts(_store(tree, work, tree.manifest.tick(), sealing.gathered), [])
    tree.unmerged_runs += 1
    # Until it is removed, a hot row only repeats what the new part says.
    allowance, within_shard = LEAST_REMOVALS, itemgetter(slice(len(store.prefix), None))
    for page in pages:
        if allowance <= 0:
            allowance = max(LEAST_REMOVALS, 2 * _wait_for_commit(tree.shard))
        keys = map(within_shard, decode(page.keys))
        store.delete_all(list(filterfalse(sealing.rewritten.__contains__, keys)))
        allowance -= PAGE_ROWS
        tree.shard.pause()


def _wait_for_commit(shard: Shard) -> int:
    """Gives how many rows were written meanwhile."""
    before = shard.store.write_count
    shard.wait(shard.run(lambda: None))
    return shard.store.write_count - before


def _recipe(tree: Tree, is_bottom: bool) -> Recipe:
    shape = tree.shape
    bits = BOTTOM_FILTER_BITS if is_bottom else UPPER_FILTER_BITS
    is_dead = shape.dead_rows(tree.shard) if shape.dead_rows else None
    return Recipe(shape.codec, shape.group_bytes, bits * shape.is_filtered, is_bottom, is_dead)


def _store(tree: Tree, work: Callable[[], Packed | None], rank: int, gathered: int) -> list[Part]:
    """The new part, yet to be published, or nothing if no row survived."""
    packed = tree.shard.wait(PACKER.run(work))
    if packed is None:
        return []
    blob, size = store_blob(tree.shard, packed.data), len(packed.data)
    part = Part(
        blob, rank, gathered, packed.first, packed.last, packed.rows, size, packed.index_offset
    )
    tree.prime(part, packed.data)
    return [part]


@dataclass(frozen=True, slots=True)
class _Span:
    """A block that a merge has yet to read."""

    first: bytes
    part: Part
    start: int
    end: int
    rows: int


def _spans(tree: Tree, run: Run) -> Iterator[_Span]:
    for part in run:
        index = tree.index(part)
        for block, group in groupby(index.extents_in(part.lower, None), index.blocks.__getitem__):
            extents = list(group)
            first = max(part.lower, index.firsts[extents[0]])
            rows = sum(index.rows[extent] for extent in extents)
            yield _Span(first, part, index.offsets[block], index.offsets[block + 1], rows)


def _next_window(tree: Tree, runs: list[Run]) -> tuple[list[_Span], bytes]:
    """The blocks that hold the lowest keys, oldest part first, and the key they are whole up to."""
    most_bytes = limits_of(tree.shard).part_bytes
    stop = max(run[-1].end for run in runs)
    spans: list[_Span] = []
    size = rows = 0
    for span in heapq.merge(*(_spans(tree, run) for run in runs), key=attrgetter("first")):
        if (size >= most_bytes or rows >= MAX_PART_ROWS) and span.first > spans[-1].first:
            stop = span.first
            break
        spans.append(span)
        size, rows = size + span.end - span.start, rows + span.rows
    return sorted(spans, key=lambda span: (span.part.rank, span.first)), stop


def _fetch(tree: Tree, spans: list[_Span], stop: bytes) -> list[Source]:
    """Read each part's blocks at once. The drops are those of the instant that this returns."""
    groups = [list(group) for _, group in groupby(spans, attrgetter("part"))]
    reads = (tree.read(group[0].part, group[0].start, group[-1].end) for group in groups)
    sources = []
    for group, data in zip(groups, tree.shard.wait(asyncio.gather(*reads)), strict=True):
        part, base = group[0].part, group[0].start
        blocks = [data[span.start - base : span.end - base] for span in group]
        drops = tree.manifest.drops_over(part, part.lower, min(stop, part.end))
        sources.append(Source(blocks, part.lower, stop, [(d.start, d.end) for d in drops]))
    return sources

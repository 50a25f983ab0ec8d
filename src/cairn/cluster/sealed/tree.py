"""One sealed table on one shard: hot rows in the engine, above runs in the vault."""

import asyncio
from collections.abc import Awaitable, Callable, Hashable, Iterator
from dataclasses import dataclass
from functools import partial
from itertools import count, pairwise
from typing import Any, TypeVar

from cairn.cluster.sealed.blocks import Block, Codec, ColumnCodec, Decode, Entry, decode_block
from cairn.cluster.sealed.bloom import PASSES_ALL, sift
from cairn.cluster.sealed.cache import (
    ABRIDGED_BLOCKS,
    BLOCKS,
    INDEXES,
    LARGE_FILTER_BYTES,
    NEW_BLOBS,
    Blob,
    large_filters,
)
from cairn.cluster.sealed.index import Index, decode_index
from cairn.cluster.sealed.manifest import Manifest, Part, Run
from cairn.cluster.sealed.packer import UNPACKER
from cairn.cluster.sealed.packing import RowTest
from cairn.cluster.shard.shard import Call, Shard
from cairn.cluster.shard.tables import PAGE_ROWS
from cairn.runtime.background import background_queue
from cairn.runtime.cache import Cache, Weighed
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import prefix_end
from cairn.storage.vault import BlobMissing

T = TypeVar("T", bound=Weighed)

PRESENT, DELETED = b"\1", b""
"""A hot row's value is the first followed by the real value, or else just the second."""
FILTERS_AT_ONCE = 32
BLOCKS_AHEAD = 6

_tree_numbers = count()


@dataclass(frozen=True, slots=True)
class Shape:
    """What a table declares. See `SealedTable`."""

    prefix: bytes
    codec: Codec
    is_filtered: bool
    group_bytes: int
    is_expiring: bool
    dead_rows: Callable[[Shard], RowTest | None] | None


@dataclass(frozen=True, slots=True)
class Sealing:
    """Hot rows are on their way to the vault."""

    gathered: int
    rewritten: set[bytes]
    """Keys written since, which must stay hot. They have the table's prefix."""


class PartReplaced(Exception):
    """A part was merged away while it was being read."""


class Tree:
    def __init__(self, shard: Shard, shape: Shape) -> None:
        self.shard = shard
        self.shape = shape
        self.manifest = Manifest(shard, shape.prefix)
        self.sealing: Sealing | None = None
        self.hot_bytes = 0
        """Written since the last sealing began, whether or not overwritten or dropped since."""
        self.write_count = 0
        self.writes_at_sealing = 0
        self.is_measured = False
        self.reclaim_at = 0.0
        """Zero if a range may have been dropped since the last look."""
        self.writes_at_reclaim = 0
        self.merged_bytes: dict[str, int] = {}
        """By blob: how much of its start a merge has copied into other parts."""
        self.live_sizes: dict[tuple[Part, int], int] = {}
        """As last worked out, by part and the counter of the newest drop over it."""
        self.unmerged_runs = min(len(self.manifest.runs), 1)
        """Sealed since the merge policy last had nothing to do."""
        self.long_reads: list[Call] = []
        """Operations that are going through many rows in rising order."""
        self._cold_filters = self.manifest.parts() if shape.is_filtered else []
        """Parts from before this owner, whose filters nobody has asked for yet."""
        self._filters: list[tuple[bytes, Run]] = []
        self._filtered_runs: list[Run] | None = None
        self._set, self._prefix = shard.store.set, shape.prefix
        self._number = next(_tree_numbers)
        self._large_filters = large_filters(shard.store.engine)
        self._loading: dict[tuple[object, str, int], asyncio.Task[Any]] = {}

    def put(self, key: bytes, value: bytes) -> None:
        self.hot_bytes += self._set(key := self._prefix + key, PRESENT + value)
        self.write_count += 1
        if self.sealing is not None:
            self.sealing.rewritten.add(key)

    def delete(self, key: bytes) -> None:
        key = self._prefix + key
        self.hot_bytes += self._set(key, DELETED if self.has_sealed_rows() else None)
        self.write_count += 1
        if self.sealing is not None:
            self.sealing.rewritten.add(key)

    def hide_sealed_rows(self, start: bytes, end: bytes) -> None:
        if self.has_sealed_rows():
            self.manifest.add_drop(start, end)

    def remove_hot_row(self, key: bytes) -> None:
        self.shard.store.set(self.shape.prefix + key, None)

    def has_sealed_rows(self) -> bool:
        return bool(self.manifest.runs) or self.sealing is not None

    def hot_page(self, start: bytes, end: bytes | None, limit: int, reverse: bool) -> list[Entry]:
        prefix = self.shape.prefix
        stop = prefix_end(prefix) if end is None else prefix + end
        rows = self.shard.store.scan(prefix + start, stop, limit, reverse)
        return [(key[len(prefix) :], stored[1:] if stored else None) for key, stored in rows]

    def hot_pages(
        self, start: bytes, end: bytes | None, reverse: bool = False, rows: int = PAGE_ROWS
    ) -> Iterator[list[Entry]]:
        """The first page has up to `rows` rows. Later ones grow, to cross many deletions."""
        while page := self.hot_page(start, end, rows, reverse):
            yield page
            if len(page) < rows:
                return
            start, end = (start, page[-1][0]) if reverse else (page[-1][0] + b"\0", end)
            rows = min(2 * rows, PAGE_ROWS)

    def runs_to_search(self, key_hash: int) -> list[Run]:
        """Every new event asks each run for its ID, so the small runs' filters are kept at hand."""
        runs = self.manifest.runs
        if not self.shape.is_filtered:
            return runs
        if self._filtered_runs is not runs:
            self._filters, self._filtered_runs = [], runs
            for run in runs:
                index = None if run[1:] else self.cached_index(run[0])
                self._filters.append(((index and index.bloom) or PASSES_ALL, run))
                if index is None and not run[1:]:
                    self._filtered_runs = None
        return sift(self._filters, key_hash)

    def cached_index(self, part: Part) -> Index | None:
        cache, key = self._place_of_index(part)
        return cache.get(key)

    def cached_block(self, part: Part, index: Index, number: int) -> Block | None:
        return BLOCKS.get((self._number, part.blob, index.offsets[number]))

    def forget_block(self, part: Part, index: Index, number: int) -> None:
        BLOCKS.pop((self._number, part.blob, index.offsets[number]))

    def index(self, part: Part) -> Index:
        async def decode(data: bytes) -> Index:
            return decode_index(data)

        # Any new key may meet any filter, and every write on the shard waits for that.
        for _ in range(min(len(self._cold_filters), FILTERS_AT_ONCE)):
            cold = self._cold_filters.pop()
            if self.manifest.has_blob(cold.blob) and self.cached_index(cold) is None:
                cache, key = self._place_of_index(cold)
                self._fetching(cache, key, cold, cold.index_offset, cold.size, decode)
        cache, key = self._place_of_index(part)
        return self._load(cache, key, part, part.index_offset, part.size, decode)

    def block(self, part: Part, index: Index, number: int, abridge: Decode | None = None) -> Block:
        codec = self.shape.codec
        is_background = self.shard.call.is_background

        async def decode(data: bytes) -> Block:
            work = partial(decode_block, bytes(data), codec, abridge)
            if not is_background:
                return work()
            if abridge or isinstance(codec, ColumnCodec):
                return await background_queue(asyncio.get_running_loop()).run(work)
            # Unpacking events takes milliseconds, too long for the loop.
            return await UNPACKER.run(work)

        start, end = index.offsets[number : number + 2]
        cache = ABRIDGED_BLOCKS if abridge else BLOCKS
        if any(call is self.shard.call for call in self.long_reads):
            for low, high in pairwise(index.offsets[number : number + 2 + BLOCKS_AHEAD]):
                if (key := (self._number, part.blob, low)) not in cache:
                    self._fetching(cache, key, part, low, high, decode)
        return self._load(cache, (self._number, part.blob, start), part, start, end, decode)

    def read_ahead(self, part: Part, index: Index, number: int) -> None:
        async def decode(data: bytes) -> Block:
            return decode_block(bytes(data), self.shape.codec)

        if number >= 0 and self.cached_block(part, index, number) is None:
            start, end = index.offsets[number : number + 2]
            self._fetching(BLOCKS, (self._number, part.blob, start), part, start, end, decode)

    def change_parts(self, added: list[Part], removed: list[Part]) -> None:
        self.manifest.change(added, removed)
        for part in removed:
            cache, key = self._place_of_index(part)
            cache.pop(key)
            self.merged_bytes.pop(part.blob, None)
            NEW_BLOBS.pop((self._number, part.blob))

    def prime(self, part: Part, data: bytes) -> None:
        """Cache a new part, so that no read waits for it."""
        NEW_BLOBS.put((self._number, part.blob), Blob(data))
        cache, key = self._place_of_index(part)
        cache.put(key, decode_index(data[part.index_offset :]))

    async def read(self, part: Part, start: int, end: int) -> bytes:
        if (blob := NEW_BLOBS.get((self._number, part.blob))) is not None:
            return blob.data[start:end]
        return await self.shard.host.vault.read(part.blob, start, end - start)

    def _place_of_index(self, part: Part) -> tuple[Cache[Hashable, Index], Hashable]:
        if self.shape.is_filtered and part.size - part.index_offset >= LARGE_FILTER_BYTES:
            return self._large_filters, part.blob
        return INDEXES, (self._number, part.blob, part.index_offset)

    def _load(
        self,
        cache: Cache[Hashable, T],
        key: Hashable,
        part: Part,
        start: int,
        end: int,
        decode: Callable[[bytes], Awaitable[T]],
    ) -> T:
        """Suspends on a miss."""
        if (cached := cache.get(key)) is not None:
            return cached
        item = self.shard.wait(self._fetching(cache, key, part, start, end, decode))
        if item is None:
            raise PartReplaced
        return item

    def _fetching(
        self,
        cache: Cache[Hashable, T],
        key: Hashable,
        part: Part,
        start: int,
        end: int,
        decode: Callable[[bytes], Awaitable[T]],
    ) -> asyncio.Task[T | None]:
        """Readers of the same bytes share one fetch."""

        async def fetch() -> T | None:
            try:
                item = await decode(await self.read(part, start, end))
            except (BlobMissing, Unavailable) as error:
                if isinstance(error, BlobMissing) and not self.shard.host.has_lease():
                    raise Unavailable("A later owner may have deleted the blob") from error
                if self.manifest.has_blob(part.blob):
                    raise
                return None
            finally:
                del self._loading[place]
            cache.put(key, item)
            return item

        if (place := (cache, part.blob, start)) not in self._loading:
            self._loading[place] = self.shard.tasks.spawn(fetch())
        return self._loading[place]

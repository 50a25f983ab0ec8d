"""Making the blob of one part from rows or from other parts' blocks. Pure, and heavy on CPU."""

from bisect import bisect_left
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from itertools import chain, groupby

import msgspec

from cairn.cluster.sealed.blocks import Block, Codec, Entry, encode_block
from cairn.cluster.sealed.bloom import build_filter
from cairn.cluster.sealed.index import Index, encode_index

RowTest = Callable[[bytes, bytes], bool]
KeyRange = tuple[bytes, bytes]


@dataclass(frozen=True, slots=True)
class Recipe:
    codec: Codec
    group_bytes: int
    filter_bits: int
    """For each key, or 0 for no filter."""
    is_bottom: bool
    """Nothing older lies beneath, so a deletion has nothing left to hide."""
    is_dead: RowTest | None

    def keeps(self, key: bytes, value: bytes | None) -> bool:
        if value is None:
            return not self.is_bottom
        return self.is_dead is None or not self.is_dead(key, value)


@dataclass(frozen=True, slots=True)
class Source:
    """Consecutive blocks of one part."""

    blocks: list[bytes]
    start: bytes
    end: bytes
    dropped: list[KeyRange]


@dataclass(frozen=True, slots=True)
class Packed:
    data: bytes
    index_offset: int
    rows: int
    first: bytes
    last: bytes


def pack_pages(recipe: Recipe, pages: Sequence[bytes], stem_bytes: int) -> Packed | None:
    """Each page is a list of the engine's hot rows, in MessagePack."""
    rows = chain.from_iterable(map(msgspec.msgpack.decode, pages))
    return pack_rows(recipe, ((key[stem_bytes:], hot[1:] if hot else None) for key, hot in rows))


def pack_rows(recipe: Recipe, entries: Iterable[Entry]) -> Packed | None:
    """None if no row survives."""
    builder = _Builder(recipe)
    for key, value in entries:
        builder.add(key, value)
    return builder.finish()


def merge_sources(recipe: Recipe, sources: Sequence[Source]) -> Packed | None:
    """Later sources win. A dense block that survives whole is copied without being decoded."""
    winners: dict[bytes, tuple[Block, int]] = {}
    for source in sources:
        for data in source.blocks:
            block = Block(data, recipe.codec)
            winners.update((block.keys[row], (block, row)) for row in _live_rows(block, source))
    keys, builder, at = sorted(winners), _Builder(recipe), 0
    while at < len(keys):
        block, row = winners[keys[at]]
        if (
            row == 0
            and block.is_worth_copying
            and keys[at : at + len(block.keys)] == block.keys
            and all(winners[key][0] is block for key in block.keys)
            and (recipe.is_dead is None or all(map(recipe.keeps, block.keys, block.values)))
        ):
            builder.copy(block)
            at += len(block.keys)
        else:
            builder.add(keys[at], block.values[row])
            at += 1
    return builder.finish()


def _live_rows(block: Block, source: Source) -> list[int]:
    keys = block.keys
    rows: list[int] = []
    start = source.start
    for dropped_start, dropped_end in (*source.dropped, (source.end, source.end)):
        rows += range(bisect_left(keys, start), bisect_left(keys, min(dropped_start, source.end)))
        start = max(start, dropped_end)
    return rows


class _Builder:
    def __init__(self, recipe: Recipe) -> None:
        self._recipe = recipe
        self._index = Index([0], [], [], [], [], b"")
        self._blocks: list[bytes] = []
        self._keys: list[bytes] = []
        self._pending: list[Entry] = []
        self._pending_bytes = 0

    def add(self, key: bytes, value: bytes | None) -> None:
        if not self._recipe.keeps(key, value):
            return
        codec = self._recipe.codec
        self._pending.append((key, value))
        self._pending_bytes += len(key) + len(value or b"")
        if len(self._pending) >= codec.block_rows or self._pending_bytes >= codec.block_bytes:
            self._flush()

    def copy(self, block: Block) -> None:
        self._flush()
        self._append(block.data, block.keys)

    def finish(self) -> Packed | None:
        self._flush()
        keys, index = self._keys, self._index
        if not keys:
            return None
        if self._recipe.filter_bits:
            index.bloom = build_filter(keys, self._recipe.filter_bits)
        data = b"".join([*self._blocks, encode_index(index)])
        return Packed(data, index.offsets[-1], len(keys), keys[0], keys[-1])

    def _flush(self) -> None:
        if entries := self._pending:
            self._pending, self._pending_bytes = [], 0
            self._append(encode_block(entries, self._recipe.codec), [key for key, _ in entries])

    def _append(self, data: bytes, keys: list[bytes]) -> None:
        index, extents = self._index, [keys]
        if width := self._recipe.group_bytes:
            extents = [list(group) for _, group in groupby(keys, lambda k: k[:width])]
        for extent in extents:
            index.firsts.append(extent[0])
            index.lasts.append(extent[-1])
            index.blocks.append(len(self._blocks))
            index.rows.append(len(extent))
        index.offsets.append(index.offsets[-1] + len(data))
        self._blocks.append(data)
        self._keys += keys

"""What a process remembers of the vault, bounded in bytes."""

from collections.abc import Hashable
from dataclasses import dataclass
from weakref import WeakKeyDictionary

from cairn.cluster.sealed.blocks import Block
from cairn.cluster.sealed.index import Index
from cairn.runtime.cache import Cache, own_size
from cairn.runtime.memory import MIB, MemoryClass
from cairn.storage.engine import Engine


@dataclass(frozen=True, slots=True)
class Blob:
    data: bytes

    def memory_bytes(self) -> int:
        return len(self.data)


NEW_BLOBS = Cache[Hashable, Blob](MemoryClass("new blobs", 16 * MIB), own_size)
"""What this process has lately written. Ingest reads recent rows, and should not wait for them."""
BLOCKS = Cache[Hashable, Block](MemoryClass("blocks", 32 * MIB), own_size)
ABRIDGED_BLOCKS = Cache[Hashable, Block](MemoryClass("abridged blocks", 4 * MIB), own_size)
"""Enough for a few long reads under way. Decoding one again is cheap."""
INDEXES = Cache[Hashable, Index](MemoryClass("indexes of runs", 384 * MIB), own_size)
"""Apart from blocks, so that a long scan cannot push out the filters that ingest relies on."""
LARGE_FILTERS = MemoryClass("large filters", 2048 * MIB)
"""By blob. `node.filter_warming` keeps those of the worker's shards, and no others."""
LARGE_FILTER_BYTES = 64 << 10

_large_filters: WeakKeyDictionary[Engine, Cache[Hashable, Index]] = WeakKeyDictionary()


def large_filters(engine: Engine) -> Cache[Hashable, Index]:
    """One worker's. They outlast a change of owner."""
    if engine not in _large_filters:
        _large_filters[engine] = Cache(LARGE_FILTERS, own_size)
    return _large_filters[engine]

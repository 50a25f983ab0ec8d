"""What a process remembers of the vault, bounded in bytes."""

from collections import OrderedDict
from collections.abc import Hashable
from dataclasses import dataclass
from typing import Generic, Protocol, TypeVar

from cairn.cluster.sealed.blocks import Block
from cairn.cluster.sealed.index import Index


class Weighed(Protocol):
    def memory_bytes(self) -> int: ...


T = TypeVar("T", bound=Weighed)


class Cache(Generic[T]):
    """Least recently used out first."""

    def __init__(self, capacity_bytes: int) -> None:
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0
        self._items: OrderedDict[Hashable, tuple[T, int]] = OrderedDict()

    def get(self, key: Hashable) -> T | None:
        if (found := self._items.get(key)) is None:
            return None
        self._items.move_to_end(key)
        return found[0]

    def add(self, key: Hashable, item: T) -> None:
        self.discard(key)
        size = item.memory_bytes()
        self._items[key] = item, size
        self.used_bytes += size
        while self.used_bytes > self.capacity_bytes:
            self.discard(next(iter(self._items)))

    def discard(self, key: Hashable) -> None:
        if (found := self._items.pop(key, None)) is not None:
            self.used_bytes -= found[1]


@dataclass(frozen=True, slots=True)
class Blob:
    data: bytes

    def memory_bytes(self) -> int:
        return len(self.data)


NEW_BLOBS = Cache[Blob](16 << 20)
"""What this process has lately written. Ingest reads recent rows, and should not wait for them."""
BLOCKS = Cache[Block](32 << 20)
ABRIDGED_BLOCKS = Cache[Block](4 << 20)
"""Enough for a few long reads under way. Decoding one again is cheap."""
INDEXES = Cache[Index](384 << 20)
"""Apart from blocks, so that a long scan cannot push out the filters that ingest relies on."""

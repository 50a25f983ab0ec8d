"""Caches that are bounded in bytes, least recently used out first.

    FILTERS = MemoryClass("filters", 8 * MIB)
    filters: Cache[str, Filter] = Cache(FILTERS, lambda key, value: deep_size(value))

Any number of caches can share a class, such as one for each shard. A class holds either caches or
reservations, not both.
"""

import sys
from collections.abc import Callable, Hashable
from functools import partial, wraps
from typing import TYPE_CHECKING, Any, Generic, Protocol, TypeVar, overload
from weakref import WeakKeyDictionary, WeakSet

from lru import LRU

from cairn.runtime.memory import MemoryClass

K = TypeVar("K", bound=Hashable)
V = TypeVar("V")
D = TypeVar("D")

ENTRY_BYTES = 200
"""What a cache itself takes for an entry. It is added to every weight."""
FREED_AT_ONCE = 16
_UNLIMITED = 1 << 30

_caches_of: WeakKeyDictionary[MemoryClass, WeakSet["Cache[Any, Any]"]] = WeakKeyDictionary()


def deep_size(*values: object) -> int:
    """The bytes of these and all that they refer to, for plain data. It walks every object."""
    size, seen, unseen = 0, set(), list(values)
    while unseen:
        value = unseen.pop()
        kind = type(value)
        if kind is str or kind is bytes or kind is int or kind is float:
            size += value.__sizeof__() + 8
        elif value is not None and kind is not bool and id(value) not in seen:
            seen.add(id(value))
            size += sys.getsizeof(value)
            if isinstance(value, dict):
                unseen += value
                unseen += value.values()
            elif isinstance(value, list | tuple | set | frozenset):
                unseen += value
            elif fields := getattr(kind, "__struct_fields__", None) or getattr(
                kind, "__dataclass_fields__", None
            ):
                unseen += [getattr(value, name) for name in fields]
    return size


class Weighed(Protocol):
    def memory_bytes(self) -> int: ...


def own_size(key: object, value: Weighed) -> int:
    """For a value that knows its size, under a small key."""
    return value.memory_bytes()


class Cache(Generic[K, V]):
    """`weigh` gives the bytes of a key and its value. Put a value again once it has grown.

    An entry that is larger than the whole class is not kept.
    """

    def __init__(self, memory_class: MemoryClass, weigh: Callable[[K, V], int] = deep_size) -> None:
        self.used_bytes = 0
        self.memory = memory_class
        self._weigh = weigh
        self._values: LRU[K, V] = LRU(_UNLIMITED)
        self._sizes: dict[K, int] = {}
        self._siblings = _caches_of.setdefault(memory_class, WeakSet())
        if memory_class.refit is None:
            memory_class.hold_caches(partial(_refit, self._siblings), is_counted=True)
        self._siblings.add(self)
        if not TYPE_CHECKING:
            self.get = self._values.get  # A look-up runs no Python.

    if TYPE_CHECKING:

        @overload
        def get(self, key: K, /) -> V | None: ...
        @overload
        def get(self, key: K, default: D, /) -> V | D: ...
        def get(self, key: K, default: object = None, /) -> object: ...

    def put(self, key: K, value: V, size: int | None = None) -> None:
        """`size` stands in for `weigh`, where the caller knows it already."""
        size = ENTRY_BYTES + (self._weigh(key, value) if size is None else size)
        memory = self.memory
        if size > memory.limit_bytes:
            self.pop(key)
        else:
            more = size - self._sizes.get(key, 0)
            self._values[key], self._sizes[key] = value, size
            self.used_bytes += more
            memory.used_bytes += more
        if memory.used_bytes > memory.limit_bytes:
            self.evict()

    __setitem__ = put

    def charge(self, key: K, more: int) -> None:
        """For a value that has grown in place, or shrunk, by this much."""
        if key in self._sizes:
            self.put(key, self._values[key], max(0, self._sizes[key] + more - ENTRY_BYTES))

    def pop(self, key: K) -> V | None:
        if (size := self._sizes.pop(key, None)) is None:
            return None
        self.used_bytes -= size
        self.memory.used_bytes -= size
        return self._values.pop(key)

    def clear(self) -> None:
        self.memory.used_bytes -= self.used_bytes
        self.used_bytes = 0
        self._values.clear()
        self._sizes.clear()

    def items(self) -> list[tuple[K, V]]:
        """Most recently used first."""
        return self._values.items()

    def values(self) -> list[V]:
        """Most recently used first."""
        return self._values.values()

    def __getitem__(self, key: K) -> V:
        return self._values[key]

    def __contains__(self, key: K) -> bool:
        return key in self._sizes

    def __len__(self) -> int:
        return len(self._sizes)

    def __del__(self) -> None:
        self.memory.used_bytes -= self.used_bytes

    def evict(self) -> None:
        """From this cache while it has more than an even share, and else from the largest."""
        memory, siblings = self.memory, self._siblings
        while memory.used_bytes > memory.limit_bytes:
            victim = self
            if len(self._sizes) < 2 or self.used_bytes * len(siblings) < memory.limit_bytes:
                others = (cache for cache in siblings if cache is not self and cache.used_bytes)
                victim = max(others, key=lambda cache: cache.used_bytes, default=self)
            if (oldest := victim._values.peek_last_item()) is None:
                return
            victim.pop(oldest[0])


def _refit(caches: WeakSet[Cache[Any, Any]]) -> None:
    if (cache := next(iter(caches), None)) is not None:
        cache.evict()


class GenerationalCache(Generic[K, V]):
    """For the path of every event, where a put costs a third of `Cache`'s. It has its own class.

    It is two generations of a dictionary, and eviction is wholesale. What is evicted is freed
    over the next puts, since freeing it at once would take 10 to 20 ms.
    """

    __slots__ = ("_evicted", "_old", "_room_left", "_weigh", "_weight", "_young")

    def __init__(self, memory_class: MemoryClass, weigh: Callable[[V], int]) -> None:
        self._weigh = weigh
        self._weight = self._room_left = memory_class.limit_bytes // 2
        self._young: dict[K, V] = {}
        self._old: dict[K, V] = {}
        self._evicted: dict[K, V] = {}
        memory_class.hold_caches(lambda: self._resize(memory_class.limit_bytes), is_counted=False)

    def _resize(self, limit_bytes: int) -> None:
        before, self._weight = self._weight, limit_bytes // 2
        if self._weight < before:
            self.clear()

    def get(self, key: K) -> V | None:
        value = self._young.get(key)
        if value is None and (value := self._old.pop(key, None)) is not None:
            self.put(key, value)
        return value

    def put(self, key: K, value: V, weight: int = 0) -> None:
        """`weight` stands in for `weigh`, where the caller knows it."""
        self._young[key] = value
        self._room_left -= weight or (self._weigh(value))
        if self._evicted:
            for _ in range(min(FREED_AT_ONCE, len(self._evicted))):
                self._evicted.popitem()
        if self._room_left < 0:
            self._evicted = self._old
            self._old, self._young, self._room_left = self._young, {}, self._weight

    def charge(self, weight: int) -> None:
        """For a value that has grown since it was put."""
        self._room_left -= weight

    def clear(self) -> None:
        self._old, self._young, self._room_left = {}, {}, self._weight


FixedCache = LRU


def fixed_cache(memory_class: MemoryClass, entry_bytes: int) -> "FixedCache[Any, Any]":
    """For a hot path, where no key and value together can exceed `entry_bytes`.

    Neither a look-up nor a put runs any Python. It has its class to itself.
    """

    def places() -> int:
        return memory_class.limit_bytes // (ENTRY_BYTES + entry_bytes)

    cache: FixedCache[Any, Any] = LRU(places())
    memory_class.hold_caches(lambda: cache.set_size(places()), is_counted=False)
    return cache


def cached(
    memory_class: MemoryClass, weigh: Callable[[Any, Any], int] = deep_size
) -> Callable[[Callable[..., V]], Callable[..., V]]:
    """Remember a pure function's results. `weigh` gets the tuple of arguments, and the result."""

    def decorate(function: Callable[..., V]) -> Callable[..., V]:
        results: Cache[tuple[Hashable, ...], V] = Cache(memory_class, weigh)
        look_up = results.get

        @wraps(function)
        def remembering(*arguments: Hashable) -> V:
            if (result := look_up(arguments)) is None:
                results[arguments] = result = function(*arguments)
            return result

        return remembering

    return decorate

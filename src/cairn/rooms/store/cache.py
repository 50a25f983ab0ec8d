"""Bounded caches that all the rooms of a process share."""

from collections.abc import Callable
from itertools import count
from typing import Generic, TypeVar

K = TypeVar("K")
V = TypeVar("V")

FREED_AT_ONCE = 16

_owners = count(1)


def new_owner() -> int:
    """A number to add to an event number, or pair with a key, to make it unique in the process.

    A reopened room gets a new one, so it can never see what a failed commit left in a cache.
    """
    # Scattered, as consecutive ones would give the keys of different rooms the same hashes.
    return next(_owners) * 0x9E3779B97F4A7D % (1 << 56) << 64


class Cache(Generic[K, V]):
    """Two generations of a dictionary. A hit costs one lookup, and eviction is wholesale.

    What is evicted is freed over the next puts, since freeing it at once would take 10 to 20 ms.
    """

    __slots__ = ("_evicted", "_old", "_room_left", "_weigh", "_weight", "_young")

    def __init__(self, weight: int, weigh: Callable[[V], int] | None = None) -> None:
        self._weigh = weigh
        self._weight = self._room_left = weight // 2
        self._young: dict[K, V] = {}
        self._old: dict[K, V] = {}
        self._evicted: dict[K, V] = {}

    def get(self, key: K) -> V | None:
        value = self._young.get(key)
        if value is None and (value := self._old.pop(key, None)) is not None:
            self.put(key, value)
        return value

    def put(self, key: K, value: V, weight: int = 0) -> None:
        """`weight` stands in for `weigh`, where the caller knows it."""
        self._young[key] = value
        self._room_left -= weight or (1 if self._weigh is None else self._weigh(value))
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

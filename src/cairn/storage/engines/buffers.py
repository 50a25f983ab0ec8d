"""Holding the engines' caches and write buffers to the memory that is spare, as any cache is."""

from typing import Protocol
from weakref import WeakSet

from cairn.runtime.memory import MIB, MemoryClass

BUFFERS = MemoryClass("buffers of the engine", 128 * MIB)


class Buffered(Protocol):
    def resize_buffers(self, share: float) -> None:
        """Use this share of the usual memory. Harmless once the engine is closed."""


_engines: WeakSet[Buffered] = WeakSet()


def follow_spare_memory(engine: Buffered) -> None:
    _engines.add(engine)
    if BUFFERS.limit_bytes < BUFFERS.most_bytes:
        _refit()


def _refit() -> None:
    for engine in _engines:
        engine.resize_buffers(BUFFERS.limit_bytes / BUFFERS.most_bytes)


BUFFERS.hold_caches(_refit, is_counted=False)

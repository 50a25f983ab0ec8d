"""Figures that take a pass over a shard's rows, and so are worked out only now and then."""

from collections.abc import Callable
from typing import TypeVar

from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import monotonic_s

T = TypeVar("T")

REST_FACTOR = 100
"""A pass is repeated no sooner than this many times the shard's work during the last."""


def recounted(count: Callable[[Shard], T]) -> Callable[[Shard], T]:
    class Last:
        value: T

        def __init__(self, shard: Shard) -> None:
            self.writes, self.due_at = -1, 0.0

    def read(shard: Shard) -> T:
        last = shard.local(Last)
        with shard.lock(Last):
            busy_s, writes = shard.busy_s, shard.store.write_count
            if writes != last.writes and monotonic_s() >= last.due_at:
                last.value, last.writes = count(shard), writes
                last.due_at = monotonic_s() + REST_FACTOR * (shard.busy_s - busy_s)
        return last.value

    return read

"""Figures that take a pass over a shard's rows, and so are worked out only now and then."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import TypeVar

from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import cpu_s, monotonic_s

T = TypeVar("T")

REST_FACTOR = 100
"""A pass is repeated no sooner than this many times the shard's work during the last."""
HURRY, HURRY_BYTES_PER_WRITE = 20, 1000
"""It comes that much sooner after a write for each so many bytes of the shard's part of the budget,
as those can have changed the figure by several percent of that part."""


def recounted(
    count: Callable[[Shard], T], era_of: Callable[[Shard], int] = lambda _: 0
) -> Callable[[Shard], T]:
    """The pass is an operation of its own, so a long one ends even if each caller gives up.

    Nobody gets the figure of a pass that began in an earlier era than their call.
    """

    class Last:
        def __init__(self, shard: Shard) -> None:
            self.result: asyncio.Future[T] | None = None
            self.era, self.writes, self.ended_at, self.rest_s = 0, -1, 0.0, 0.0

    def run(shard: Shard, last: Last) -> T:
        busy_s, used_s, writes = shard.busy_s, cpu_s(), shard.store.write_count
        with shard.in_background():
            value = count(shard)
        last.writes, last.ended_at = writes, monotonic_s()
        # The shard's figure includes any time for which the process was paused.
        last.rest_s = REST_FACTOR * min(shard.busy_s - busy_s, cpu_s() - used_s)
        return value

    def read(shard: Shard) -> T:
        shard.pause()
        last, era = shard.local(Last), era_of(shard)
        while last.result and not last.result.done() and last.era < era:
            shard.wait(last.result)
        host, writes = shard.host, shard.store.write_count - last.writes
        is_hurried = writes * HURRY_BYTES_PER_WRITE > host.budget_bytes / host.shard_count
        is_due = last.era < era or (
            writes and (monotonic_s() - last.ended_at) * (HURRY if is_hurried else 1) >= last.rest_s
        )
        if last.result is None or (last.result.done() and (is_due or last.result.exception())):
            last.era, last.result = era_of(shard), shard.run(partial(run, shard, last))
        return shard.wait(last.result)

    return read

"""How much to keep hot, how large to make parts, and which runs to merge. Pure."""

from collections.abc import Sequence
from dataclasses import dataclass

MAX_PART_ROWS = 128 << 10
MAX_HOT_WRITES = 32 << 10
"""A table of small rows is seldom the largest, and every snapshot would copy all its rows."""
FAN_IN = 4
LEAST_PART_BYTES = 128 << 10
SMALL_RUN_BYTES = 96 << 10
"""Every blob wastes part of a disk block on every node, so runs this small are merged early."""


@dataclass(frozen=True, slots=True)
class Limits:
    hot_bytes: int
    """For all of a shard's sealed tables together. A hot byte costs about four on disk."""
    part_bytes: int
    """Also the scratch space of one step."""
    expiring_run_bytes: int
    """Keeps each run a short span of time, so that it dies whole."""

    @classmethod
    def of(cls, budget_bytes: int, shard_count: int) -> "Limits":
        share = budget_bytes // shard_count
        return cls(
            hot_bytes=min(max(share // 64, 32 << 10), 16 << 20),
            part_bytes=min(max(share // 32, LEAST_PART_BYTES), 4 << 20),
            expiring_run_bytes=max(share // 32, LEAST_PART_BYTES),
        )


def runs_to_merge(sizes: Sequence[int], most_bytes: float) -> slice | None:
    """Neighbours, from sizes listed newest first, whose largest is a small share of their sum.

    So a row is rewritten about once each time that the run it is in grows `FAN_IN` times.
    """
    for start in range(len(sizes)):
        chosen, total, largest = None, 0, 0
        for stop, size in enumerate(sizes[start:], start + 1):
            total, largest = total + size, max(largest, size)
            if total > most_bytes:
                break
            if stop - start > 2 and (total <= SMALL_RUN_BYTES or total > (FAN_IN - 1) * largest):
                chosen = slice(start, stop)
        if chosen:
            return chosen
    return None

"""Remembering the sizes of the floor and of uploads, to say when each will fill its room."""

from typing import NamedTuple

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.runtime import clock

HOME_SHARD = 0
HOUR_MS, DAY_MS = 3_600_000, 86_400_000
KEPT_HOURS = 30 * 24

_HOURLY = Retention(Keep.EXPIRES, "One an hour, for 30 days.", (WORKING,))
FLOORS = Records(203, "floor samples", int, _HOURLY)
UPLOADED = Records(159, "upload samples", int, _HOURLY)

Series = list[tuple[int, int]]
"""Times and sizes, oldest first."""


class Samples(NamedTuple):
    floor: Series
    uploads: Series


@operation("budget.note_sizes")
def note_sizes(shard: Shard, index: int, floor_bytes: int, upload_bytes: int) -> None:
    hour = clock.now_ms() // HOUR_MS
    if UPLOADED.get(shard, hour) is not None:
        return
    for series, size in (FLOORS, floor_bytes), (UPLOADED, upload_bytes):
        series.put(shard, hour, value=size)
        for key, _ in series.table.scan(shard, b"", (hour - KEPT_HOURS).to_bytes(8), KEPT_HOURS):
            series.table.delete(shard, key)


@operation("budget.read_samples")
def read_samples(shard: Shard, index: int) -> Samples:
    floor, uploads = (
        [(int.from_bytes(hour) * HOUR_MS, size) for hour, size in series.under(shard)]
        for series in (FLOORS, UPLOADED)
    )
    # Before format 4 the floor included uploads, and they had no samples of their own.
    return Samples(floor[len(floor) - len(uploads) :], uploads)


def growth_per_day(samples: Series) -> int | None:
    """None until the samples span an hour."""
    if len(samples) < 2:
        return None
    (first_ms, first), (last_ms, last) = samples[0], samples[-1]
    return (last - first) * DAY_MS // (last_ms - first_ms)


def days_left(free_bytes: int, growth: int | None) -> int | None:
    return max(0, free_bytes) // growth if growth and growth > 0 else None

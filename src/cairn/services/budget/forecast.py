"""Remembering the floor's size, to say when it will reach the budget."""

from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard, now_ms
from cairn.cluster.shard.tables import Keep, Records, Retention

HOME_SHARD = 0
HOUR_MS, DAY_MS = 3_600_000, 86_400_000
KEPT_HOURS = 30 * 24

FLOORS = Records(203, "floor samples", int, Retention(Keep.EXPIRES, "One an hour, for 30 days."))


@operation
def note_floor(shard: Shard, index: int, floor_bytes: int) -> None:
    hour = now_ms() // HOUR_MS
    if FLOORS.get(shard, hour) is None:
        FLOORS.put(shard, hour, value=floor_bytes)
        for key, _ in FLOORS.table.scan(shard, b"", (hour - KEPT_HOURS).to_bytes(8), KEPT_HOURS):
            FLOORS.table.delete(shard, key)


@operation
def floor_samples(shard: Shard, index: int) -> list[tuple[int, int]]:
    """Times and sizes, oldest first."""
    return [(int.from_bytes(hour) * HOUR_MS, size) for hour, size in FLOORS.under(shard)]


def growth_per_day(samples: list[tuple[int, int]]) -> int | None:
    """None until the samples span an hour."""
    if len(samples) < 2:
        return None
    (first_ms, first), (last_ms, last) = samples[0], samples[-1]
    return (last - first) * DAY_MS // (last_ms - first_ms)

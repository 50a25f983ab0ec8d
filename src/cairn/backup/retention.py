"""Which backups a directory keeps. Pure: no I/O and no clock.

A continuous backup's next point replaces its last one only if digests proved that it follows from
it. The two then have the same `series`. After a break that could not be compared, the series keeps
only its root, the part before the dot.
"""

from itertools import pairwise

from cairn.backup.points import Point
from cairn.cluster.shard.budget_classes import DAY_MS

WAY_BACK_MS = 4 * DAY_MS
"""How long the last backup from before an upgrade was finalized stays, from its first instant. Its
increments can run on for nearly two days."""


def series_after_break(series: str, token: str) -> str:
    return f"{_root(series)}.{token}"


def counted_points(points: list[Point]) -> list[Point]:
    """Those that count towards `--keep`: of a series, each day's last. The oldest are first."""
    return [point for point, after in pairwise(points) if not _is_updated(point, after)] + points[
        -1:
    ]


def kept_names(points: list[Point], keep: int) -> set[str]:
    """Beyond `keep`, a few that may have the only copy of something."""
    counted = [point.name for point in counted_points(points)]
    kept, expired, before_breaks = set(counted[-keep:]), set(counted[:-keep]), list[str]()
    for point, after in pairwise(points):
        if point.name in expired:
            before_breaks.clear()
        elif point.name not in kept and point.series != after.series:
            before_breaks.append(point.name)
    whole = [point.name for point in points if not point.lost]
    last_whole = whole[-1:] if points and points[-1].lost else []
    ways_back = [
        point.name
        for point, after in pairwise(points)
        if point.data_format < after.data_format
        and points[-1].taken_ms < point.taken_ms + WAY_BACK_MS
    ]
    return kept.union(before_breaks[::-1][: keep - 1], last_whole, ways_back)


def _is_updated(point: Point, after: Point) -> bool:
    is_same_day = point.taken_ms // DAY_MS == after.taken_ms // DAY_MS
    return bool(point.series) and _root(point.series) == _root(after.series) and is_same_day


def _root(series: str) -> str:
    return series.partition(".")[0]

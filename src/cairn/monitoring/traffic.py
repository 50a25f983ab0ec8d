"""The nodes' activity, gathered and turned into plots."""

import asyncio
from itertools import accumulate

from msgspec import Struct

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.reports import ask_every_node
from cairn.monitoring.activity import BOUNDS_S, KEPT_SLOTS, SLOT_S, NodeActivity, read_activity
from cairn.runtime.clock import wall_s

_BUCKETS = len(BOUNDS_S) + 1


class Point(Struct):
    """One slot of time, on all nodes. A latency is None if nothing was asked."""

    time_ms: int
    events_per_s: float
    requests_per_s: float
    send_p50_s: float | None
    send_p99_s: float | None
    transaction_p99_s: float | None


async def gather_activity(access: Access, with_rows: bool) -> dict[str, NodeActivity]:
    """Of the nodes that answer."""
    answers = await ask_every_node(access, read_activity, with_rows)
    return {name: activity for name, activity in answers.items() if activity}


async def plot(nodes: list[NodeActivity]) -> list[Point]:
    """The present slot is left out, as it is still filling."""
    now, points = int(wall_s()) // SLOT_S, []
    for slot in range(now - KEPT_SLOTS, now):
        if rows := [node.rows[slot] for node in nodes if slot in node.rows]:
            points.append(_point(slot, list(map(sum, zip(*rows, strict=True)))))
        if slot % 32 == 0:
            await asyncio.sleep(0)
    return points


def quantile(buckets: list[int], share: float) -> float | None:
    """Interpolated within its bucket, as Prometheus does."""
    rank = share * sum(buckets)
    if not rank:
        return None
    for low, high, count, reached in zip(
        (0.0, *BOUNDS_S), BOUNDS_S, buckets, accumulate(buckets), strict=False
    ):
        if reached >= rank:
            return round(high - (high - low) * (reached - rank) / count, 5)
    return BOUNDS_S[-1]


def _point(slot: int, row: list[int]) -> Point:
    events, requests, *buckets = row
    sends, transactions = buckets[:_BUCKETS], buckets[_BUCKETS:]
    return Point(
        time_ms=slot * SLOT_S * 1000,
        events_per_s=events / SLOT_S,
        requests_per_s=requests / SLOT_S,
        send_p50_s=quantile(sends, 0.5),
        send_p99_s=quantile(sends, 0.99),
        transaction_p99_s=quantile(transactions, 0.99),
    )


async def share_of_late_sends(access: Access, late_s: float) -> float:
    """Of sends and transactions, in the cluster's last few seconds. `late_s` is in `BOUNDS_S`."""
    width, first_late, late, total = len(BOUNDS_S) + 1, BOUNDS_S.index(late_s) + 1, 0, 0
    for node in filter(None, (await ask_every_node(access, read_activity, True)).values()):
        for row in list(node.rows.values())[-2:]:
            for buckets in row[-2 * width : -width], row[-width:]:
                late, total = late + sum(buckets[first_late:]), total + sum(buckets)
    return late / max(1, total)

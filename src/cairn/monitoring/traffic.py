"""The nodes' activity, gathered and turned into plots."""

import asyncio
from collections.abc import Iterable
from itertools import accumulate

from msgspec import Struct

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.reports import ask_every_node
from cairn.cluster.directory import VIEW_SPAN, parse_view
from cairn.monitoring.activity import BOUNDS_S, KEPT_SLOTS, SLOT_S, NodeActivity, read_activity
from cairn.move.waits import LATE_S, NO_WAIT
from cairn.runtime.clock import wall_s

MAX_LATE_SHARE = 0.1
LONGEST_WAIT_S = 10.0
"""Of the minute after which senders give up. The rest is for a seal, and for the new cluster to
work off the queue with cold caches."""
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


async def find_backlog(access: Access) -> str | None:
    """Why a pause would now keep senders waiting too long, or "" if it would not.

    None if that is not known, as a node that is serving did not say.
    """
    nodes = await gather_activity(access, with_rows=True)
    seconds, sender = max((node.longest_wait for node in nodes.values()), default=NO_WAIT)
    if seconds > LONGEST_WAIT_S:
        return f"The old cluster has already kept {sender} waiting for {seconds:.0f} s."
    if (share := _share_of_late_sends(nodes.values())) > MAX_LATE_SHARE:
        return f"{share:.0%} of the old cluster's sends already take over {LATE_S:g} s."
    view = parse_view((await access.log.read([VIEW_SPAN]))[0])
    return "" if all(each.node in nodes for each in view.workers.values()) else None


def _share_of_late_sends(nodes: Iterable[NodeActivity]) -> float:
    """Of sends and transactions, in the cluster's last few seconds."""
    first_late, late, total = BOUNDS_S.index(LATE_S) + 1, 0, 0
    for node in nodes:
        for row in list(node.rows.values())[-2:]:
            for buckets in row[-2 * _BUCKETS : -_BUCKETS], row[-_BUCKETS:]:
                late, total = late + sum(buckets[first_late:]), total + sum(buckets)
    return late / max(1, total)

"""What the operator is told about bridges."""

from msgspec import Struct

from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.runtime.clock import now_ms
from cairn.services.bridges.front.registry import bridges_of
from cairn.services.bridges.shard.queue import Backlog, backlog_of


class BridgeReport(Struct):
    id: str
    url: str
    bot: str
    queue: Backlog


async def bridge_reports(front: Front) -> list[BridgeReport]:
    return [
        BridgeReport(each.id, each.url, each.bot, await front.cluster.call(backlog_of, each.id))
        for each in (await bridges_of(front)).by_id.values()
    ]


async def bridge_warnings(front: Front) -> list[str]:
    warnings = []
    for each in await bridge_reports(front):
        queue = each.queue
        if queue.failure and queue.waiting:
            warnings.append(
                f"The bridge {each.id} takes no events, and {queue.waiting:,} wait for it "
                f"({queue.failure}). Start it, or run cairn bridge remove."
            )
        if queue.dropped_ms > now_ms() - DAY_MS:
            warnings.append(
                f"The queue of the bridge {each.id} has been full, so it will never get "
                f"{queue.dropped:,} events. Members have lost nothing."
            )
    return warnings

"""Driving a shard through a bulk redaction, no faster than the disk budget allows."""

import msgspec

from cairn.cluster.budget.pacing import Lane, Pacing
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.rooms.actions.bulk_redaction import REDACT_EVENTS, Order, advance
from cairn.rooms.inbox.inbox import Inbox

AT_ONCE = 16
REDACTION_BYTES = 1000
"""Without its reason."""


@runs(REDACT_EVENTS, in_order=False, is_slow=True)
async def redact_events(front: Front, task: Task) -> None:
    order = msgspec.msgpack.decode(task.details, type=Order)
    bucket = front.service(Pacing).lanes[Lane.ESSENTIALS]
    each_bytes, is_done = REDACTION_BYTES + len((order.reason or "").encode()), False
    while not is_done:
        await bucket.take(order.job_id, AT_ONCE * each_bytes, AT_ONCE * each_bytes)
        sent, is_done = await front.cluster.call(redact_some, task.subject, order, AT_ONCE)
        bucket.give_back((AT_ONCE - sent) * each_bytes)


@operation("rooms.redact_some")
def redact_some(shard: Shard, subject: str, order: Order, most: int) -> tuple[int, bool]:
    return advance(shard, order, most, shard.local(Inbox).origins)

"""Effects on other shards: committed with their cause, then applied once and in order."""

import asyncio
import logging
from collections import deque
from functools import partial
from itertools import islice
from typing import Any, ParamSpec

from cairn.cluster.client import RETRY, Cluster
from cairn.cluster.parked_messages import Message, Parked, apply_message
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import Operation, operation, shard_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

P = ParamSpec("P")

MESSAGES_PER_DELIVERY = 256
MOST_FAILURES = 3
"""A message whose operation breaks this often is parked, so that those behind it go on."""

OUTBOX = Records(
    4, "outbox", Message, Retention(Keep.QUEUE, "Until the target has applied it.", (WORKING,))
)
COUNTS = Records(5, "outbox counts", int, Retention(Keep.FLOOR, "Two rows a pair of shards."))
DEAD_LETTERS = Records(
    6,
    "dead letters",
    Message,
    Retention(Keep.EXPIRES, "At most 100 on each shard, and none is added.", (WORKING,)),
)
"""Messages that releases before 0.6.0 gave up. Later ones have overtaken them."""


def post(shard: Shard, target: Operation[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> None:
    """Have another shard run `target`. The current operation replies only once it has.

    Messages that a posted operation posts in turn are not waited for, as that could deadlock.
    A posted operation takes effect twice after a fault only if it pauses.
    """
    if not target.is_postable:
        raise TypeError(f"{target.name} is not declared with `is_postable`")
    index = shard_of(args[0], shard.host.shard_count)  # type: ignore[arg-type]
    number = (COUNTS.get(shard, "sent", index) or 0) + 1
    COUNTS.put(shard, "sent", index, value=number)
    message = Message(target.name, bytes(target.encode_arguments(args, kwargs)))
    OUTBOX.put(shard, index, number, value=message)
    shard.call.effects.append(shard.local(OutboxSender).expect(index, number))


def await_posts(shard: Shard, key: str) -> None:
    """Reply only once all earlier posts to this key's shard have run."""
    index = shard_of(key, shard.host.shard_count)
    shard.call.effects.extend(shard.local(OutboxSender).last_receipt(index))


@operation("cluster.deliver")
def deliver(shard: Shard, index: int, source: int, messages: list[tuple[int, Message]]) -> None:
    sender, parked = shard.local(OutboxSender), shard.local(Parked)
    with shard.lock(("deliver", source)):
        applied = COUNTS.get(shard, "applied", source) or 0
        for number, message in messages:
            if number <= applied:
                shard.await_effects()
                continue
            if parked.holds_up(message):
                parked.add(message)
            else:
                apply_message(shard, message)
            COUNTS.put(shard, "applied", source, value=number)
            shard.pause()
    shard.call.effects = [e for e in shard.call.effects if e not in sender.receipts]


@operation("cluster.park")
def park(shard: Shard, index: int, source: int, number: int, message: Message) -> None:
    with shard.lock(("deliver", source)):
        if number > (COUNTS.get(shard, "applied", source) or 0):
            shard.local(Parked).add(message)
            COUNTS.put(shard, "applied", source, value=number)
            logger.error("Shard %d cannot apply %s, and has parked it", index, message.operation)


class OutboxSender:
    """Carries a shard's messages, with one delivery under way to each target."""

    cluster: Cluster

    def __init__(self, shard: Shard) -> None:
        self.receipts: set[asyncio.Future[None]] = set()
        self._shard = shard
        self._waiting: dict[int, deque[tuple[int, asyncio.Future[None]]]] = {}

    def resume(self, cluster: Cluster) -> None:
        """Take up what earlier owners left. Called before the shard runs any operation."""
        self.cluster = cluster
        self._shard.local(Parked)
        for key, _ in OUTBOX.under(self._shard):
            self.expect(*parts_of(key, int, int))

    def expect(self, target: int, number: int) -> asyncio.Future[None]:
        receipt: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self.receipts.add(receipt)
        self._shard.add_effect(receipt)
        if target not in self._waiting:
            self._waiting[target] = deque()
            self._shard.tasks.spawn(self._carry(target))
        self._waiting[target].append((number, receipt))
        return receipt

    def last_receipt(self, target: int) -> list[asyncio.Future[None]]:
        return [waiting[-1][1]] if (waiting := self._waiting.get(target)) else []

    async def _carry(self, target: int) -> None:
        waiting, source = self._waiting[target], self._shard.index
        failures = suspects = 0
        while waiting:
            # After a failure, that delivery's messages go one at a time, to find the broken one.
            count = 1 if suspects else MESSAGES_PER_DELIVERY
            messages: list[tuple[int, Message]] = []
            try:
                messages = await self._shard.run(partial(self._read, target, waiting[0][0], count))
                if failures < MOST_FAILURES:
                    await self.cluster.call(deliver, target, source, messages)
                else:
                    await self.cluster.call(park, target, source, *messages[0])
            except (Unavailable, MatrixError) as error:
                logger.warning("Messages to shard %d are delayed: %s", target, error)
                if isinstance(error, MatrixError):
                    failures, suspects = failures + bool(suspects), suspects or len(messages)
                await asyncio.sleep(RETRY.longest_s)
                continue
            failures, suspects = 0, max(0, suspects - 1)
            for _ in messages:
                receipt = waiting.popleft()[1]
                self.receipts.remove(receipt)
                receipt.set_result(None)
            self._shard.tasks.spawn(self._discard(target, [number for number, _ in messages]))
        del self._waiting[target]

    def _read(self, target: int, first: int, count: int) -> list[tuple[int, Message]]:
        rows = islice(OUTBOX.under(self._shard, target, start=(first,)), count)
        return [(int.from_bytes(number), message) for number, message in rows]

    async def _discard(self, target: int, numbers: list[int]) -> None:
        def delete() -> None:
            for number in numbers:
                OUTBOX.delete(self._shard, target, number)

        await self._shard.run(delete)

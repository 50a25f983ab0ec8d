"""Effects on other shards: committed with their cause, then applied once and in order."""

import asyncio
import logging
from collections import deque
from itertools import islice
from typing import Any, NamedTuple, ParamSpec

from cairn.cluster.client import LAST_RETRY_S, Cluster
from cairn.cluster.shard.operations import POSTABLE, Operation, operation, shard_of
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention, parts_of
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable

logger = logging.getLogger(__name__)

P = ParamSpec("P")

LETTERS_PER_DELIVERY = 256


class Letter(NamedTuple):
    operation: str
    arguments: bytes


LETTERS = Records(4, "outbox", Letter, Retention(Keep.QUEUE, "Until the target has applied it."))
COUNTS = Records(5, "outbox counts", int, Retention(Keep.FLOOR, "Two rows a pair of shards."))


def post(shard: Shard, target: Operation[P, Any], /, *args: P.args, **kwargs: P.kwargs) -> None:
    """Have another shard run `target`. The current operation replies only once it has.

    Letters that a posted operation posts in turn are not waited for, as that could deadlock.
    A posted operation runs again after a fault only if it pauses.
    """
    if target.stored_name is None:
        raise TypeError(f"{target.name} is not declared with `postable`")
    index = shard_of(args[0], shard.host.shard_count)  # type: ignore[arg-type]
    number = (COUNTS.get(shard, "sent", index) or 0) + 1
    COUNTS.put(shard, "sent", index, value=number)
    letter = Letter(target.stored_name, bytes(target.encode_arguments(args, kwargs)))
    LETTERS.put(shard, index, number, value=letter)
    shard.call.effects.append(shard.local(Courier).expect(index, number))


@operation
def deliver(shard: Shard, index: int, source: int, letters: list[tuple[int, Letter]]) -> None:
    courier = shard.local(Courier)
    with shard.lock(("deliver", source)):
        applied = COUNTS.get(shard, "applied", source) or 0
        for number, (name, arguments) in letters:
            if number <= applied:
                shard.await_effects()
                continue
            try:
                POSTABLE[name].function(shard, *POSTABLE[name].decode_arguments(arguments))
            except MatrixError as refusal:
                logger.info("%s refused a letter: %s", name, refusal.message)
            COUNTS.put(shard, "applied", source, value=number)
            shard.pause()
    shard.call.effects = [e for e in shard.call.effects if e not in courier.receipts]


class Courier:
    """Carries a shard's letters, with one delivery under way to each target."""

    cluster: Cluster

    def __init__(self, shard: Shard) -> None:
        self.receipts: set[asyncio.Future[None]] = set()
        self._shard = shard
        self._waiting: dict[int, deque[tuple[int, asyncio.Future[None]]]] = {}

    def resume(self, cluster: Cluster) -> None:
        """Take up what earlier owners left. Called before the shard runs any operation."""
        self.cluster = cluster
        for key, _ in LETTERS.under(self._shard):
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

    async def _carry(self, target: int) -> None:
        waiting = self._waiting[target]
        while waiting:
            try:
                letters = await self._shard.run(lambda: self._read(target, waiting[0][0]))
                await self.cluster.call(deliver, target, self._shard.index, letters)
            except (Unavailable, MatrixError) as error:
                logger.warning("Letters to shard %d are delayed: %s", target, error)
                await asyncio.sleep(LAST_RETRY_S)
                continue
            for _ in letters:
                receipt = waiting.popleft()[1]
                self.receipts.remove(receipt)
                receipt.set_result(None)
            self._shard.tasks.spawn(self._discard(target, [number for number, _ in letters]))
        del self._waiting[target]

    def _read(self, target: int, first: int) -> list[tuple[int, Letter]]:
        rows = islice(LETTERS.under(self._shard, target, start=(first,)), LETTERS_PER_DELIVERY)
        return [(int.from_bytes(number), letter) for number, letter in rows]

    async def _discard(self, target: int, numbers: list[int]) -> None:
        def delete() -> None:
            for number in numbers:
                LETTERS.delete(self._shard, target, number)

        await self._shard.run(delete)

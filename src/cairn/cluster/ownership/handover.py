"""Passing shards from a living owner straight to their heirs, for a drain or for the balance.

1. While the owner serves, the heir catches up, and the log is given what only ledgers hold.
2. The owner changes the plan, and has the heir look at it. The heir holds calls from then on.
3. The owner closes the shard, and points callers to the heir. Once its fronts' leases are
   revoked, it gives the log its last records and frees the tenure.
4. The owner wakes the heir, which claims the shard as after a failover, with no ledger to fence.

The calls between the two only save time. If either dies or a call is lost, the plan and the tenure
in the log decide, as in any failover.
"""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.commit.ledger_writer import copy_to_log
from cairn.cluster.ownership.balance import LEAST_CORES
from cairn.cluster.ownership.controller import ShardController
from cairn.cluster.ownership.heartbeat import Heartbeat
from cairn.net.rpc.peers import Remote, Server, remote
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.log import Log

logger = logging.getLogger(__name__)

HEIR_PATIENCE_S = 1.0
"""For each call to an heir. The handover then goes on without its answer."""

Sequences = dict[int, int]
"""The owner's last record of each shard."""


class Handovers:
    """One worker's side of them, as the owner and as the heir."""

    def __init__(
        self,
        name: str,
        log: Log,
        cluster: Cluster,
        heartbeat: Heartbeat,
        controllers: list[ShardController],
        tasks: Tasks,
        beat: Callable[[], Awaitable[None]],
    ) -> None:
        self.controllers = controllers
        self.beat = beat
        self._name = name
        self._log = log
        self._cluster = cluster
        self._heartbeat = heartbeat
        self._tasks = tasks
        self._is_due = asyncio.Event()

    def start(self, server: Server) -> None:
        server.provide(self, catch_up, expect_shards, take_shards)
        self._tasks.repeat(self._run, 0)

    def review(self) -> None:
        """Call after each heartbeat."""
        if self._heartbeat.heirs:
            self._is_due.set()

    async def tend(self, shards: Collection[int]) -> None:
        """Do now what the plan asks for these shards. Twice, as earlier work may be under way."""
        for _ in range(2):
            started = [self.controllers[index].review(self._tasks) for index in shards]
            if running := [task for task in started if task and not task.done()]:
                await asyncio.wait(running)

    async def _run(self) -> None:
        await self._is_due.wait()
        self._is_due.clear()
        if (heirs := self._next_batch()) and not await self._hand_over(heirs):
            await asyncio.sleep(directory.RETRY_S)

    def _next_batch(self) -> dict[int, str]:
        """A busy shard goes alone, so that it waits for no other. Quiet ones go together."""
        own, work = self._cluster.view.workers.get(self._name), self._heartbeat.work
        if self._is_starved():
            return dict(self._heartbeat.heirs)
        batch: dict[int, str] = {}
        cores = 0.0
        for index, heir in self._heartbeat.heirs.items():
            cores += work.get(index, 0.0) * (own.load.pace_s if own else 0.0)
            if batch and cores > LEAST_CORES:
                break
            batch[index] = heir
        return batch

    async def _hand_over(self, heirs: dict[int, str]) -> bool:
        """False if the plan could not be changed, as another worker changed it first."""
        await self._prepare(heirs)
        self._heartbeat.handing_over = frozenset(heirs)
        try:
            await self.beat()
            plan = self._cluster.view.plan
            moved = {index: plan[index].owner for index in heirs if plan[index].owner != self._name}
            for index, heir in moved.items():
                logger.info("Handing shard %d over to %s", index, heir)
            await self._tell(moved, expect_shards)
            closed_at = monotonic_s()
            await self.tend(moved)
        finally:
            self._heartbeat.handing_over = frozenset()
        answered = await self._tell(moved, take_shards)
        pause_ms = 1000 * (monotonic_s() - closed_at)
        for index, heir in moved.items():
            outcome = "is open" if heir in answered else "is not known to be open"
            logger.info("Shard %d %s at %s after %.0f ms", index, outcome, heir, pause_ms)
        return bool(moved)

    async def _prepare(self, heirs: dict[int, str]) -> None:
        if self._is_starved():
            # Each step would wait behind the backlog, which goes with the shards.
            for index in heirs:
                self.controllers[index].close()
            return
        owned_shards = filter(None, (self.controllers[index].owned for index in heirs))
        if copying := [
            each.shard.tasks.spawn(copy_to_log(self._log, each)) for each in owned_shards
        ]:
            await asyncio.wait(copying)
        await self._tell(heirs, catch_up)

    def _is_starved(self) -> bool:
        return self._cluster.node in self._cluster.view.starved_nodes()

    async def _tell(
        self, heirs: dict[int, str], step: Remote["Handovers", [Sequences], None]
    ) -> set[str]:
        """Returns the heirs that answered."""
        shares: dict[str, Sequences] = {}
        for index, heir in heirs.items():
            shares.setdefault(heir, {})[index] = self.controllers[index].replica.sequence or 0
        answered = set()

        async def tell(heir: str) -> None:
            with suppress(Unavailable, MatrixError, TimeoutError):
                async with asyncio.timeout(HEIR_PATIENCE_S):
                    if address := self._cluster.address_of(heir):
                        await self._cluster.dialer.call(address, step, shares[heir])
                        answered.add(heir)

        await asyncio.gather(*map(tell, shares))
        return answered


@remote("cluster.catch_up")
async def catch_up(heir: Handovers, shards: Sequences) -> None:
    for index, sequence in shards.items():
        heir.controllers[index].want(sequence)
    await heir.tend(shards)


@remote("cluster.expect_shards")
async def expect_shards(heir: Handovers, shards: Sequences) -> None:
    if not all(heir.controllers[index].should_serve() for index in shards):
        await heir.beat()


@remote("cluster.take_shards")
async def take_shards(heir: Handovers, shards: Sequences) -> None:
    """Returns once all are open."""
    for index in shards:
        heir.controllers[index].note_release()
    await heir.tend(shards)
    if not all(heir.controllers[index].owned for index in shards):
        raise Unavailable("A shard has not opened")

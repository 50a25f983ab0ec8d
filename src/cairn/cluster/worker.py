"""A shard worker: owns some shards, stands by for others, and runs operations for callers."""

import asyncio
import logging
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from functools import partial
from math import inf
from typing import Any

from msgspec import Raw

from cairn.cluster.admission_queue import (
    FIRST_WRITE,
    FIRST_WRITES,
    HELD,
    INGEST,
    OVERLOADED_AFTER_S,
    READS,
    CallQueue,
)
from cairn.cluster.client import Cluster, decode_call
from cairn.cluster.commit.committer import Committer
from cairn.cluster.commit.ledger_links import REVIEW_INTERVAL_S
from cairn.cluster.commit.ledger_writer import LedgerWriter
from cairn.cluster.commit.owned_shard import OwnedShard
from cairn.cluster.commit.proxy import ProxyRoute
from cairn.cluster.connection_fence import ConnectionFence
from cairn.cluster.directory import WorkerInfo
from cairn.cluster.levels import NEWEST_LEVEL
from cairn.cluster.ownership.agreed_time import AgreedTime
from cairn.cluster.ownership.controller import ShardController, read_recent
from cairn.cluster.ownership.handover import Handovers
from cairn.cluster.ownership.heartbeat import BEAT_INTERVAL_S, Heartbeat
from cairn.cluster.ownership.load_report import LoadMeter
from cairn.cluster.ownership.viewing import Viewpoint, current_view
from cairn.cluster.relay import Relay
from cairn.cluster.settings import Seconds, Section, Settings
from cairn.cluster.shard.operations import OPERATIONS, Operation
from cairn.cluster.shard.position_tags import (
    LAST_TAG,
    ROLLED_BACK,
    PositionTags,
    RolledBack,
    check_last_tag,
    note_last_tag,
)
from cairn.cluster.shard.receipts import run_once
from cairn.cluster.shard.shard import Call, Shard
from cairn.cluster.shard.timetable import TICK_S, Timetable
from cairn.cluster.steady_clocks import SteadyClocks
from cairn.cluster.subscriptions.hints import SENDERS, HintSender
from cairn.cluster.subscriptions.serving import subscription_handlers
from cairn.net.rpc.connection import Connection, Handler, pack
from cairn.net.rpc.peers import RELAY, Dialer, Server
from cairn.runtime.clock import beat_clock_s, elapsed_s, monotonic_s, now_ms
from cairn.runtime.errors import Unavailable
from cairn.runtime.scheduler import scheduler
from cairn.runtime.tasks import Tasks
from cairn.storage.engine import Engine
from cairn.storage.log import Log
from cairn.storage.vault import Vault

logger = logging.getLogger(__name__)

CUT_OFF_S = 10.0
"""After this long without the log, callers are sent away rather than held."""
LATE_BEAT_S = 2.0
"""How much longer than the timeout a silence must last, as the last heartbeat may land late."""
SETTLING_S, LONGEST_SETTLING_S = 1.5, 4.0
RECLAIM_INTERVAL_S = 5.0
FRESH_VIEW_S = 2.0
DRAIN_POLL_S = 0.05
TIMER_SLACK_S = 0.002
WARNING_INTERVAL_S = 60.0


class FailoverSettings(Section, frozen=True):
    table = "failover"

    timeout: Seconds = Seconds(2.5)
    """How long a worker may be silent before its shards go to others."""


@dataclass(frozen=True, slots=True)
class Identity:
    server_name: str
    shard_count: int
    name: str
    """Unique in the cluster, and the same after a restart."""
    node: str
    address: str
    local_address: str
    log_reserve_bytes: int = 0


class Worker:
    """Import every module that declares operations before making one."""

    def __init__(
        self,
        identity: Identity,
        settings: Settings,
        log: Log,
        vault: Vault,
        engine: Engine,
        dialer: Dialer,
        supervisor_of: Callable[[str], str] = lambda node: "",
        ledgers: Callable[[], Mapping[str, str]] = dict,
    ) -> None:
        self.identity = identity
        self.server_name = identity.server_name
        self.shard_count = identity.shard_count
        self.settings = settings
        self.vault = vault
        self.log = log
        self.cluster = Cluster(identity.node, identity.shard_count, dialer)
        self._engine = engine
        self._ledger_addresses = ledgers
        self._proxy = ProxyRoute(log, dialer, supervisor_of)
        self._ledgers = LedgerWriter(log, self.cluster, ledgers, self._owned_shards)
        self._committer = Committer(log, self._proxy, self._ledgers)
        self._heartbeat = Heartbeat(
            identity.name, log, self._proxy, self.cluster, self._note_absence
        )
        self._viewpoint = Viewpoint(self.cluster, self.has_lease)
        self.controllers = [
            ShardController(
                index,
                identity.name,
                self,
                self.cluster,
                self._heartbeat,
                engine,
                log,
                supervisor_of,
            )
            for index in range(identity.shard_count)
        ]
        self.on_view: list[Callable[[], None]] = []
        """Called after each look at the cluster, before any shard is taken or let go."""
        self._beating = asyncio.Lock()
        self._tasks = Tasks()
        self._handovers = Handovers(
            identity.name,
            log,
            self.cluster,
            self._heartbeat,
            self.controllers,
            self._tasks,
            self.beat,
        )
        self._queues = {kind: CallQueue(kind) for kind in (INGEST, READS, FIRST_WRITES)}
        self._connection_fence = ConnectionFence(self._start_early_calls)
        self._meter = LoadMeter()
        self._time = AgreedTime(identity.node)
        self.steady_clocks = SteadyClocks(identity.node)
        self.zone = ""
        self.reaches_majority = False
        """Its supervisor's word, which its heartbeat passes on."""
        self.is_supervisor_silent = False
        self._is_draining = self._is_link_slow = self._gives_way = False
        self._silent_until = self._behind_at = self._warned_at = -inf

    def start(self, server: Server) -> None:
        """Answer on `server`, which must listen on both of the identity's addresses."""
        for name, operation in OPERATIONS.items():
            server.handlers[name] = self._handler_of(operation)
        server.handlers |= subscription_handlers(lambda: self._heartbeat.lease_end, self._shard_at)
        SENDERS[self] = HintSender(self.cluster, self._tasks)
        server.handlers[LAST_TAG] = note_last_tag
        server.handlers[RELAY] = Relay(self.cluster, self._tasks).handle
        server.provide(self._viewpoint, current_view)
        server.provide(self.controllers, read_recent)
        self._handovers.start(server)
        self._tasks.repeat(self._ledgers.review, REVIEW_INTERVAL_S)
        self._tasks.repeat(self._beat_in_step, TIMER_SLACK_S)
        self._tasks.repeat(self._tick, TICK_S)
        self._tasks.repeat(self._engine.reclaim, RECLAIM_INTERVAL_S)

    async def drain(self) -> None:
        """Hand every shard to another worker, if any is staying. The caller bounds the wait."""
        self._is_draining = True
        while self._has_shards_to_hand_over() or self._heartbeat.handing_over:
            await asyncio.sleep(DRAIN_POLL_S)

    def heed_link(self, is_slow: bool) -> None:
        """Hold no shard while the node's link is slow, unless no better worker is left.

        A handover would take several calls over that link. So the worker falls silent until it
        has been declared dead, which takes none, and comes back as one that is draining.
        """
        workers = self.cluster.view.workers
        is_last_resort = self.identity.name in workers and all(
            each.is_draining or each.is_link_slow or name == self.identity.name
            for name, each in workers.items()
        )
        gives_way = is_slow and not is_last_resort
        if gives_way and not self._gives_way and self._has_shards_to_hand_over():
            timeout_s = self.settings.of(FailoverSettings).timeout
            self._silent_until = elapsed_s() + timeout_s + LATE_BEAT_S
        self._is_link_slow, self._gives_way = is_slow, gives_way

    def hears_of_majority(self) -> bool:
        """Whether another node reaches one. An old view may only show nodes that have died."""
        others = [w for w in self.cluster.view.workers.values() if w.node != self.identity.node]
        is_fresh = monotonic_s() < self.cluster.heard_at + FRESH_VIEW_S
        return is_fresh and any(worker.reaches_majority for worker in others)

    async def stop(self) -> None:
        """Leave the cluster, so that neither a successor nor a restart waits for a timeout."""
        self.halt()
        await asyncio.gather(*[controller.dismiss_fronts() for controller in self.controllers])
        with suppress(Unavailable):
            await self._heartbeat.leave()

    def halt(self) -> None:
        self._tasks.cancel()
        self._committer.stop()
        self._close_shards()

    @property
    def budget_bytes(self) -> int:
        """Less the log's part, which is most of a small cluster's budget."""
        return max(0, self.cluster.view.budget_bytes - self.identity.log_reserve_bytes)

    @property
    def granted_shares(self) -> dict[str, float]:
        return self.cluster.view.granted_shares

    @property
    def storage_nodes(self) -> int:
        return max(1, len(self._ledger_addresses()))

    @property
    def level(self) -> int:
        return self.cluster.view.level

    def agreed_ms(self) -> int:
        return self._time.now_ms()

    def latest_ms(self) -> tuple[int, int]:
        return self._time.latest_ms()

    def has_lease(self) -> bool:
        return elapsed_s() < self._heartbeat.lease_end

    def wants_commit(self, shard: Shard) -> None:
        owned = self.controllers[shard.index].owned
        if shard.is_open and owned and owned.may_commit:
            self._committer.add(owned)

    def give_up(self, shard: Shard, error: BaseException) -> None:
        if shard.is_open:
            trace = None if isinstance(error, Unavailable) else error
            logger.warning("Closing shard %d: %s", shard.index, error, exc_info=trace)
            self.controllers[shard.index].close()

    def _has_shards_to_hand_over(self) -> bool:
        return any(controller.owned for controller in self.controllers) and any(
            not worker.is_draining and worker.name != self.identity.name
            for worker in self.cluster.view.workers.values()
        )

    async def _tick(self) -> None:
        now = monotonic_s()
        for owned in self._owned_shards():
            owned.shard.local(Timetable).tick(now)

    def _owned_shards(self) -> list[OwnedShard]:
        return [controller.owned for controller in self.controllers if controller.owned]

    def _close_shards(self) -> None:
        for controller in self.controllers:
            controller.close()

    def _note_absence(self) -> None:
        for controller in self.controllers:
            controller.note_absence()

    async def beat(self, can_wait: bool = False) -> None:
        """Renew the lease and follow the plan. Call it to act on a change without delay."""
        async with self._beating:
            await self._beat(can_wait)

    async def _beat_in_step(self) -> None:
        """Workers whose clocks agree beat together, and so share their calls to the log."""
        with suppress(Unavailable):
            await self.beat(can_wait=True)
        await asyncio.sleep(BEAT_INTERVAL_S - beat_clock_s() % BEAT_INTERVAL_S)

    async def _beat(self, can_wait: bool) -> None:
        if elapsed_s() > self._heartbeat.lease_end + CUT_OFF_S:
            self._close_shards()
        if elapsed_s() < self._silent_until:
            return
        view = await self._heartbeat.beat(self._describe, can_wait)
        self.cluster.adopt(view)
        self._time.follow(view)
        self.steady_clocks.follow(view)
        for callback in self.on_view:
            callback()
        self._proxy.follow(view)
        if len(view.workers) > 1:
            shards = [owned.shard for owned in self._owned_shards()]
            self._meter.review(shards, self._heartbeat.work, view)
        for controller in self.controllers:
            if controller.index not in self._heartbeat.handing_over:
                controller.review(self._tasks)
        self._handovers.review()
        for kind in (INGEST, FIRST_WRITES):
            self._queues[kind].is_hurried = self._heartbeat.are_machines_full

    def _describe(self, incarnation: str, beat: int) -> WorkerInfo:
        view, node = self.cluster.view, self.identity.node
        is_spared = view.is_drained(node) or node in view.starved_nodes()
        return WorkerInfo(
            name=self.identity.name,
            node=self.identity.node,
            address=self.identity.address,
            local_address=self.identity.local_address,
            incarnation=incarnation,
            beat=beat,
            newest_level=NEWEST_LEVEL,
            timeout_s=float(self.settings.of(FailoverSettings).timeout),
            is_draining=self._is_draining or self._gives_way or is_spared,
            warm=[controller.index for controller in self.controllers if controller.is_warm],
            serving={owned.shard.index: owned.sequence for owned in self._owned_shards()},
            fronts=self._viewpoint.recent_fronts(),
            demands=self._viewpoint.demands(),
            shut_in=self._viewpoint.shut_in(),
            is_beside_leader=self.log.is_led_here(),
            load=self._meter.report,
            is_settling=self._is_settling(),
            wall_ms=now_ms(),
            steady_clock=self.steady_clocks.read(),
            reaches_majority=self.reaches_majority,
            zone=self.zone,
            is_link_slow=self._is_link_slow,
            is_supervisor_silent=self.is_supervisor_silent,
            is_unplanned=self._heartbeat.is_unplanned,
            overloaded=self._review_overload(),
        )

    def _review_overload(self) -> list[int]:
        shards = sorted({i for queue in self._queues.values() for i in queue.overloaded_shards()})
        if shards and elapsed_s() > self._warned_at + WARNING_INTERVAL_S:
            self._warned_at = elapsed_s()
            logger.warning("Calls wait over %d s for shards %s", OVERLOADED_AFTER_S, shards)
        return shards

    def _is_settling(self) -> bool:
        """From the opening of a shard until operations have not had to queue for a while."""
        now = elapsed_s()
        opened_at = max(controller.commits_from for controller in self.controllers)
        self._behind_at = max(self._behind_at, opened_at)
        is_settling = now < min(self._behind_at + SETTLING_S, opened_at + LONGEST_SETTLING_S)
        if is_settling and scheduler(asyncio.get_running_loop()).has_backlog:
            self._behind_at = max(self._behind_at, now)
        return is_settling

    def _shard_at(self, index: int) -> Shard | None:
        owned = self.controllers[index].owned
        return owned.shard if owned else None

    def _handler_of(self, operation: Operation[Any, Any]) -> Handler:
        policy = HELD.get(operation.name)
        start = partial(self._start_call, operation, policy is not None and policy.kind is READS)
        name, enter = operation.name, self._queues[(policy or FIRST_WRITE).kind].enter

        def hold(caller: Connection, number: int, body: Raw) -> None:
            call = decode_call(body)
            if policy or call.ticket.party:
                enter(name, call.shard, call.ticket, start, caller, number, body)
            else:
                start(caller, number, body)

        return hold

    def _start_early_calls(self) -> None:
        for controller in self.controllers:
            if controller.owned:
                controller.early_calls.start()

    def _start_call(
        self,
        operation: Operation[Any, Any],
        is_read: bool,
        caller: Connection,
        number: int,
        body: Raw,
        has_run: Callable[[], object] = bool,
    ) -> tuple[Shard, Call] | None:
        envelope = decode_call(body)
        index, call_id = envelope.shard, envelope.call_id
        owned = (controller := self.controllers[index]).owned
        if owned is None:
            is_early = bool(number) and controller.should_serve()
        else:
            is_early = not self._connection_fence.is_present(caller, controller.opened_at)
        if is_early and self.has_lease():
            controller.early_calls.add(self._handler_of(operation), caller, number, body)
            return None
        if owned is None or not self.has_lease():
            controller.point_to_owner(caller)
            raise Unavailable(f"Shard {index} is not served here")
        shard, args = owned.shard, operation.decode_arguments(envelope.arguments)

        def work() -> Raw:
            try:
                check_last_tag(shard, caller)
                if call_id:
                    return run_once(shard, call_id, operation, args)
                shard.call.check_caller()
                return pack(operation.function(shard, *args))
            finally:
                has_run()

        def done(reply: Raw, error: BaseException | None) -> None:
            if error is None:
                shard.local(PositionTags).tell(caller)
                caller.reply(number, reply, is_metered=is_read)
            else:
                if isinstance(error, RolledBack):
                    caller.notify(ROLLED_BACK, pack(index))
                elif not shard.is_open:
                    controller.point_to_owner(caller)
                caller.refuse(number, error)

        call = Call(work, done, caller, number, is_read=is_read)
        shard.start(call)
        return shard, call

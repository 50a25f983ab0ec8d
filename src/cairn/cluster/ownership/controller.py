"""Keeps one worker's part in one shard in line with the plan: owner, standby or neither."""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress
from math import inf

from cairn.cluster import directory
from cairn.cluster.client import NEW_OWNER, Cluster
from cairn.cluster.commit.archiver import Archiver
from cairn.cluster.commit.ensembles import Ledgers, recover
from cairn.cluster.commit.ledger_writer import leave_ledgers
from cairn.cluster.commit.owned_shard import OwnedShard
from cairn.cluster.commit.replica import Replica
from cairn.cluster.directory import Head, Seat, Tenure
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.ownership.early_calls import EarlyCalls
from cairn.cluster.ownership.heartbeat import Heartbeat
from cairn.cluster.ownership.machines import is_under_load
from cairn.cluster.shard.eras import Eras
from cairn.cluster.shard.operations import JOBS
from cairn.cluster.shard.overlay import Overlay
from cairn.cluster.shard.position_tags import PositionTags
from cairn.cluster.shard.shard import Host, Shard
from cairn.cluster.subscriptions.audience import Audience
from cairn.net.rpc.connection import Connection, pack
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import elapsed_s, monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.engine import Engine
from cairn.storage.log import Change, Log, read_keys, single

logger = logging.getLogger(__name__)

SPARE_COPY_S = 10.0
"""An unassigned copy is kept this long, as a restarted worker often gets its shards back."""
STANDBY_REST_S = 0.7
"""Between a standby's reads, and the longest that it waits for the owner to answer one."""
WARM_LAG_S = 2.0
"""A standby that has been trying to catch up for longer is not given a shard that has an owner."""
SLOW_OPENING_S = 1.0
COMPLAINT_INTERVAL_S = 60.0


class ShardController:
    def __init__(
        self,
        index: int,
        name: str,
        host: Host,
        cluster: Cluster,
        heartbeat: Heartbeat,
        engine: Engine,
        log: Log,
        supervisor_of: Callable[[str], str],
    ) -> None:
        self._supervisor_of = supervisor_of
        self.index = index
        self.replica = Replica(index, engine, log, host.vault)
        self.owned: OwnedShard | None = None
        self.archiver: Archiver | None = None
        self.early_calls = EarlyCalls()
        self._name = name
        self._host = host
        self._cluster = cluster
        self._heartbeat = heartbeat
        self._engine = engine
        self._log = log
        self._claim: Tenure | None = None
        """Our entry in the log, which outlasts the open shard until it is released."""
        self._dismissal: asyncio.Future[list[None]] | None = None
        self._tending: asyncio.Task[None] | None = None
        self._may_be_free = asyncio.Event()
        self._wanted = 0
        """A record that the owner has asked this copy to reach, ahead of a handover."""
        self._needed_at = monotonic_s()
        self._complain_at = 0.0
        self.opened_at = -inf
        self.commits_from = -inf
        """When it was last opened here, or when every earlier owner's lease was over if later."""
        self._behind_since = -inf
        """Infinite while the copy is as new as the last look at the log."""

    @property
    def is_warm(self) -> bool:
        return monotonic_s() < self._behind_since + WARM_LAG_S

    def note_absence(self) -> None:
        """The worker was out of the cluster, which went on without it."""
        self.close()
        self._behind_since = -inf

    def review(self, tasks: Tasks) -> asyncio.Task[None] | None:
        """Start on what the plan asks for. Returns the last work that was started."""
        if self.has_work() and (self._tending is None or self._tending.done()):
            self._tending = tasks.spawn(self.tend())
        return self._tending

    def want(self, sequence: int) -> None:
        self._wanted = sequence

    def note_release(self) -> None:
        """The last owner says that it has freed the tenure."""
        self._may_be_free.set()

    def point_to_owner(self, caller: Connection) -> None:
        """Call before refusing a call, as the caller's view may be half a second behind."""
        if (owner := self._seat().owner) != self._name and self._host.has_lease():
            caller.notify(NEW_OWNER, pack((self.index, self._name, owner)))

    def has_work(self) -> bool:
        seat = self._seat()
        self.replica.is_awaited = seat.owner == self._name
        owner = self._cluster.view.workers.get(seat.owner)
        self.replica.is_spare = seat.standby == self._name and not (owner and owner.is_draining)
        if self._dismissal is not None:
            return True
        if self.should_serve():
            return self.owned is None
        if self._claim is not None:
            return True
        if seat.owner == self._name:
            self._needed_at = monotonic_s()
            return False
        if seat.standby == self._name:
            return self._lags(seat) if self.is_warm else not self._must_wait_to_copy(seat)
        return self.replica.sequence is not None

    async def tend(self) -> None:
        if self.should_serve():
            await self.dismiss_fronts()
            await self._take()
            return
        await self._release()
        if self._seat().owner == self._name:
            return
        if self._seat().standby == self._name:
            await self._follow()
            if self.should_serve():
                await self._take()
            return
        self._behind_since = -inf
        if monotonic_s() > self._needed_at + SPARE_COPY_S:
            self.replica.erase()

    def close(self) -> None:
        """Stop serving at once. Whatever was not committed is dropped."""
        if self.owned is not None:
            shard, self.owned, self.archiver = self.owned.shard, None, None
            self._needed_at = monotonic_s()
            shard.close()
            # Now, so that the word travels ahead of any lease that this worker grants later.
            self._dismissal = shard.local(Audience).dismiss()

    async def dismiss_fronts(self) -> None:
        if self._dismissal is not None:
            await asyncio.shield(self._dismissal)
            self._dismissal = None

    def _seat(self) -> Seat:
        plan = self._cluster.view.plan
        return plan[self.index] if plan else Seat()

    def should_serve(self) -> bool:
        """Under a seal the planned owner keeps its copy, and runs no operation or job."""
        return self._seat().owner == self._name and self._cluster.view.seal is None

    def _must_wait_to_copy(self, seat: Seat) -> bool:
        """The vault and the workers' time go first to shards with no owner, and to live work.

        A standby only shortens the next failover. Ledgers and the vault keep the data without it.
        """
        view, has_lost = self._cluster.view, self._heartbeat.has_lately_lost_workers()
        if seat.is_moving:
            return False
        if has_lost and not view.is_served():
            return True
        is_pressed = self._heartbeat.are_machines_full or (has_lost and is_under_load(view))
        return is_pressed and self.replica.is_spare and self.replica.sequence is None

    async def _follow(self) -> None:
        self._behind_since = min(self._behind_since, monotonic_s())
        owner = self._cluster.view.workers.get(self._seat().owner)
        goal = owner.serving.get(self.index) if owner else None
        wanted, self._wanted = self._wanted, 0
        if goal is None or not await self._follow_owner(max(goal, wanted)):
            await self.replica.catch_up()
        self._behind_since, self._needed_at = inf, monotonic_s()

    async def _follow_owner(self, goal: int) -> bool:
        """Whether the owner gave its records up to this one."""
        address = self._cluster.address_of(self._seat().owner)
        with suppress(Unavailable, TimeoutError):
            while (after := self.replica.sequence) is not None and after < goal:
                async with asyncio.timeout(STANDBY_REST_S):
                    records = await self._cluster.dialer.call(
                        address, read_recent, self.index, after
                    )
                if not records:
                    break
                await self.replica.take_records(after, records)
        return self.replica.sequence is not None and self.replica.sequence >= goal

    def _lags(self, seat: Seat) -> bool:
        if self._wanted > (self.replica.sequence or 0):
            return True
        if not seat.is_moving and monotonic_s() < self._needed_at + STANDBY_REST_S:
            return False
        if self._cluster.view.seal is not None:
            return True
        owner = self._cluster.view.workers.get(seat.owner)
        return owner is not None and owner.serving.get(self.index, 0) > (self.replica.sequence or 0)

    async def _release(self) -> None:
        owned = self.owned
        self.close()
        if owned is not None:
            # The next owner then has no ledger to fence. If this is refused, it fences as usual.
            await leave_ledgers(self._log, owned)
        await self.dismiss_fronts()
        if self._claim is not None:
            key, free = directory.tenure_key(self.index), Tenure(self._claim.epoch)
            guard = (key, directory.encode(self._claim))
            await self._log.commit([Change([guard], [(key, directory.encode(free))])])
            self._claim = None

    async def _take(self) -> None:
        began, was_warm = monotonic_s(), self.is_warm
        if not was_warm:
            await self.replica.catch_up()
        while self.should_serve() and self._heartbeat.is_member:
            self._may_be_free.clear()
            if claim := await self._stake_claim():
                await self._open(claim)
                break
            with suppress(TimeoutError):
                async with asyncio.timeout(directory.RETRY_S):
                    await self._may_be_free.wait()
        if self.owned and (took_s := monotonic_s() - began) > SLOW_OPENING_S:
            source = "a warm copy" if was_warm else "the vault"
            logger.info("Shard %d took %.1f s to open from %s", self.index, took_s, source)

    async def _stake_claim(self) -> Tenure | None:
        key = directory.tenure_key(self.index)
        spans = [single(key), directory.INCARNATION_SPAN, directory.EXPELLED_SPAN]
        found, members, expelled = await self._log.read(spans)
        stored = found[0][1] if found else None
        last = directory.decode(stored, type=Tenure) if stored else Tenure()
        claim = Tenure(last.epoch + 1, self._heartbeat.incarnation)
        if last.incarnation in {value.decode() for _, value in members} - {claim.incarnation}:
            return None
        guards = [(key, stored), self._heartbeat.guard(), (directory.SEAL_KEY, None)]
        change = Change(guards, [(key, directory.encode(claim))])
        if not await directory.commit_for_certain(self._log, change):
            return None
        self._claim = claim
        # Of all who were expelled, as the shard may have passed through other hands since.
        lease_ends = map(self._heartbeat.detector.lease_end, directory.expelled_in(expelled))
        self.commits_from = max(lease_ends, default=-inf)
        return claim

    async def _recover(self, claim: Tenure) -> None:
        def living() -> set[str]:
            return self._cluster.view.answering_nodes()

        ledgers = Ledgers(self._cluster.dialer, self._supervisor_of)
        try:
            await recover(self._log, ledgers, self.index, directory.encode(claim), living)
        except Unavailable as error:
            if monotonic_s() > self._complain_at:
                self._complain_at = monotonic_s() + COMPLAINT_INTERVAL_S
                logger.warning("Shard %d cannot open yet: %s", self.index, error)
            raise

    async def _open(self, claim: Tenure) -> None:
        await self._recover(claim)
        keys = (directory.head_key(self.index), directory.manifest_key(self.index))
        # The claim has fenced every other writer, so the two can share one call to the log.
        reading = asyncio.ensure_future(read_keys(self._log, *keys))
        reading.add_done_callback(lambda task: task.cancelled() or task.exception())
        await self.replica.catch_up()
        head, manifest = await reading
        if not self._heartbeat.is_member or self._heartbeat.incarnation != claim.incarnation:
            return
        last = directory.decode(head, type=Head) if head else Head()
        if (last.sequence, last.digest) != (self.replica.sequence, self.replica.digest):
            logger.error("The copy of shard %d does not match the log. Rebuilding it.", self.index)
            self.replica.erase()
            return
        store = Overlay(self._engine, self.replica.prefix)
        shard = Shard(self._host, self.index, claim.epoch, store)
        self.owned = OwnedShard(shard, self.replica, directory.encode(claim), head, last.sequence)
        self.opened_at, self._behind_since = elapsed_s(), inf
        self._hold_commits(self.owned)
        shard.local(Eras)
        shard.local(PositionTags)
        shard.local(OutboxSender).resume(self._cluster)
        self.archiver = Archiver(self.owned, self._log, manifest)
        self.archiver.start()
        for job in JOBS:
            job.start(shard)
        self.early_calls.start()

    def _hold_commits(self, owned: OwnedShard) -> None:
        """Operations run meanwhile, but every reply and effect waits for the first commit."""

        async def release() -> None:
            while (left_s := self.commits_from - elapsed_s()) > 0:
                await asyncio.sleep(left_s)
            owned.may_commit = True
            self._host.wants_commit(owned.shard)

        self.commits_from = max(self.commits_from, now := elapsed_s())
        if self.commits_from > now:
            owned.may_commit = False
            owned.shard.after_commit(lambda: None)  # So that a read has a commit to wait for.
            owned.shard.tasks.spawn(release())


@remote("cluster.read_recent")
async def read_recent(
    controllers: list[ShardController], index: int, after: int
) -> list[bytes] | None:
    owned = controllers[index].owned
    return owned.recent.after(after) if owned else None

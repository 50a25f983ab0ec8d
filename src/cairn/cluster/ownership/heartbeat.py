"""A worker's membership of the cluster: its heartbeat, its lease, and removing the dead.

A worker is removed only by a write guarded on its last heartbeat, and no successor answers until
someone has seen that unchanged for the whole timeout: see `failure_detector`. Its lease ends a
little sooner, counted from before that heartbeat was sent. So a lease and a successor never
overlap, given only that monotonic clocks run at about the same rate. No heartbeat is sent twice, or
a late copy could hide the one after it.
"""

import asyncio
import logging
import math
import secrets
from collections.abc import Callable
from itertools import compress

from msgspec.structs import replace

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.commit.proxy import ProxyRoute
from cairn.cluster.directory import Seat, View, WorkerInfo
from cairn.cluster.levels import encode_level, parse_level
from cairn.cluster.ownership.failure_detector import FailureDetector
from cairn.cluster.ownership.machines import are_all_full
from cairn.cluster.ownership.placement import handovers_in, replan, seniority
from cairn.cluster.roster import ROSTER_KEY
from cairn.runtime.background import background_queue
from cairn.runtime.clock import elapsed_s
from cairn.storage.engine import Row
from cairn.storage.log import Change, Log, Span, single

logger = logging.getLogger(__name__)

BEAT_INTERVAL_S = 0.3
LEASE_SHARE = 0.9
LATE_S = 1.5 * BEAT_INTERVAL_S
BLIND_S = 1.0
"""After a gap this long in our own view, others' silence may be the log's fault and not theirs."""
AFTERMATH_S = 10.0
"""For this long after a worker has gone, its heirs have a backlog, and other work gives way."""
BALANCE_INTERVAL_S = 3.0
BALANCE_REST_S = 30.0
"""After any move. Its own cost is in the figures for about this long, and would cause the next."""


class Heartbeat:
    def __init__(
        self,
        name: str,
        log: Log,
        proxy: ProxyRoute,
        cluster: Cluster,
        on_removed: Callable[[], None],
    ) -> None:
        self.incarnation = secrets.token_hex(8)
        self.is_member = False
        self.is_unplanned = True
        self.are_machines_full = False
        """Only live work is then to run."""
        self.lease_end = 0.0
        self.detector = FailureDetector(cluster, LATE_S, BLIND_S + BEAT_INTERVAL_S)
        self._name = name
        self._log = log
        self._proxy = proxy
        self._shard_count = cluster.shard_count
        self._on_removed = on_removed
        self._beats = 0
        self._has_applied = False
        self._names: set[str] = set()
        self._lost_at = -math.inf
        self._settled_inputs: object = None
        self._balance_due = self._rest_until = 0.0
        self._balanced_among: list[str] = []
        self.work: dict[int, float] = {}
        """The last figure that any owner reported for each shard. It outlives that owner."""
        self.heirs: dict[int, str] = {}
        """For this worker's shards that are due to be handed over."""
        self.handing_over: frozenset[int] = frozenset()
        """Those whose heirs are ready. Only its owner plans an open shard away, and only then."""

    def guard(self) -> tuple[bytes, bytes]:
        """Holds for as long as this incarnation is a member."""
        return directory.incarnation_key(self._name), self.incarnation.encode()

    def has_lately_lost_workers(self) -> bool:
        return elapsed_s() < self._lost_at + AFTERMATH_S

    async def beat(self, describe: Callable[[str, int], WorkerInfo], can_wait: bool) -> View:
        """Say that we are alive, do our part in running the cluster, and return its state."""
        found = (
            await self._renew(describe, [self.guard()], [], can_wait) if self.is_member else None
        )
        view, stored = await self._look(found)
        if not self.is_member:
            if (holder := stored.get(self.guard()[0])) is None:
                await self._join(describe, stored.get(directory.LEVEL_KEY))
            elif holder == self.guard()[1] and self._has_applied:
                self.is_member = True
        await self._forget_expelled(stored)
        if await self._remove_dead(view, stored):
            view, stored = await self._look()
        planned = await self._replan(view, stored.get(directory.PLAN_KEY))
        if planned and self._is_in(view):
            self.is_unplanned = False
        # If another worker's plan came first, that is to be followed now, and not a beat later.
        return planned or (await self._look())[0]

    async def leave(self) -> None:
        """Call only once nothing is being answered under this worker's lease."""
        self.is_member, self.lease_end = False, 0.0
        await self._log.commit([Change([self.guard()], delete=_keys_of(self._name))])

    def _is_in(self, view: View) -> bool:
        own = view.workers.get(self._name)
        return own is not None and own.incarnation == self.incarnation

    async def _join(self, describe: Callable[[str, int], WorkerInfo], stamp: bytes | None) -> None:
        level = directory.LEVEL_KEY, encode_level(parse_level(stamp))
        if stamp != level[1]:
            # A log with a roster is an old one, which a supervisor opens (`node.opening`).
            is_new = [(directory.LEVEL_KEY, stamp), (ROSTER_KEY, None)]
            await self._log.commit([Change(is_new, [level])])
        # A fresh incarnation for each try, so that a delayed try cannot revive a removed one.
        self.incarnation, self._beats, self._has_applied = secrets.token_hex(8), 0, True
        self.is_unplanned = True
        joined = directory.JOINED_KEY, self.incarnation.encode()
        await self._renew(describe, [(self.guard()[0], None), level], [self.guard(), joined])

    async def _renew(
        self,
        describe: Callable[[str, int], WorkerInfo],
        expect: list[tuple[bytes, bytes | None]],
        put: list[tuple[bytes, bytes]],
        can_wait: bool = False,
    ) -> list[list[Row]] | None:
        """Gives the rows for the next look, if the commit proxy sent them along."""
        self._beats += 1
        info, sent = describe(self.incarnation, self._beats), elapsed_s()
        beat = (directory.worker_key(self._name), directory.encode(info))
        changes = [Change(expect, [beat, *put])]
        if can_wait:
            applied, found = await self._proxy.commit_and_read(changes, self._spans())
        else:
            applied, found = await self._proxy.commit(changes), None
        if applied[0]:
            self.is_member, self.lease_end = True, sent + info.timeout_s * LEASE_SHARE
        elif self.is_member:
            logger.warning("Worker %s was declared dead, and is rejoining", self._name)
            self.is_member, self.lease_end, self._has_applied = False, 0.0, False
            self._on_removed()
        return found

    def _spans(self) -> list[Span]:
        return [directory.VIEW_SPAN, single(self.guard()[0])]

    async def _look(self, found: list[list[Row]] | None = None) -> tuple[View, dict[bytes, bytes]]:
        """The view, and the rows that it was made from, with our incarnation's."""
        rows, holder = found or await self._proxy.read(self._spans())
        view, expelled = directory.parse_view(rows), directory.expelled_in(rows)
        self.detector.note([*view.workers.values(), *expelled])
        if self._names - view.workers.keys():
            self._lost_at = elapsed_s()
            background_queue(asyncio.get_running_loop()).defer_for(AFTERMATH_S)
        self._names, self.are_machines_full = set(view.workers), are_all_full(view)
        if self.are_machines_full:
            background_queue(asyncio.get_running_loop()).defer_for(BLIND_S)
        return view, dict([*rows, *holder])

    async def _remove_dead(self, view: View, stored: dict[bytes, bytes]) -> bool:
        """Whether any was due. Another worker may have been quicker to remove it."""
        detector, removals = self.detector, {}
        others = [worker for name, worker in view.workers.items() if name != self._name]
        # Under a seal no shard opens, so nothing would be gained.
        refusing = await detector.refusing(others) if view.seal is None else []
        for name, worker in view.workers.items():
            key = directory.worker_key(name)
            if detector.is_dead(worker):
                removals[name] = Change([(key, stored[key])], delete=_keys_of(name))
            elif worker in refusing:
                guards = [(key, stored[key]), (directory.SEAL_KEY, None)]
                kept = (directory.expelled_key(worker.incarnation), stored[key])
                removals[name] = Change(guards, [kept], _keys_of(name))
        if removals:
            # In one commit, so that no plan is made which gives shards to the rest of the dead.
            for name in compress(removals, await self._log.commit(list(removals.values()))):
                logger.warning("Worker %s has stopped answering", name)
        return bool(removals)

    async def _forget_expelled(self, stored: dict[bytes, bytes]) -> None:
        expelled = directory.expelled_in(stored.items())
        over = [each for each in expelled if self.detector.lease_end(each) < elapsed_s()]
        if keys := [directory.expelled_key(each.incarnation) for each in over]:
            await self._log.commit([Change(delete=[(key, key + b"\0") for key in keys])])

    async def _replan(self, view: View, stored_plan: bytes | None) -> View | None:
        """None if the plan was changed meanwhile."""
        for worker in view.workers.values():
            self.work |= {i: work for i, work in worker.load.work.items() if i in worker.serving}
        wishes = [
            (w.name, w.zone, w.is_draining, w.warm, seniority(w), w.is_settling, list(w.serving))
            for w in view.workers.values()
        ]
        # One worker balances, as each has slightly different figures. One that has just joined
        # asks for its share at once, so that the cluster never looks settled without it.
        staying = [name for name, worker in view.workers.items() if not worker.is_draining]
        if self.has_lately_lost_workers():
            # Busy heirs are relieved as soon as this is over. Other moves would only add to the
            # work of the fronts, which are still taking in the dead nodes' clients.
            self._balanced_among, self._rest_until = staying, 0.0
        elif not view.is_settled():
            self._rest_until = elapsed_s() + BALANCE_REST_S
        is_steady = staying == self._balanced_among and not self.is_unplanned
        may_balance = (self.is_unplanned and self._is_in(view)) or (
            min(staying, default="") == self._name
            and not self.has_lately_lost_workers()
            and not (is_steady and (elapsed_s() < self._rest_until or self.are_machines_full))
        )
        inputs = (stored_plan, wishes, may_balance, self.handing_over)
        if inputs == self._settled_inputs and not (may_balance and elapsed_s() > self._balance_due):
            return view
        self._balance_due = elapsed_s() + BALANCE_INTERVAL_S
        plan = replan(view.plan, view.workers, self._shard_count, self.work, may_balance, is_steady)
        handovers = handovers_in(view.plan, plan, view.workers)
        self.heirs = {i: seat.standby for i, seat in handovers.items() if seat.owner == self._name}
        for index in handovers.keys() - self.handing_over.intersection(self.heirs):
            plan[index] = handovers[index]
        self._settled_inputs = inputs if plan == view.plan else None
        if plan == view.plan:
            self._balanced_among = staying if may_balance or is_steady else []
            return view
        key = directory.PLAN_KEY
        change = Change([(key, stored_plan)], [(key, directory.encode(plan))])
        if (await self._log.commit([change]))[0]:
            self._balanced_among = staying if may_balance or is_steady else []
            self._log_moves(view.plan, plan)
            self.heirs = {i: heir for i, heir in self.heirs.items() if plan[i].owner == self._name}
            return replace(view, plan=plan)
        return None

    def _log_moves(self, before: list[Seat], after: list[Seat]) -> None:
        for index, (old, new) in enumerate(zip(before, after, strict=False)):
            if new.owner != old.owner and index in self.work and index not in self.heirs:
                logger.info("Shard %d is taken over from %s by %s", index, old.owner, new.owner)
            if new.is_moving and new != old and index in self.work:
                logger.info("Shard %d is moving from %s to %s", index, new.owner, new.standby)


def _keys_of(name: str) -> list[tuple[bytes, bytes]]:
    keys = (directory.worker_key(name), directory.incarnation_key(name))
    return [(key, key + b"\0") for key in keys]

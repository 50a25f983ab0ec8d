"""A worker's membership of the cluster: its heartbeat, its lease, and noticing who has died.

A worker is removed only by a write guarded on a heartbeat that someone saw unchanged for the whole
timeout, and its lease ends a little sooner, counted from before that heartbeat was sent. So a
lease and a successor never overlap, given only that monotonic clocks run at about the same rate.
No heartbeat is sent twice, or a late copy could hide the one after it.
"""

import logging
import math
import secrets
from collections.abc import Callable
from itertools import compress

from msgspec.structs import replace

from cairn.cluster.commit.proxy import ProxyRoute
from cairn.cluster.ownership import directory
from cairn.cluster.ownership.directory import View, WorkerInfo
from cairn.cluster.ownership.placement import replan, seniority
from cairn.runtime.clock import elapsed_s
from cairn.storage.log import Change, Log, single

logger = logging.getLogger(__name__)

BEAT_INTERVAL_S = 0.3
LEASE_SHARE = 0.9
BLIND_S = 1.0
"""After a gap this long in our own view, others' silence may be the log's fault and not theirs."""
AFTERMATH_S = 5.0
"""For this long after a worker has gone, its heirs have a backlog, and other work gives way."""
BALANCE_INTERVAL_S = 3.0
FIRST_BEATS = 3


class Heartbeat:
    def __init__(
        self,
        name: str,
        log: Log,
        proxy: ProxyRoute,
        shard_count: int,
        on_removed: Callable[[], None],
    ) -> None:
        self.incarnation = secrets.token_hex(8)
        self.is_member = False
        self.lease_end = 0.0
        self._name = name
        self._log = log
        self._proxy = proxy
        self._shard_count = shard_count
        self._on_removed = on_removed
        self._beats = 0
        self._has_applied = False
        self._seen: dict[str, tuple[WorkerInfo, float]] = {}
        self._last_look = 0.0
        self._lost_at = -math.inf
        self._settled_inputs: object = None
        self._balance_due = 0.0
        self.work: dict[int, float] = {}
        """The last figure that any owner reported for each shard. It outlives that owner."""

    def guard(self) -> tuple[bytes, bytes]:
        """Holds for as long as this incarnation is a member."""
        return directory.incarnation_key(self._name), self.incarnation.encode()

    def has_lately_lost_workers(self) -> bool:
        return elapsed_s() < self._lost_at + AFTERMATH_S

    async def beat(self, describe: Callable[[str, int], WorkerInfo], can_wait: bool) -> View:
        """Say that we are alive, do our part in running the cluster, and return its state."""
        if self.is_member:
            await self._renew(describe, [self.guard()], [], can_wait)
        rows, holder = await self._proxy.read([directory.VIEW_SPAN, single(self.guard()[0])])
        view = directory.parse_view(rows)
        if not self.is_member:
            if not holder:
                await self._join(describe)
            elif holder[0] == self.guard() and self._has_applied:
                self.is_member = True
        await self._remove_dead(view, dict(rows))
        return await self._replan(view, dict(rows).get(directory.PLAN_KEY))

    async def leave(self) -> None:
        """Call only once nothing is being answered under this worker's lease."""
        self.is_member, self.lease_end = False, 0.0
        await self._log.commit([Change([self.guard()], delete=_keys_of(self._name))])

    async def _join(self, describe: Callable[[str, int], WorkerInfo]) -> None:
        # A fresh incarnation for each try, so that a delayed try cannot revive a removed one.
        self.incarnation, self._beats, self._has_applied = secrets.token_hex(8), 0, True
        version = (directory.FORMAT_KEY, b"%d" % directory.FORMAT_VERSION)
        await self._renew(describe, [(self.guard()[0], None)], [self.guard(), version])

    async def _renew(
        self,
        describe: Callable[[str, int], WorkerInfo],
        expect: list[tuple[bytes, bytes | None]],
        put: list[tuple[bytes, bytes]],
        can_wait: bool = False,
    ) -> None:
        self._beats += 1
        info, sent = describe(self.incarnation, self._beats), elapsed_s()
        beat = (directory.worker_key(self._name), directory.encode(info))
        if (await self._proxy.commit([Change(expect, [beat, *put])], can_wait))[0]:
            self.is_member, self.lease_end = True, sent + info.timeout_s * LEASE_SHARE
        elif self.is_member:
            logger.warning("Worker %s was declared dead, and is rejoining", self._name)
            self.is_member, self.lease_end, self._has_applied = False, 0.0, False
            self._on_removed()

    async def _remove_dead(self, view: View, stored: dict[bytes, bytes]) -> None:
        now = elapsed_s()
        earlier = self._seen if now - self._last_look < BLIND_S + BEAT_INTERVAL_S else {}
        self._last_look = now
        if self._seen.keys() - view.workers.keys():
            self._lost_at = now
        self._seen = {
            name: earlier[name] if name in earlier and earlier[name][0] == info else (info, now)
            for name, info in view.workers.items()
        }
        removals = {
            name: Change([(key := directory.worker_key(name), stored[key])], delete=_keys_of(name))
            for name, (info, since) in self._seen.items()
            if now - since > info.timeout_s
        }
        if not removals:
            return
        self._lost_at = now
        # In one commit, so that no plan is made which gives shards to the rest of the dead.
        outcomes = await self._log.commit(list(removals.values()))
        for name in compress(removals, outcomes):
            logger.warning("Worker %s has stopped answering", name)
            del view.workers[name]

    async def _replan(self, view: View, stored_plan: bytes | None) -> View:
        for worker in view.workers.values():
            self.work |= {i: work for i, work in worker.load.work.items() if i in worker.serving}
        wishes = [(w.name, w.is_draining, w.warm, seniority(w)) for w in view.workers.values()]
        # One worker balances, as each has slightly different figures. One that has just joined
        # asks for its share at once, so that the cluster never looks settled without it.
        staying = [name for name, worker in view.workers.items() if not worker.is_draining]
        may_balance = (self.is_member and self._beats <= FIRST_BEATS) or (
            min(staying, default="") == self._name and not self.has_lately_lost_workers()
        )
        inputs = (stored_plan, wishes, may_balance)
        if inputs == self._settled_inputs and not (may_balance and elapsed_s() > self._balance_due):
            return view
        self._balance_due = elapsed_s() + BALANCE_INTERVAL_S
        plan = replan(view.plan, view.workers, self._shard_count, self.work, may_balance)
        if plan == view.plan:
            self._settled_inputs = inputs
            return view
        key = directory.PLAN_KEY
        change = Change([(key, stored_plan)], [(key, directory.encode(plan))])
        if (await self._log.commit([change]))[0]:
            for index, (old, new) in enumerate(zip(view.plan, plan, strict=False)):
                if new.is_moving and new != old and index in self.work:
                    logger.info("Shard %d is moving from %s to %s", index, new.owner, new.standby)
            return replace(view, plan=plan)
        return view


def _keys_of(name: str) -> list[tuple[bytes, bytes]]:
    keys = (directory.worker_key(name), directory.incarnation_key(name))
    return [(key, key + b"\0") for key in keys]

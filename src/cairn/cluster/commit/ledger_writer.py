"""Commits a worker's records to ledgers, and keeps each shard's ensemble in line with its crew.

A shard changes ensemble by a guarded write to the log, once enough of the new one hold all that the
log lacks. While the cluster is being copied, or too few ledgers answer, there is no crew: the
ensembles are dissolved, and records go to the log.
"""

import asyncio
from collections.abc import Callable, Iterable, Mapping
from itertools import count
from math import inf

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.commit.ensembles import Ensemble, dissolve, extend_log
from cairn.cluster.commit.holding import Attempt, Holding
from cairn.cluster.commit.ledger_links import Crew, Recruiter
from cairn.net.rpc.connection import pack
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Log

COPYING_S = 60.0
"""How long records go to the log after someone who is copying it has asked for that."""


class LedgerWriter:
    def __init__(
        self,
        log: Log,
        cluster: Cluster,
        addresses: Callable[[], Mapping[str, str]],
        holdings: Callable[[], Iterable[Holding]],
    ) -> None:
        """`addresses` gives where each node's ledger answers. A server of one node has none."""
        self.crew: Crew | None = None
        self._offered: Crew | None = None
        self._log = log
        self._cluster = cluster
        self._addresses = addresses
        self._holdings = holdings
        self._recruiter = Recruiter(cluster.node, cluster.dialer)
        self._serials = count()
        self._copying: bytes | None = None
        self._copying_until = -inf

    @property
    def is_starting(self) -> bool:
        """Whether it waits for `start`, which needs every commit to the log to have ended."""
        return self.crew is None and self._offered is not None

    @property
    def is_crowded(self) -> bool:
        return self.crew is not None and any(link.is_crowded for link in self.crew.links)

    def start(self) -> None:
        self.crew = self._offered

    async def review(self) -> None:
        """Replace the ledgers that have failed. Call it every `REVIEW_INTERVAL_S`."""
        view, addresses, offered = self._cluster.view, self._addresses(), None
        if view.copying != self._copying:
            self._copying, self._copying_until = view.copying, monotonic_s() + COPYING_S
        if addresses and monotonic_s() > self._copying_until:
            alive = {worker.node for worker in view.workers.values()}
            offered = await self._recruiter.crew(addresses, alive, view.drained)
        if offered != self._offered:
            self._offered = offered
        if self.crew is not None:
            self.crew = self._offered
        for holding in self._holdings():
            holding.is_trim_urgent = self.is_crowded
            if holding.ensemble is not None and holding.crew is not self.crew:
                self._start_aligning(holding)

    async def align(self, attempts: list[Attempt]) -> Crew | None:
        """Return at a moment when every open shard's ensemble is that of the returned crew."""
        while True:
            crew, holdings = self.crew, [a.holding for a in attempts if a.holding.shard.is_open]
            if not (behind := [h for h in holdings if h.crew is not crew or h.aligning]):
                return crew
            for task in (await asyncio.wait(list(map(self._start_aligning, behind))))[0]:
                if task.cancelled() or task.exception():
                    raise Unavailable("An ensemble could not be changed")

    def aligned_crew(self, attempts: list[Attempt]) -> Crew | None:
        """The crew, if it has room for these and is already the ensemble of all their shards."""
        crew = self.crew
        for attempt in attempts:
            holding = attempt.holding
            if holding.crew is not crew or holding.aligning or not holding.shard.is_open:
                return None
        return None if self.is_crowded else crew

    def _start_aligning(self, holding: Holding) -> asyncio.Task[None]:
        holding.aligning = holding.aligning or holding.shard.tasks.spawn(self._align(holding))
        return holding.aligning

    async def _align(self, holding: Holding) -> None:
        try:
            async with holding.changing:
                if (crew := self.crew) is None:
                    await self._dissolve(holding)
                elif crew is not holding.crew:
                    await self._enrol(holding, crew)
        finally:
            holding.aligning = None

    async def _enrol(self, holding: Holding, crew: Crew) -> None:
        index, key = holding.shard.index, directory.ensemble_key(holding.shard.index)
        guards = [(key, holding.ensemble), (directory.tenure_key(index), holding.tenure)]
        if holding.crew is None:
            holding.logged_head, holding.logged_sequence = holding.head, holding.sequence
            guards += [(directory.head_key(index), holding.head), (directory.SEAL_KEY, None)]
        else:
            # A link that has never failed was sent it all, so an empty call shows that it has it.
            tail, old = pack(holding.unlogged()), holding.crew.links
            if await crew.write([pack([]) if link in old else tail for link in crew.links]):
                _depose(holding)
                return
        members = {link.node: link.boot for link in crew.links}
        value = directory.encode(
            Ensemble(holding.shard.epoch, next(self._serials), crew.needed, members)
        )
        if not await directory.commit_for_certain(self._log, Change(guards, [(key, value)])):
            _depose(holding)
            raise Unavailable("The shard has a new owner, or is sealed")
        holding.ensemble, holding.crew = value, crew

    async def _dissolve(self, holding: Holding) -> None:
        if not await leave_ledgers(self._log, holding):
            _depose(holding)
            raise Unavailable("The shard has a new owner")
        holding.ensemble = holding.crew = None


def outcomes_of(attempts: list[Attempt], fenced: set[int]) -> dict[Attempt, bool]:
    """For attempts that enough ledgers have answered. A shard that was fenced is closed."""
    outcomes = dict.fromkeys(attempts, True)
    for attempt in attempts if fenced else ():
        if attempt.entry.shard in fenced:
            _depose(attempt.holding)
            del outcomes[attempt]
    return outcomes


async def leave_ledgers(log: Log, holding: Holding) -> bool:
    """Give the log all that was sent to the ensemble, and drop that. False if the log refuses."""
    if (stored := holding.ensemble) is None:
        return True
    index, head, entries = holding.shard.index, holding.logged_head, holding.unlogged()
    return await dissolve(log, index, holding.tenure, stored, head, entries)


async def copy_to_log(log: Log, holding: Holding) -> None:
    """Do most of the work of `leave_ledgers` ahead of it, while commits go on."""
    async with holding.changing:
        if (stored := holding.ensemble) is None:
            return
        index, head, landed = holding.shard.index, holding.logged_head, holding.head
        entries = list(holding.recent.entries_after(holding.logged_sequence))
        if not await extend_log(log, index, holding.tenure, stored, head, entries):
            _depose(holding)
        elif entries:
            holding.logged_head, holding.logged_sequence = landed, entries[-1].sequence


def _depose(holding: Holding) -> None:
    holding.shard.host.give_up(holding.shard, Unavailable("The shard has a new owner"))

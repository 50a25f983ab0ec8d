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
from cairn.cluster.commit.ledger_links import Crew, Recruiter
from cairn.cluster.commit.owned_shard import Attempt, OwnedShard
from cairn.cluster.commit.round_sender import RoundSender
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
        owned_shards: Callable[[], Iterable[OwnedShard]],
    ) -> None:
        """`addresses` gives where each node's ledger answers. A server of one node has none."""
        self.crew: Crew | None = None
        self.sender = RoundSender(lambda: cluster.view.level)
        self._offered: Crew | None = None
        self._log = log
        self._cluster = cluster
        self._addresses = addresses
        self._owned_shards = owned_shards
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
        for owned in self._owned_shards():
            owned.is_trim_urgent = self.is_crowded
            if owned.ensemble is not None and owned.crew is not self.crew:
                self._start_aligning(owned)

    async def align(self, attempts: list[Attempt]) -> Crew | None:
        """Return at a moment when every open shard's ensemble is that of the returned crew."""
        while True:
            crew, owned_shards = self.crew, [a.owned for a in attempts if a.owned.shard.is_open]
            if not (behind := [h for h in owned_shards if h.crew is not crew or h.aligning]):
                return crew
            for task in (await asyncio.wait(list(map(self._start_aligning, behind))))[0]:
                if task.cancelled() or task.exception():
                    raise Unavailable("An ensemble could not be changed")

    def aligned_crew(self, attempts: list[Attempt]) -> Crew | None:
        """The crew, if it has room for these and is already the ensemble of all their shards."""
        crew = self.crew
        for attempt in attempts:
            owned = attempt.owned
            if owned.crew is not crew or owned.aligning or not owned.shard.is_open:
                return None
        return None if self.is_crowded else crew

    def _start_aligning(self, owned: OwnedShard) -> asyncio.Task[None]:
        owned.aligning = owned.aligning or owned.shard.tasks.spawn(self._align(owned))
        return owned.aligning

    async def _align(self, owned: OwnedShard) -> None:
        try:
            async with owned.changing:
                if (crew := self.crew) is None:
                    await self._dissolve(owned)
                elif crew is not owned.crew:
                    await self._enrol(owned, crew)
        finally:
            owned.aligning = None

    async def _enrol(self, owned: OwnedShard, crew: Crew) -> None:
        index, key = owned.shard.index, directory.ensemble_key(owned.shard.index)
        guards = [(key, owned.ensemble), (directory.tenure_key(index), owned.tenure)]
        if owned.crew is None:
            owned.logged_head, owned.logged_sequence = owned.head, owned.sequence
            guards += [(directory.head_key(index), owned.head), (directory.SEAL_KEY, None)]
        elif await crew.take_over(owned.unlogged(), owned.crew):
            _depose(owned)
            return
        members = {link.node: link.boot for link in crew.links}
        value = directory.encode(
            Ensemble(owned.shard.epoch, next(self._serials), crew.needed, members)
        )
        if not await directory.commit_for_certain(self._log, Change(guards, [(key, value)])):
            _depose(owned)
            raise Unavailable("The shard has a new owner, or is sealed")
        owned.ensemble, owned.crew = value, crew

    async def _dissolve(self, owned: OwnedShard) -> None:
        if not await leave_ledgers(self._log, owned):
            _depose(owned)
            raise Unavailable("The shard has a new owner")
        owned.ensemble = owned.crew = None


def outcomes_of(attempts: list[Attempt], fenced: set[int]) -> dict[Attempt, bool]:
    """For attempts that enough ledgers have answered. A shard that was fenced is closed."""
    outcomes = dict.fromkeys(attempts, True)
    for attempt in attempts if fenced else ():
        if attempt.entry.shard in fenced:
            _depose(attempt.owned)
            del outcomes[attempt]
    return outcomes


async def leave_ledgers(log: Log, owned: OwnedShard) -> bool:
    """Give the log all that was sent to the ensemble, and drop that. False if the log refuses."""
    if (stored := owned.ensemble) is None:
        return True
    index, head, entries = owned.shard.index, owned.logged_head, owned.unlogged()
    return await dissolve(log, index, owned.tenure, stored, head, entries)


async def copy_to_log(log: Log, owned: OwnedShard) -> None:
    """Do most of the work of `leave_ledgers` ahead of it, while commits go on."""
    async with owned.changing:
        if (stored := owned.ensemble) is None:
            return
        index, head, landed = owned.shard.index, owned.logged_head, owned.head
        entries = list(owned.recent.entries_after(owned.logged_sequence))
        if not await extend_log(log, index, owned.tenure, stored, head, entries):
            _depose(owned)
        elif entries:
            owned.logged_head, owned.logged_sequence = landed, entries[-1].sequence


def _depose(owned: OwnedShard) -> None:
    owned.shard.host.give_up(owned.shard, Unavailable("The shard has a new owner"))

"""Measuring whether every blob has the spare fragments that the nodes which are up can give it.

Each shard is judged by the worker that it is planned for. One that nobody vouches for counts as
unrepaired, whatever the reason.
"""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection, Sequence
from dataclasses import dataclass, field
from math import inf
from typing import TYPE_CHECKING, TypeVar

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.fragments import loss_mark
from cairn.cluster.deployment.reports import REPORT_TIMEOUT_S, node_report
from cairn.cluster.directory import View, manifest_key, parse_manifest
from cairn.cluster.roster import NodeEntry
from cairn.cluster.shard.blobs import Staging, folder_of, listed_blobs
from cairn.net.rpc.peers import remote
from cairn.protocol.errors import MatrixError
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.log import single
from cairn.storage.vault import BlobMissing
from cairn.storage.vault.placement import spares

if TYPE_CHECKING:  # Every command that asks for verdicts would load the code for shards.
    from cairn.cluster.ownership.controller import ShardController

T = TypeVar("T")

WAIT_S = 0.7
ANSWER_TIMEOUT_S = 2.0
SUSPECT_AFTER_S = 10.0
"""A shard that does not open for this long is searched for lost blobs."""
STAGING_POLL_S = 0.1
AUDITS_AT_ONCE = 4
"""Blobs that one worker reads at a time."""
MOST_AUDITS = 2
"""A removal's and a cutover's. One that has been given up ends, or is pushed out by later ones."""

_NO_ANSWER = (Unavailable, TimeoutError, MatrixError)


class Demand(msgspec.Struct, frozen=True):
    """What shards are judged against. A verdict stands until this changes."""

    roster_version: int
    is_sealed: bool
    loss_marks: dict[str, int | None]
    """Of each storage node that is up. None if its disk does not answer."""
    spare: int
    """The fragments that every blob should have to spare, on those of them that stay."""


class Verdict(msgspec.Struct, frozen=True):
    """Every blob of a shard has its spares, or is beyond repair by the nodes that are up."""

    unreadable: str = ""
    """One that is beyond repair."""
    is_vital: bool = False
    """The shard cannot be rebuilt without that one."""


@dataclass(slots=True)
class _Audit:
    """The progress of reading every fragment, for one command."""

    name: tuple[object, ...]
    """Another roster, or another set of running nodes, makes it another audit."""
    read: set[str] = field(default_factory=set)
    finished: dict[int, int | None] = field(default_factory=dict)
    """By shard, the epoch at which it was. Another owner may have had another roster."""
    running: dict[int, asyncio.Task[None]] = field(default_factory=dict)


class Inspector:
    """A shard worker's side."""

    def __init__(self, access: Access, controllers: Sequence["ShardController"]) -> None:
        self._access = access
        self._controllers = controllers
        self._demand: Demand | None = None
        self._verdicts: dict[int, Verdict] = {}
        self._running: dict[int, asyncio.Task[None]] = {}
        self._audits: dict[tuple[object, ...], _Audit] = {}
        self._reading = asyncio.Semaphore(AUDITS_AT_ONCE)
        self._tasks = Tasks()
        self._lost: dict[int, str] = {}
        self._search_at_s: dict[int, float] = {}

    async def own_disk(self) -> dict[str, int]:
        access = self._access
        return (await access.dialer.call(access.supervisor_of(access.node), node_report)).disk

    async def whole_shards(self, demand: Demand) -> dict[int, Verdict]:
        await self._check_roster(demand)
        if demand != self._demand:
            self._demand, self._verdicts = demand, {}
        verdicts = self._verdicts
        for controller in self._controllers:
            # A blob that is beyond repair may since have been deleted, or put back.
            if verdicts.get(controller.index) != Verdict():
                if not _is_judged_here(controller, demand):
                    verdicts.pop(controller.index, None)
                elif controller.index not in self._running:
                    work = self._inspect(controller, demand, verdicts)
                    self._running[controller.index] = self._tasks.spawn(work)
        await _give_time(self._running)
        return dict(verdicts)

    async def audited_shards(self, demand: Demand, command: str) -> list[int]:
        """Those of which every fragment that stays has been read since the command first asked."""
        await self._check_roster(demand)
        name = demand.roster_version, command, *sorted(demand.loss_marks)
        audit = self._audits[name] = self._audits.pop(name, _Audit(name))
        if len(self._audits) > MOST_AUDITS:
            del self._audits[next(iter(self._audits))]

        def is_finished(controller: "ShardController") -> bool:
            return audit.finished.get(controller.index, -1) == _epoch(controller)

        mine = [each for each in self._controllers if _is_judged_here(each, demand)]
        for controller in mine:
            if not is_finished(controller) and controller.index not in audit.running:
                work = self._audit(controller, demand, audit)
                audit.running[controller.index] = self._tasks.spawn(work)
        await _give_time(audit.running)
        return [controller.index for controller in mine if is_finished(controller)]

    def lost_blobs(self) -> dict[int, str]:
        """By shard that does not open, as of the last search. Asking starts the next."""
        now_s = clock.monotonic_s()
        for controller in self._controllers:
            index = controller.index
            if not controller.replica.is_awaited or controller.owned:
                self._lost.pop(index, None)
                self._search_at_s.pop(index, None)
            elif now_s > self._search_at_s.setdefault(index, now_s + SUSPECT_AFTER_S):
                self._search_at_s[index] = inf
                self._tasks.spawn(self._search(index))
        return self._lost

    async def _check_roster(self, demand: Demand) -> None:
        await self._access.refresh()
        if self._access.charter.roster.version != demand.roster_version:
            raise Unavailable("The roster has changed")

    async def _search(self, index: int) -> None:
        vault = self._access.vault
        try:
            for name in sorted(await self._archived_blobs(index)):
                try:
                    if await vault.mend(folder_of(index), [name]):
                        await vault.audit(name)
                except BlobMissing:
                    if name in await self._archived_blobs(index):
                        self._lost[index] = name
                        return
            self._lost.pop(index, None)
        finally:
            self._search_at_s[index] = clock.monotonic_s() + SUSPECT_AFTER_S

    async def _archived_blobs(self, index: int) -> set[str]:
        (found,) = await self._access.log.read([single(manifest_key(index))])
        return parse_manifest(found).blobs()

    async def _live_blobs(self, controller: "ShardController", demand: Demand) -> set[str]:
        """Under a seal no catalogue is open, so whatever the vault has is taken to be alive."""
        if demand.is_sealed:
            return await self._access.vault.names(folder_of(controller.index))
        if controller.owned is None or controller.archiver is None:
            raise Unavailable(f"Shard {controller.index} has closed")
        shard, archiver = controller.owned.shard, controller.archiver
        listed = await shard.run(lambda: listed_blobs(shard))
        return archiver.manifest.blobs() | listed.keys()

    async def _wanted_blobs(self, controller: "ShardController", demand: Demand) -> set[str]:
        """With those that are staged, as the first of a snapshot may be from before a loss."""
        owned = controller.owned
        staged = set(owned.shard.local(Staging).names) if owned else set()
        return staged | await self._live_blobs(controller, demand)

    async def _inspect(
        self, controller: "ShardController", demand: Demand, verdicts: dict[int, Verdict]
    ) -> None:
        index, vault = controller.index, self._access.vault

        async def weak_ones(live: set[str]) -> dict[str, bool]:
            """With whether each is beyond repair."""
            found = await vault.measure(folder_of(index), sorted(live)) if live else {}
            return {
                name: not each.is_readable and each.answers >= len(demand.loss_marks)
                for name, each in found.items()
                if each.spare < demand.spare or not each.is_readable
            }

        try:
            if weak := await weak_ones(live := await self._wanted_blobs(controller, demand)):
                # One look can catch a blob that is being written, encoded again or deleted.
                weak = await weak_ones(live & await self._wanted_blobs(controller, demand))
            if not all(weak.values()):
                verdicts.pop(index, None)
            elif not weak or demand.is_sealed:
                verdicts[index] = Verdict()
            elif weak_and_live := weak.keys() & await self._live_blobs(controller, demand):
                vital = weak_and_live & await self._archived_blobs(index)
                verdicts[index] = Verdict(min(vital or weak_and_live), bool(vital))
            else:
                verdicts[index] = Verdict()
        finally:
            del self._running[index]

    async def _audit(self, controller: "ShardController", demand: Demand, audit: _Audit) -> None:
        try:
            epoch = _epoch(controller)
            await _await_staged_blobs(controller)
            live = await self._live_blobs(controller, demand)
            staying = [
                node for node in self._access.charter.roster.storage() if not node.is_leaving
            ]
            nodes = [node.address() for node in staying if node.name in demand.loss_marks]
            for name in sorted(live - audit.read):
                if audit.name not in self._audits:
                    return
                async with self._reading:
                    if await self._access.vault.read_fragments(name, nodes):
                        return
                audit.read.add(name)
            audit.finished[controller.index] = epoch
        finally:
            del audit.running[controller.index]


def _is_judged_here(controller: "ShardController", demand: Demand) -> bool:
    return controller.replica.is_awaited if demand.is_sealed else controller.owned is not None


def _epoch(controller: "ShardController") -> int | None:
    return controller.owned.shard.epoch if controller.owned else None


async def _await_staged_blobs(controller: "ShardController") -> None:
    """They may have been written for an earlier roster, and no catalogue lists them yet."""
    if owned := controller.owned:
        staged = owned.shard.local(Staging).names
        earlier = set(staged)
        while owned.shard.is_open and not earlier.isdisjoint(staged):
            await asyncio.sleep(STAGING_POLL_S)


async def _give_time(running: dict[int, asyncio.Task[None]]) -> None:
    if running:
        await asyncio.wait(running.values(), timeout=WAIT_S)


@remote("cluster.whole_shards")
async def whole_shards(inspector: Inspector, demand: Demand) -> dict[int, Verdict]:
    return await inspector.whole_shards(demand)


@remote("cluster.audited_shards")
async def audited_shards(inspector: Inspector, demand: Demand, command: str) -> list[int]:
    return await inspector.audited_shards(demand, command)


@remote("cluster.lost_blobs")
async def lost_blobs(inspector: Inspector) -> dict[int, str]:
    return inspector.lost_blobs()


@remote("cluster.own_disk")
async def own_disk(inspector: Inspector) -> dict[str, int]:
    """For one who cannot reach the node's supervisor. A call to a worker can take a detour."""
    return await inspector.own_disk()


OFFERED = (whole_shards, audited_shards, lost_blobs, own_disk)


async def make_demand(access: Access, view: View, up: Collection[str]) -> Demand:
    """`up` names the nodes that are running."""
    roster = access.charter.roster

    async def mark_of(node: NodeEntry) -> int | None:
        with contextlib.suppress(*_NO_ANSWER):
            async with asyncio.timeout(REPORT_TIMEOUT_S):
                return await access.dialer.call(access.address_of(node), loss_mark)
        return None

    nodes = [node for node in roster.storage() if node.name in up]
    marks = await asyncio.gather(*map(mark_of, nodes))
    absent = sum(node.name not in up and not node.is_leaving for node in roster.storage())
    return Demand(
        roster.version,
        view.seal is not None,
        {node.name: mark for node, mark in zip(nodes, marks, strict=True)},
        spares(len(roster.staying())) - absent,
    )


async def gather_verdicts(access: Access, view: View, demand: Demand) -> dict[int, Verdict]:
    """A shard that has none is being checked or repaired, or has nobody to judge it."""
    answers = await _ask_workers(view, lambda at: access.dialer.call(at, whole_shards, demand))
    return {index: each for answer in answers for index, each in answer.items()}


async def count_unaudited(access: Access, view: View, demand: Demand, command: str) -> int:
    """How many shards have fragments that have not been read since `command` was first given.

    Damaged ones change their node's loss mark, so only a later `Demand` takes account of them.
    """
    answers = await _ask_workers(
        view, lambda at: access.dialer.call(at, audited_shards, demand, command)
    )
    # A worker that is silent may be writing blobs for an earlier roster.
    audited = set[int]().union(*answers) if len(answers) == len(view.workers) else set()
    return len(view.plan) - len(audited) if view.plan else access.charter.shard_count


async def find_lost_blobs(access: Access, view: View) -> dict[int, str]:
    """For each shard that cannot open without it, a blob that the vault no longer has."""
    answers = await _ask_workers(view, lambda at: access.dialer.call(at, lost_blobs), WAIT_S)
    return {index: name for answer in answers for index, name in answer.items()}


async def _ask_workers(
    view: View, question: Callable[[str], Awaitable[T]], timeout_s: float = ANSWER_TIMEOUT_S
) -> list[T]:
    answers: list[T] = []

    async def ask(address: str) -> None:
        with contextlib.suppress(*_NO_ANSWER):
            async with asyncio.timeout(timeout_s):
                answers.append(await question(address))

    await asyncio.gather(*[ask(worker.address) for worker in view.workers.values()])
    return answers

"""Judging a cluster's health from its nodes' reports and the view in its log."""

import asyncio
import contextlib
from dataclasses import dataclass, field, replace

from cairn.cluster.commit.ensembles import read_ensembles
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.repair import count_unrepaired, find_lost_blobs
from cairn.cluster.deployment.reports import NodeReport, gather_reports
from cairn.cluster.deployment.roster import NodeEntry, Roster
from cairn.cluster.ownership.directory import VIEW_SPAN, View, parse_view
from cairn.cluster.ownership.placement import is_resizing
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Log

VIEW_ATTEMPTS = 3
VIEW_PATIENCE_S = 4.0
HANDOVER_PATIENCE_S = 3.0
"""A shard that changes hands is closed for a moment. Only a longer pause is ill health."""
REREAD_S = 0.15
LOW_FREE_BYTES = 500_000_000


@dataclass(frozen=True, slots=True)
class Health:
    roster: Roster
    reports: dict[str, NodeReport | None]
    view: View | None
    """None if the log did not answer."""
    unrepaired: int = 0
    """Shards whose blobs lack spare fragments. Counted only when every storage node is up."""
    is_standby: bool = False
    lost: dict[int, str] = field(default_factory=dict)
    """By shard, a blob that it needs and that too few nodes have."""
    ledgers: dict[int, set[str]] | None = None
    """By shard, the nodes whose ledgers hold its newest records. None if the log did not say."""

    def is_ready(self) -> bool:
        """Whether every shard is served, and the nodes that are up have finished joining."""
        return not self.obstacles()

    def is_healthy(self) -> bool:
        return self.is_ready() and not self.down()

    def shards_on(self, node: str) -> int:
        workers = self.view.workers.values() if self.view and self.reports[node] else []
        return sum(len(worker.serving) for worker in workers if worker.node == node)

    def problems(self) -> list[str]:
        """The obstacles, and what to do about each node that is down, slow or short of disk."""
        found, down = self.obstacles(), self.down()
        if len(down) == len(self.reports):
            return found
        # Replacing a node takes a commit, so without a log it has to be declared lost first.
        remedy = "replace" if self.view else "lost"
        found += [
            f"{name} is down. Start it there with: cairn node run --name {name}. "
            f"If it is gone for good: cairn node {remedy} {name}"
            for name in down
        ]
        found += [
            f"The link of {name} is slow. Other nodes hold its shards until it is quick again."
            for name, report in self.reports.items()
            if report and report.is_link_slow
        ]
        return found + [
            f"The disk of {name} is nearly full. Make room there, or lower the budget."
            for name, report in self.reports.items()
            if report and report.free_bytes < LOW_FREE_BYTES
        ]

    def down(self) -> list[str]:
        return [name for name, report in self.reports.items() if report is None]

    def absent(self) -> list[NodeEntry]:
        """Storage nodes that are down, and are not on their way out."""
        return [n for n in self.roster.storage() if not (self.reports[n.name] or n.is_leaving)]

    def spare_nodes(self) -> int:
        """How many more storage nodes can fail. None is promised while a repair is under way."""
        voting = sum(1 for report in self.reports.values() if report and report.is_voting)
        return 0 if self.unrepaired else max(0, voting - len(self.roster.storage()) // 2 - 1)

    def obstacles(self) -> list[str]:
        """What keeps the cluster from being ready, in words."""
        up = {name: report for name, report in self.reports.items() if report}
        if not up:
            return ["No node is running."]
        found = [
            f"{node.name} is not voting: {up[node.name].log_state}."
            for node in self.roster.storage()
            if node.name in up and not up[node.name].is_voting and not node.is_leaving
        ]
        if self.view is None:
            return [*found, "The log does not answer. It needs a majority of the storage nodes."]
        if self.is_standby and self.view.arrival is None:
            # Its workers wait, since it has no shards until it is told those of the old cluster.
            return found + [f"{name} is starting." for name in up if not up[name].is_serving]
        listed = {*self.view.workers, *self.view.fronts()}
        for name, report in up.items():
            if not (report.is_serving and listed >= {*report.shard_workers, *report.fronts}):
                found.append(f"The workers of {name} are starting or stopping.")
        if self.lost:
            return [*found, _describe_loss(self.lost)]
        is_stale = any(worker.node not in up for worker in self.view.workers.values())
        if is_stale or not self.view.is_served() or is_resizing(self.view):
            found.append("Shards are being handed over.")
            served = {index for worker in self.view.workers.values() for index in worker.serving}
            holders = [nodes for i, nodes in (self.ledgers or {}).items() if i not in served]
            if awaited := sorted(set().union(*holders) - up.keys()):
                found.append(
                    f"If that lasts, they need the ledgers of {', '.join(awaited)}. "
                    "Start those nodes, or give them up with: cairn node lost"
                )
        if self.unrepaired:
            found.append(f"The fragments of {self.unrepaired} shards are being checked or rebuilt.")
        return found


async def examine(access: Access) -> Health:
    await access.refresh()
    roster, reports = access.charter.roster, await gather_reports(access)
    has_voter = any(report and report.is_voting for report in reports.values())
    view = ledgers = None
    if has_voter:
        with contextlib.suppress(TimeoutError, Unavailable):
            view = await asyncio.wait_for(_read_view(access.log), VIEW_PATIENCE_S)
            view = view and await after_handovers(access.log, view)
            found = await read_ensembles(access.log)
            ledgers = {index: set(ensemble.members) for index, ensemble in found.items()}
    health = Health(roster, reports, view, is_standby=access.charter.is_standby, ledgers=ledgers)
    if view and not view.seal and health.is_ready() and not health.absent():
        runs = [report.run_id for report in reports.values() if report]
        unrepaired = await count_unrepaired(access, view, f"{roster.version} {runs}")
        health = replace(health, unrepaired=unrepaired)
    if (
        view
        and not view.seal
        and not health.absent()
        and (health.unrepaired or not view.is_served())
    ):
        health = replace(health, lost=await find_lost_blobs(access, view))
    return health


def _describe_loss(lost: dict[int, str]) -> str:
    return (
        f"Shards {', '.join(map(str, sorted(lost)))} need blobs that the vault lacks, such as "
        f"{lost[min(lost)]}. Either the nodes' directories were copied while they ran or at "
        "different times, or more than a minority of the disks is lost. Put back directories "
        "that belong together, or use cairn restore."
    )


async def after_handovers(log: Log, view: View) -> View:
    """The view once the shards that are passing to a warm copy have opened, if that is soon."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(HANDOVER_PATIENCE_S):
            while view.is_changing_hands():
                await asyncio.sleep(REREAD_S)
                view = await _read_view(log) or view
    return view


async def _read_view(log: Log) -> View | None:
    for _ in range(VIEW_ATTEMPTS):
        try:
            return parse_view((await log.read([VIEW_SPAN]))[0])
        except Unavailable:
            # The first member that is tried may be down. By now another has been chosen.
            await asyncio.sleep(REREAD_S)
    return None

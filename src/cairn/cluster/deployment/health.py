"""Judging a cluster's health from its nodes' reports and the view in its log."""

import asyncio
import contextlib
from collections.abc import Collection, Iterable
from dataclasses import dataclass, field, replace

from msgspec import structs

from cairn.cluster.admission_queue import OVERLOADED_AFTER_S
from cairn.cluster.commit.ensembles import read_ensembles
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.repair import Demand, find_lost_blobs, gather_verdicts, make_demand
from cairn.cluster.deployment.reports import (
    Absences,
    Disks,
    NodeReport,
    gather_reports,
    read_absences,
    recorded_disks,
)
from cairn.cluster.deployment.zones import storage_by_zone
from cairn.cluster.directory import VIEW_SPAN, View, parse_view
from cairn.cluster.ownership.placement import is_resizing
from cairn.cluster.roster import NodeEntry, Roster
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Log
from cairn.storage.vault.placement import spares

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
    unrepaired: int | None = None
    """Shards that are not known to have all the spare fragments that the nodes which are up can
    hold. None if they were not counted."""
    is_standby: bool = False
    lost: dict[int, str] = field(default_factory=dict)
    """By shard, a blob that it cannot be rebuilt without, and that too few nodes have."""
    unreadable: dict[int, str] = field(default_factory=dict)
    """By shard, any blob that the nodes which are up cannot read."""
    demand: Demand | None = None
    """What the shards were counted against."""
    ledgers: dict[int, set[str]] | None = None
    """By shard, the nodes whose ledgers hold its newest records. None if the log did not say."""
    recorded_disks: Disks = field(default_factory=dict)
    estranged: list[str] = field(default_factory=list)
    """Nodes that count as down, as they run with other secrets. `examine` does not look for any."""
    absences: Absences = field(default_factory=Absences)
    outdated: list[str] = field(default_factory=list)
    """Like `estranged`, for nodes that run a release before 0.6.0."""

    def disk_of(self, node: str) -> dict[str, int]:
        """By part. A node that is down counts as it last reported, unless it is written off."""
        report = self.reports[node]
        if not report and node in self.roster.being_evicted() + self.absences.written_off:
            return {}
        return report.disk if report else self.recorded_disks.get(node, {})

    def is_ready(self) -> bool:
        """Whether every shard is served, and the nodes that are up have finished joining."""
        return not self.obstacles()

    def is_healthy(self) -> bool:
        is_ailing = self.down() or self.unreadable or self.overloads() or self.ledgers_down()
        is_open = self.roster.revocation and not self.roster.revocation.is_shut_out
        return self.is_ready() and not (is_ailing or is_open) and self.unrepaired == 0

    def overloads(self) -> list[str]:
        return [
            f"Requests wait over {OVERLOADED_AFTER_S:.0f} s for shards "
            f"{_list_shards(worker.overloaded)} on {worker.node}. "
            "If that lasts, look at that node's processor, disk and log."
            for worker in (self.view.workers.values() if self.view else ())
            if worker.overloaded
        ]

    def ledgers_down(self) -> list[str]:
        return [
            f"The ledger of {node.name} is down, and its node keeps starting it again. If that "
            f"lasts, read that node's log, and see that nothing else uses {node.ledger_address}."
            for node in self.roster.storage()
            if (report := self.reports[node.name]) and report.is_ledger_down
        ]

    def shards_on(self, node: str) -> int:
        workers = self.view.workers.values() if self.view and self.reports[node] else []
        return sum(len(worker.serving) for worker in workers if worker.node == node)

    def problems(self, running_here: Collection[str] = ()) -> list[str]:
        """The obstacles, and what to do about each node that is down, slow or short of disk."""
        found, down = self.obstacles(), self.down()
        found += [
            f"{name} is running, but its secrets/ differ from this machine's. One of the two "
            "missed a node's removal, or cairn key replace-secrets. Copy secrets/ and cluster.json "
            "to that machine from one that did not, and restart its node."
            for name in self.estranged
        ]
        found += [
            f"{name} runs a release before 0.6.0. Stop it, and start it with this one."
            for name in self.outdated
        ]
        if len(down) == len(self.reports):
            return found
        found += self.overloads() + self.ledgers_down()
        if self.unreadable and not self.lost:
            found.append(self.describe_unreadable())
        found += [
            f"{node.name} is being removed, and no longer counts as a spare. "
            f"If that was interrupted, finish it with: cairn node remove {node.name}"
            for node in self.roster.storage()
            if node.is_leaving and node.name not in self.roster.being_evicted()
        ]
        found += self._describe_evictions() + self.describe_revocation()
        # Replacing a node takes a commit, so without a log it has to be declared lost first.
        remedy = "replace" if self.view else "lost"
        found += [
            f"{name} is down, though its process runs on this machine. "
            "It may be starting, paused, or short of processor time."
            if name in running_here
            else f"{name} is down. Start it there with: cairn node run --name {name}. "
            f"If it is gone for good: cairn node {remedy} {name}"
            for name in down
            if name not in self.estranged + self.outdated
        ]
        if {*running_here, *self.estranged, *self.outdated}.isdisjoint(down):
            found += self.advise_naming_together()
        found += [
            f"{name} is {report.drain_state}. It takes work again after its next start, or after: "
            f"cairn node resume {name}"
            for name, report in self.reports.items()
            if report and report.drain_state
        ]
        found += [
            f"The link of {name} is slow, or reaches too few nodes. "
            "Others hold its shards until that is put right."
            for name, report in self.reports.items()
            if report and report.is_link_slow
        ]
        found += [
            f"{name} is short of processor time, so other nodes have its shards and its sending. "
            "Look for what else runs on that machine, or on its host."
            for name in (self.view.starved_nodes() if self.view else ())
        ]
        found += [
            f"{name} came back after it was declared lost. What it held is kept in {path}. If "
            "another disk was old or lost then, that may be the only copy of writes that the "
            "cluster lacks. It takes up budget, which can stop sends, and it keeps text that is "
            "redacted later. Move it elsewhere, or delete it."
            for name, report in self.reports.items()
            for path in (report.set_aside if report else ())
        ]
        found += [
            f"Some fragments on {name} have not been checked for over a day. "
            "cairn verify reads them all."
            for name, report in self.reports.items()
            if report and report.scrub_age_ms > DAY_MS
        ]
        found += [
            f"Part of the disk of {name} cannot be measured, so it may pass the budget "
            f"({report.disk_failure}). Let the node's user read that, or move it away."
            for name, report in self.reports.items()
            if report and report.disk_failure
        ]
        return found + [
            f"The disk of {name} is nearly full. Make room there, or lower the budget."
            for name, report in self.reports.items()
            if report and report.free_bytes < LOW_FREE_BYTES
        ]

    def advise_naming_together(self, named: Collection[str] = ()) -> list[str]:
        """The log starts without its silent nodes only if one command gives them all up."""
        nodes = self.roster.storage()
        down = [node.name for node in nodes if not self.reports[node.name]]
        if self.view or not 1 < len(down) <= spares(len(nodes)) or set(down) <= set(named):
            return []
        return [f"If all are gone for good, name them together: cairn node lost {' '.join(down)}"]

    def _describe_evictions(self) -> list[str]:
        found = [
            f"{node.name} was down for long, so its data "
            f"{'is being' if self.roster.find(node.name) else 'was'} rebuilt on the other nodes. "
            f"It rejoins if it is started. If it is gone for good: cairn node remove {node.name}"
            for node in self.roster.evicted
        ]
        if self.absences.obstacle and (names := ", ".join(node.name for node in self.absent())):
            found.append(f"The data of {names} is not rebuilt elsewhere. {self.absences.obstacle}")
        if names := ", ".join(self.absences.written_off):
            found.append(
                f"The disk of {names} no longer counts in the budget, so the other disks hold more."
            )
        if self.absences.parity_cost:
            found.append(f"Data takes more space without {names}, so fewer messages are kept.")
        elif self.absences.cut_after_s:
            found.append(self.absences.warning_of_cuts())
        return found

    def revocation_awaits(self) -> list[str]:
        """The storage nodes that are down, if so many are that nobody can be shut out."""
        nodes = self.roster.storage()
        down = [node.name for node in nodes if not self.reports[node.name]]
        return down if 2 * len(down) >= len(nodes) else []

    def describe_revocation(self) -> list[str]:
        if (revocation := self.roster.revocation) is None:
            return []
        machine = f"The former machine of {', '.join(revocation.nodes)}"
        if revocation.is_shut_out:
            return [
                f"{machine} knows the signing key. The key is rotated "
                "as soon as this cluster serves with no move under way. If the server moves away "
                "first, the new cluster rotates it."
            ]
        if awaited := ", ".join(self.revocation_awaits()):
            return [
                f"{machine} keeps its access until most storage nodes are running. "
                f"Start or remove some of these: {awaited}."
            ]
        return []

    def _is_renewing_keys(self) -> bool:
        """A member of the log may then leave at any moment, to join again."""
        revocation = self.roster.revocation
        return bool(revocation and not (revocation.is_shut_out or self.revocation_awaits()))

    def down(self) -> list[str]:
        return [name for name, report in self.reports.items() if report is None]

    def absent(self) -> list[NodeEntry]:
        """Storage nodes that are down, and are not on their way out."""
        return [n for n in self.roster.storage() if not (self.reports[n.name] or n.is_leaving)]

    def spare_nodes(self) -> int:
        """How many more storage nodes can fail. None is promised while a repair is under way."""
        voting = sum(1 for report in self.reports.values() if report and report.is_voting)
        seats = [report.voter_count for report in self.reports.values() if report]
        in_log = voting - max([len(self.roster.storage()), *seats]) // 2 - 1
        # Ledgers and fragments are both kept on the nodes that stay.
        in_vault = spares(len(self.roster.staying())) - len(self.absent())
        is_known = self.unrepaired == 0 and not (self.unreadable or self._is_renewing_keys())
        return max(0, min(in_log, in_vault)) if is_known else 0

    def spare_zones(self) -> list[str]:
        """Those that have a storage node up, and any one of which can fail now."""
        # A node that is leaving still votes.
        up = [self.roster.zones.get(n.name) for n in self.roster.storage() if self.reports[n.name]]
        return [z for z in storage_by_zone(self.roster) if 0 < up.count(z) <= self.spare_nodes()]

    def repair_obstacles(self) -> list[str]:
        """Empty only if the shards were counted, and none lacks a fragment that it could have."""
        if self.unrepaired == 0:
            return []
        return [f"The fragments of {self.unrepaired or 'all'} shards are being checked or rebuilt."]

    def describe_unreadable(self) -> str:
        shards, example = _list_shards(self.unreadable), self.unreadable[min(self.unreadable)]
        found = f"Shards {shards} have blobs that cannot be read, such as {example}."
        if down := [node.name for node in self.roster.storage() if not self.reports[node.name]]:
            return (
                f"{found} They may need fragments on {', '.join(down)}. Start those nodes. "
                "If one is gone for good, give up its fragments with: cairn node replace"
            )
        return (
            f"{found} Too many of their fragments are damaged or gone. cairn verify lists them. "
            "Check the owners and modes of the files in nodes/NAME/vault, or use cairn restore."
        )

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
        if self.unrepaired and not (found or self.absent()):
            found += self.repair_obstacles()
        if self._is_renewing_keys():
            found.append("The nodes are taking up new keys, to shut a removed machine out.")
        return found


async def examine(access: Access) -> Health:
    await access.refresh()
    roster, reports = access.charter.roster, await gather_reports(access)
    has_voter = any(report and report.is_voting for report in reports.values())
    view = ledgers = None
    disks: Disks = {}
    absences = Absences()
    if has_voter:
        with contextlib.suppress(TimeoutError, Unavailable):
            view = await asyncio.wait_for(_read_view(access.log), VIEW_PATIENCE_S)
            if view:
                await access.catch_up()
            view = view and await after_handovers(access.log, view)
            found = await read_ensembles(access.log)
            ledgers = {index: set(ensemble.members) for index, ensemble in found.items()}
            if not all(reports.values()):
                disks = await recorded_disks(access.log)
                absences = await read_absences(access.log)
    if access.charter.roster != roster:
        return await examine(access)
    is_standby = access.charter.is_standby
    health = Health(
        roster,
        reports,
        view,
        is_standby=is_standby,
        ledgers=ledgers,
        recorded_disks=disks,
        absences=absences,
    )
    if view is None:
        return health
    if health.is_standby and view.arrival is None:
        return replace(health, unrepaired=0)  # It has no shards yet.
    if view.plan:
        health = await _count_unrepaired(access, view, health)
    if not (view.seal or health.absent() or view.is_served()):
        health = replace(health, lost=health.lost | await find_lost_blobs(access, view))
    return health


async def _count_unrepaired(access: Access, view: View, health: Health) -> Health:
    up = {name for name, report in health.reports.items() if report}
    demand = await make_demand(access, view, up)
    workers = {name: worker for name, worker in view.workers.items() if worker.node in up}
    verdicts = await gather_verdicts(access, structs.replace(view, workers=workers), demand)
    unreadable = {index: each.unreadable for index, each in verdicts.items() if each.unreadable}
    is_certain = len(demand.loss_marks) == len(health.roster.storage())
    return replace(
        health,
        unrepaired=len(view.plan) - len(verdicts),
        unreadable=unreadable,
        lost={i: name for i, name in unreadable.items() if verdicts[i].is_vital and is_certain},
        demand=demand,
    )


def _list_shards(shards: Iterable[int]) -> str:
    return ", ".join(map(str, sorted(shards)))


def _describe_loss(lost: dict[int, str]) -> str:
    return (
        f"Shards {_list_shards(lost)} need blobs that the vault lacks, such as "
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

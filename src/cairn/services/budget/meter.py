"""Measuring the cluster's disk, and telling what lasts from what is passing.

The disks say how much is used, and that only slows writes, which can be undone. The shards say
what they own, and only that can cost history. It leaves out narrow stripes, dead nodes' engines,
swollen logs, scratch space and garbage. Only an outage that would otherwise stop sends for good
has its narrow stripes charged (`outage`).
"""

import asyncio
import copy
import dataclasses
from bisect import bisect_left
from collections import Counter
from contextlib import suppress

from msgspec.structs import replace

from cairn.accounts.media.files import MEDIA_CACHE
from cairn.accounts.pool import Holdings, Pool
from cairn.cluster import directory
from cairn.cluster.budget.agreed import agreed
from cairn.cluster.budget.terms import RECKONING, Entitlement, Terms, staying_nodes
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances, least_log_reserve, log_reserve
from cairn.cluster.deployment.home import Charter
from cairn.cluster.deployment.repair import own_disk
from cairn.cluster.deployment.reports import (
    DISKS_KEY,
    REPORT_TIMEOUT_S,
    SET_ASIDE,
    Absences,
    Disks,
    gather_reports,
    read_absences,
    recorded_disks,
)
from cairn.cluster.front import Front
from cairn.cluster.roster import NodeEntry
from cairn.cluster.sealed.policy import Limits
from cairn.cluster.settings import Settings
from cairn.cluster.shard.budget_classes import BRIDGES, CLASSES, ROW_COST, UPLOADS
from cairn.cluster.site import Site
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.surveying import Ages, Stored, message_ages, stored_layers
from cairn.rooms.gaps.compacted_ids import IDS_CLASS
from cairn.runtime.errors import Unavailable
from cairn.services.budget.declaring import own_shares, share_setting
from cairn.services.budget.holdings import read_holdings
from cairn.services.budget.owned import Rows, Survey, survey
from cairn.services.budget.policy import (
    OUTAGE_WRITES,
    Gauge,
    presumed_room,
    repriced_room,
    room_for_excused,
    room_to_keep,
)
from cairn.storage.log import Change
from cairn.storage.vault.placement import DISK_BLOCK_BYTES, spares

OVERHEAD_PARTS = ("log", "process-logs")
MIN_SETTLING_S, MAX_SETTLING_S = 3.0, 120.0
SETTLING_BYTES_PER_S = 2_000_000_000
"""A larger disk takes longer to give space back and to be measured."""


class Meter:
    def __init__(self, cluster: Cluster, access: Access, settings: Settings) -> None:
        self._cluster = cluster
        self._access = access
        self._settings = settings
        self._disks: Disks = {}
        """A node that is down still holds what it last reported."""
        self._up: set[str] = set()
        self._absences = Absences()
        self.surveys: list[Survey] = []
        self.holdings: list[Holdings] = []
        self._supposed: Charter | None = None
        self._supposed_shares: dict[str, float] | None = None

    @classmethod
    def of(cls, front: Front) -> "Meter":
        return cls(front.cluster, front.service(Site).access, front.settings)

    def supposing(self, charter: Charter) -> "Meter":
        """The last readings, as they would be at rest with that budget and those nodes."""
        other = copy.copy(self)
        other._supposed = charter
        return other

    def with_shares(self, shares: dict[str, float]) -> "Meter":
        """The last readings, as they would be with those shares in force."""
        other = copy.copy(self)
        other._supposed_shares = shares
        return other

    def configured_shares(self) -> dict[str, float]:
        """By class: the highest that any node asks for."""
        own = own_shares(self._settings)
        return {name: agreed(self._cluster, share_setting(name), own[name]) for name in own}

    def shares(self) -> dict[str, float]:
        """Those in force. A raise counts once the governor has granted it."""
        granted = self._cluster.view.granted_shares
        return self._supposed_shares or granted or self.fitting(self.configured_shares())

    def fitting(self, wanted: dict[str, float]) -> dict[str, float]:
        """As much of each share as fits beside history. With none on record, any may be a raise.

        None gets less than it holds, and a queue no less than its default.
        """
        held = self.reserved()
        gauge = self.with_shares(wanted).supposing(self.charter()).divided_gauge()
        if not (self._cluster.view.is_divided and gauge.excess() and gauge.space):
            return wanted
        usual = own_shares(Settings({})) | {UPLOADS.name: 0}
        spare = {n: max(0, wanted[n] - max(usual[n], held[n] / gauge.space)) for n in wanted}

        def lowered(percent: int) -> dict[str, float]:
            return {name: wanted[name] - spare[name] * percent / 100 for name in wanted}

        def fits(percent: int) -> bool:
            return self.with_shares(lowered(percent)).has_room_to_divide()

        return lowered(bisect_left(range(100), True, key=fits))

    def charter(self) -> Charter:
        """Without the nodes that are leaving, so that log and parity go by the same roster."""
        # The node's copy of the budget lags, and an old budget's overhead can dwarf a new one.
        budget_bytes = self._cluster.view.budget_bytes or self._access.charter.budget_bytes
        nodes = staying_nodes(self._access.charter.roster)
        return self._supposed or self._charter_with(budget_bytes, nodes)

    def _charter_with(self, budget_bytes: int, nodes: list[NodeEntry]) -> Charter:
        roster = replace(self._access.charter.roster, nodes=nodes)
        return replace(self._access.charter, budget_bytes=budget_bytes, roster=roster)

    def terms(self) -> Terms:
        """As this process has last heard them."""
        charter, view = self.charter(), self._cluster.view
        nodes = charter.roster.nodes
        return Terms(charter.budget_bytes, nodes, view.is_divided, view.granted_shares)

    def at_rest(self, terms: Terms) -> Gauge:
        """What those terms alone give, once all history is sealed."""
        charter = self._charter_with(terms.budget_bytes, terms.nodes)
        gauge = self.supposing(charter).with_shares(terms.shares).divided_gauge()
        return gauge if terms.is_divided else gauge.undivided()

    def record(self) -> bytes | None:
        return self._cluster.view.entitlement

    def recorded(self) -> Entitlement:
        """Release 0.6.0 kept no record. A log that is older gets one from the `Declarer`."""
        if stored := self.record():
            return directory.decode(stored, type=Entitlement)
        return Entitlement(replace(self.terms(), reckoning=1), is_guessed=True)

    def entitlement(self) -> Entitlement:
        """The one on record, carried over to the present terms."""
        recorded = self.recorded()
        carried = self._carried_over(replace(recorded, is_guessed=False, charged=0))
        if recorded.is_guessed:
            excused = room_for_excused(self._gauge_keeping(carried.kept_room))
            return replace(carried, kept_room=max(carried.kept_room, excused))
        is_same = recorded.terms == carried.terms
        return replace(carried, charged=recorded.charged) if is_same else carried

    def _carried_over(self, recorded: Entitlement) -> Entitlement:
        terms = self.terms()
        if recorded == Entitlement(terms):
            return recorded
        now = self.at_rest(terms)
        if recorded.terms and recorded.terms.reckoning == RECKONING:
            before = dataclasses.replace(self.at_rest(recorded.terms), kept_room=recorded.kept_room)
            earlier_room = repriced_room(before, now)
            # Room that was once kept is not given up because a cut by hand has left it empty.
            kept = min(earlier_room, recorded.kept_room)
            if kept > max(now.room(), room_to_keep(now, earlier_room)):
                return Entitlement(terms, kept)
        else:
            presumed = presumed_room(self.at_rest(replace(terms, is_divided=True)))
            earlier_room = max(presumed, recorded.kept_room)
        return Entitlement(terms, room_to_keep(now, earlier_room))

    async def read(self) -> Gauge:
        """Asks only the nodes. What the shards hold is as of the last `survey`."""
        reports = await gather_reports(self._access)
        if any(not report and name not in self._disks for name, report in reports.items()):
            self._disks = await recorded_disks(self._access.log) | self._disks
        await asyncio.gather(*[self._ask_worker(name) for name, r in reports.items() if not r])
        self._up = {name for name, report in reports.items() if report}
        is_whole = all(reports.values())
        self._absences = Absences() if is_whole else await read_absences(self._access.log)
        # An evicted node erases itself if it returns, and its room is needed for the rebuilding.
        self._disks |= {name: {} for name in self._access.charter.roster.being_evicted()}
        self._disks = {
            name: report.disk if report else self._disks.get(name, {})
            for name, report in reports.items()
        }
        return self.gauge()

    async def _ask_worker(self, node: str) -> None:
        """A node behind a cut link is silent only to us, and the others go on filling it."""
        cluster = self._cluster
        if worker := next((w for w in cluster.view.workers.values() if w.node == node), None):
            with suppress(Unavailable, MatrixError, TimeoutError):
                async with asyncio.timeout(REPORT_TIMEOUT_S):
                    address = cluster.address_of(worker.name)
                    self._disks[node] = await cluster.dialer.call(address, own_disk)

    async def survey(self) -> None:
        """Holdings come second, so that they include whatever the surveys have counted."""
        surveys = await self._cluster.call_all(survey)
        self.surveys, self.holdings = surveys, await read_holdings(self._cluster, 0)

    def pool(self) -> Pool:
        charter = self.charter()
        return Pool.of(max(0, charter.budget_bytes - least_log_reserve(charter)), self.holdings)

    async def save(self) -> None:
        await self._access.log.commit([Change(put=[(DISKS_KEY, directory.encode(self._disks))])])

    def forget_disks(self) -> None:
        """For a governor that has not been watching, or a dead node would count at an old size."""
        self._disks = {}

    def gauge(self) -> Gauge:
        gauge = self._gauge_keeping((entitled := self.entitlement()).kept_room)
        return dataclasses.replace(gauge, charged=min(entitled.charged, gauge.surplus))

    def _gauge_keeping(self, kept_room: int) -> Gauge:
        gauge = self.divided_gauge()
        gauge = gauge if self._cluster.view.is_divided else gauge.undivided()
        return dataclasses.replace(gauge, kept_room=kept_room)

    def divided_gauge(self) -> Gauge:
        (space, swelling), parity, nodes = self._space(), self.parity_cost(), self._nodes()
        reserved = self.reserved()
        cached = reserved[MEDIA_CACHE.name] + reserved[IDS_CLASS.name]
        # Lost engines are made again, and snapshots and segments are replaced by narrow stripes.
        lost, (engine, archive) = spares(nodes) / nodes, self._sizes_of(self._rows())
        remade = engine * self._engine_copies() * lost
        narrowing = archive * (self._narrow_cost() - parity * (1 - lost))
        shares = {name: int(share * space) for name, share in self.shares().items()}
        return Gauge(
            space=space,
            data=self.data() + swelling,
            normal=self._sealed_cost() + self.row_cost() + reserved.total(),
            reserved=reserved.total(),
            working=int(self._usual_hot_bytes() * self._hot_cost()),
            cached=cached,
            ids=reserved[IDS_CLASS.name],
            for_bridges=reserved[BRIDGES.name],
            shares=sum(shares.values()),
            overdraft=max(0, reserved[UPLOADS.name] - shares[UPLOADS.name]),
            # A standby has no surveys, and its copy simply waits if an outage fills its disks.
            outage=int(remade + narrowing + OUTAGE_WRITES * space) if lost and self.surveys else 0,
            stranded=int(cached * lost),
            largest_snapshot=int(max([0, *(s.rows.compressed for s in self.surveys)]) * parity),
            swollen_snapshot=int(max([0, *(s.snapshot_bytes for s in self.surveys)]) * parity),
            lent_to_members=self.pool().lent() * ROW_COST,
            set_aside=self.parts()[SET_ASIDE],
            foreign=self.parts()["other"],
            surplus=self._engines_surplus(engine) + self._leaving_logs(),
        )

    def has_room_to_divide(self) -> bool:
        """Whether history fits beside the shares, even once all of it is sealed."""
        return not self.supposing(self.charter()).divided_gauge().excess()

    def parts(self) -> Counter[str]:
        """Allocated bytes on all nodes, as of the last reading."""
        counted = self._disks.keys() - self._written_off()
        return sum((Counter(self._disks[name]) for name in counted), Counter[str]())

    def _written_off(self) -> set[str]:
        return set(self._absences.written_off) - self._up

    def data(self) -> int:
        return sum(size for part, size in self.parts().items() if part not in OVERHEAD_PARTS)

    def silent_nodes(self) -> list[str]:
        return sorted(self._disks.keys() - self._up)

    def settling_s(self) -> float:
        return min(max(self.data() / SETTLING_BYTES_PER_S, MIN_SETTLING_S), MAX_SETTLING_S)

    def lane_costs(self) -> tuple[float, float, float]:
        """A blob costs its stripe. A row is in the engines, and in a segment."""
        stripe = self._narrow_cost() if self.silent_nodes() else self.parity_cost()
        row = stripe + self._engine_copies()
        return stripe, row, row

    def reserved(self) -> Counter[str]:
        """Estimated bytes on disk, by class."""
        parity, sizes = self.parity_cost(), Counter[str]()
        for each in self.surveys:
            for name, size in each.reserved.items():
                sizes[name] += int(size * (parity if CLASSES[name].is_in_vault else ROW_COST))
        return sizes

    async def layers(self) -> dict[str, int]:
        """Estimated bytes on disk. They add up to the last reading."""
        layers: Counter[str] = Counter(
            {"messages": 0, "anchors": 0, "uploads": 0, "media cache": 0}
        )
        parity, hot_cost = self.parity_cost(), self._hot_cost()
        for name, stored in await self.stored():
            layers[name] += int(stored.sealed * parity + stored.hot * hot_cost)
        data = max(self.gauge().data, self.data())
        layers["accounts and current state"] = self.row_cost()
        layers.update(self.reserved())
        if size := self.parts()[SET_ASIDE]:
            layers[SET_ASIDE] = size
        layers["passing"] = max(0, data - layers.total())
        return {**layers, "logs": self.parts().total() - data}

    async def stored(self) -> list[tuple[str, Stored]]:
        """The layers of rooms, for each shard."""
        shares = await self._cluster.call_all(stored_layers)
        return [layer for share in shares for layer in share.items()]

    async def ages(self) -> list[Ages]:
        return [room for share in await self._cluster.call_all(message_ages) for room in share]

    def _space(self) -> tuple[int, int]:
        """The space for data, and how much of it swollen logs and leaving nodes' take for now.

        That is negative if a node is written off, as its log's part is then free.
        """
        charter, sizes = self.charter(), self._log_sizes()
        lasting = self._nodes() * log_reserve(charter, 0)
        present = sum(log_reserve(charter, size) for size in sizes)
        overhead = lasting + len(charter.roster.nodes) * allowances(charter).process_logs
        return max(0, charter.budget_bytes - overhead), present - lasting

    def _engines_surplus(self, lasting_rows: int) -> int:
        reserved = [size for name, size in self.reserved().items() if not CLASSES[name].is_in_vault]
        in_one = lasting_rows + self._usual_hot_bytes() + sum(reserved) // ROW_COST
        return max(0, self.parts()["engines"] - in_one * self._engine_copies())

    def _leaving_logs(self) -> int:
        """History's room is already that of the nodes that stay."""
        leaving = len(self._access.charter.roster.storage()) - self._nodes()
        return 0 if self._supposed else leaving * log_reserve(self.charter(), 0)

    def _log_sizes(self) -> list[int]:
        nodes = self._access.charter.roster.storage()
        return [
            self._disks.get(node.name, {}).get("log", 0)
            for node in nodes
            if node.name not in self._written_off()
        ]

    def _sealed_cost(self) -> int:
        """A part wastes about half a disk block on each node."""
        size = sum(each.sealed_bytes for each in self.surveys)
        if self._supposed:
            size += sum(each.hot_bytes for each in self.surveys)
        blocks = sum(each.parts for each in self.surveys) * self._nodes()
        return int(size * self.parity_cost()) + blocks * DISK_BLOCK_BYTES // 2

    def _rows(self) -> Rows:
        """Of the tables that are never sealed."""
        plain = sum(each.rows.plain for each in self.surveys)
        return Rows(plain, sum(each.rows.compressed for each in self.surveys))

    def _sizes_of(self, rows: Rows) -> tuple[int, int]:
        return rows.stored(self._access.charter.engine == "rocksdb")

    def row_cost(self) -> int:
        return self._cost_of(self._rows())

    def _cost_of(self, rows: Rows) -> int:
        engine, archive = self._sizes_of(rows)
        return int(engine * self._engine_copies() + archive * self.parity_cost())

    def _usual_hot_bytes(self) -> int:
        """Each shard's hot rows grow to their cap and are then sealed. The margin takes peaks."""
        charter = self.charter()
        shards, size = charter.shard_count, charter.budget_bytes - least_log_reserve(charter)
        return shards * Limits.of(size, shards).hot_bytes // 2

    def _hot_cost(self) -> float:
        return self._engine_copies() + self.parity_cost()

    def _engine_copies(self) -> int:
        return min(self._nodes(), 2)

    def _nodes(self) -> int:
        return len(self.charter().roster.storage())

    def parity_cost(self) -> float:
        nodes = self._nodes()
        cost = nodes / (nodes - spares(nodes))
        is_degraded = any(self.charter().roster.find(name) for name in self._written_off())
        return max(cost, self._absences.parity_cost) if is_degraded else cost

    def _narrow_cost(self) -> float:
        """Of a stripe that is written while the largest minority is down."""
        left = self._nodes() - spares(self._nodes())
        return left / (left - spares(self._nodes()))


def floor_of(layers: dict[str, int]) -> int:
    """What compaction cannot free, apart from the classes. Anchors are kept for months."""
    apart = {"messages", "passing", SET_ASIDE, *CLASSES}
    return sum(size for name, size in layers.items() if name not in apart)

"""Measuring the cluster's disk, and telling what lasts from what is passing.

The disks say how much is used. The shards say how much they would use at rest with every node
up, which leaves out narrow stripes, dead nodes' engines, scratch space and garbage.
"""

import asyncio
import copy
import math
from collections import Counter, deque
from contextlib import suppress

from msgspec.structs import replace

from cairn.accounts.media.files import MEDIA_CACHE
from cairn.cluster.budget.classes import CLASSES, ROW_COST, SCRATCH, UPLOADS, shared_classes
from cairn.cluster.client import Cluster
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances, log_reserve
from cairn.cluster.deployment.home import Charter
from cairn.cluster.deployment.repair import own_disk
from cairn.cluster.deployment.reports import (
    DISKS_KEY,
    REPORT_TIMEOUT_S,
    Disks,
    gather_reports,
    recorded_disks,
)
from cairn.cluster.front import Front
from cairn.cluster.ownership import directory
from cairn.cluster.settings import Settings
from cairn.cluster.site import Site
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.surveying import Ages, message_ages, stored_layers
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.services.budget.holdings import Survey, survey
from cairn.services.budget.policy import OUTAGE_WRITES, Gauge
from cairn.storage.log import Change
from cairn.storage.vault.placement import DISK_BLOCK_BYTES, spares

HOT_COST = 3
"""Bytes on disk for one in the engine: the owner's, the standby's, and compressed snapshots."""
OVERHEAD_PARTS = ("log", "process-logs")
MIN_SETTLING_S, MAX_SETTLING_S = 3.0, 120.0
SETTLING_BYTES_PER_S = 2_000_000_000
"""A larger disk takes longer to give space back and to be measured."""
WINDOW = 10
"""Engines and logs count as lasting at their smallest within this many settling times. They swell
for a while in a burst, when shards move, and before they drop deleted rows."""


class SlidingMinimum:
    def __init__(self) -> None:
        self._readings: deque[tuple[float, int]] = deque()
        """Those that may yet be the smallest. The first one is."""

    def add(self, size: int) -> None:
        while self._readings and self._readings[-1][1] >= size:
            self._readings.pop()
        self._readings.append((clock.monotonic_s(), size))

    def forget(self, age_s: float) -> None:
        while len(self._readings) > 1 and self._readings[0][0] < clock.monotonic_s() - age_s:
            self._readings.popleft()

    def least(self) -> int:
        return self._readings[0][1] if self._readings else 0

    def latest(self) -> int:
        return self._readings[-1][1] if self._readings else 0


class Meter:
    def __init__(self, cluster: Cluster, access: Access, settings: Settings) -> None:
        self._cluster = cluster
        self._access = access
        self._settings = settings
        self._disks: Disks = {}
        """A node that is down still holds what it last reported."""
        self._up: set[str] = set()
        self.surveys: list[Survey] = []
        self._engines, self._logs = SlidingMinimum(), SlidingMinimum()
        self._disturbed_at = -math.inf
        """When a node, or one of its workers, was last silent."""
        self._supposed: Charter | None = None
        self._supposed_shares: dict[str, float] | None = None

    @classmethod
    def of(cls, front: Front) -> "Meter":
        return cls(front.cluster, front.service(Site).access, front.settings)

    def supposing(self, charter: Charter) -> "Meter":
        """The last readings, as they would be with that budget and those nodes."""
        other = copy.copy(self)
        other._supposed = charter
        return other

    def with_shares(self, shares: dict[str, float]) -> "Meter":
        """The last readings, as they would be with those shares in force."""
        other = copy.copy(self)
        other._supposed_shares = shares
        return other

    def configured_shares(self) -> dict[str, float]:
        """By class. Scratch space is in the margin, and the cache gives way."""
        return {
            each.name: each.share(self._settings)
            for each in shared_classes()
            if each.share and each not in (SCRATCH, MEDIA_CACHE)
        }

    def accepted_shares(self) -> dict[str, float]:
        """With every raise granted. None is lowered, as other machines' settings may differ."""
        granted = self._cluster.view.granted_shares
        return {
            name: max(share, granted.get(name, 0))
            for name, share in self.configured_shares().items()
        }

    def shares(self) -> dict[str, float]:
        """Those in force. A raise counts once the governor has granted it."""
        granted = self._cluster.view.granted_shares
        return self._supposed_shares or {
            name: min(share, granted.get(name, 1))
            for name, share in self.configured_shares().items()
        }

    def charter(self) -> Charter:
        # The node's copy of the budget lags, and an old budget's overhead can dwarf a new one.
        budget_bytes = self._cluster.view.budget_bytes or self._access.charter.budget_bytes
        return self._supposed or replace(self._access.charter, budget_bytes=budget_bytes)

    async def read(self) -> Gauge:
        """Asks only the nodes. What the shards hold is as of the last `survey`."""
        reports = await gather_reports(self._access)
        if any(not report and name not in self._disks for name, report in reports.items()):
            self._disks = await recorded_disks(self._access.log) | self._disks
        await asyncio.gather(*[self._ask_worker(name) for name, r in reports.items() if not r])
        self._up = {name for name, report in reports.items() if report}
        self._disks = {
            name: report.disk if report else self._disks.get(name, {})
            for name, report in reports.items()
        }
        serving = self._cluster.view.workers.keys()
        self._note_sizes([n for n, r in reports.items() if r and serving >= set(r.shard_workers)])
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
        self.surveys = await self._cluster.call_all(survey)

    async def save(self) -> None:
        await self._access.log.commit([Change(put=[(DISKS_KEY, directory.encode(self._disks))])])

    def distrust_sizes(self) -> None:
        """For a governor that has not been watching: shards may just have moved.

        What it saw in an earlier term is forgotten, or a dead node would count at that old size.
        """
        self._disks = {}
        self._disturbed_at = clock.monotonic_s()
        self._engines.add(0)
        self._logs.add(0)

    def gauge(self) -> Gauge:
        gauge = self.divided_gauge()
        return gauge if self._cluster.view.is_divided else gauge.undivided()

    def divided_gauge(self) -> Gauge:
        parts, (space, swelling), parity = self.parts(), self._space(), self._parity_cost()
        nodes, reserved, listed = self._nodes(), self.reserved(), self._listed()
        snapshots = [each.snapshot_bytes for each in self.surveys]
        # Segments grow to about their snapshot's size, and further only during a burst or a move.
        archived, segments = 2 * sum(snapshots), sum(each.segment_bytes for each in self.surveys)
        burst = int(max(0, segments - sum(snapshots)) * parity)
        # Lost engines are made again, and snapshots and segments are replaced by narrow stripes.
        lost, (least, engines) = spares(nodes) / nodes, self._engine_sizes()
        narrowing = self._narrow_cost() - parity * (1 - lost)
        outage = engines * lost + archived * narrowing + bool(lost) * OUTAGE_WRITES * space
        shares = {name: int(share * space) for name, share in self.shares().items()}
        return Gauge(
            space=space,
            data=self.data() + swelling,
            normal=min(parts["vault"] if self._supposed is None else listed, listed) + engines,
            reserved=reserved.total(),
            unproven=engines - least + burst,
            cached=reserved[MEDIA_CACHE.name],
            shares=sum(shares.values()),
            overdraft=max(0, reserved[UPLOADS.name] - shares[UPLOADS.name]),
            # A standby has no surveys, and its copy simply waits if an outage fills its disks.
            outage=int(outage) if self.surveys else 0,
            stranded=int(reserved[MEDIA_CACHE.name] * lost),
            largest_snapshot=int(max(snapshots, default=0) * parity),
        )

    def has_room_to_divide(self) -> bool:
        """Whether history fits beside the shares, even once missing fragments are rebuilt."""
        gauge = self.divided_gauge()
        return self._listed() + self._engines.latest() - gauge.reserved <= gauge.room()

    def is_calm(self) -> bool:
        """Every node has answered for so long that the engines count at their present size."""
        return clock.monotonic_s() - self._disturbed_at > WINDOW * self.settling_s()

    def parts(self) -> Counter[str]:
        """Allocated bytes on all nodes, as of the last reading."""
        return sum(map(Counter, self._disks.values()), Counter[str]())

    def data(self) -> int:
        return sum(size for part, size in self.parts().items() if part not in OVERHEAD_PARTS)

    def silent_nodes(self) -> list[str]:
        return sorted(self._disks.keys() - self._up)

    def settling_s(self) -> float:
        return min(max(self.data() / SETTLING_BYTES_PER_S, MIN_SETTLING_S), MAX_SETTLING_S)

    def lane_costs(self) -> tuple[float, float, float]:
        """A blob costs its stripe. A row is in the engines, and in a segment."""
        stripe = self._narrow_cost() if self.silent_nodes() else self._parity_cost()
        row = stripe + min(self._nodes(), 2)
        return stripe, row, row

    def reserved(self) -> Counter[str]:
        """Estimated bytes on disk, by class."""
        parity, sizes = self._parity_cost(), Counter[str]()
        for each in self.surveys:
            for name, size in each.reserved.items():
                sizes[name] += int(size * (parity if CLASSES[name].is_in_vault else ROW_COST))
        return sizes

    async def layers(self) -> dict[str, int]:
        """Estimated bytes on disk. They add up to the last reading."""
        layers: Counter[str] = Counter(
            {"messages": 0, "anchors": 0, "uploads": 0, "media cache": 0}
        )
        for share in await self._cluster.call_all(stored_layers):
            for name, stored in share.items():
                layers[name] += int(stored.sealed * self._parity_cost()) + stored.hot * HOT_COST
        gauge = self.gauge()
        layers["accounts and current state"] = max(0, gauge.lasting() - layers.total())
        layers.update(self.reserved())
        layers["passing"] = max(0, gauge.data - layers.total())
        return {**layers, "logs": self.parts().total() - gauge.data}

    async def ages(self) -> list[Ages]:
        return [room for share in await self._cluster.call_all(message_ages) for room in share]

    def _space(self) -> tuple[int, int]:
        """The space for data, and how much of it swollen logs have taken for now."""
        charter, sizes = self.charter(), self._log_sizes()
        lasting = self._nodes() * log_reserve(charter, self._logs.least() // len(sizes))
        present = sum(log_reserve(charter, size) for size in sizes)
        machines = len(self._disks) + self._nodes() - len(sizes)
        overhead = lasting + machines * allowances(charter).process_logs
        return max(0, charter.budget_bytes - overhead), max(0, present - lasting)

    def _log_sizes(self) -> list[int]:
        nodes = self._access.charter.roster.storage()
        return [self._disks.get(node.name, {}).get("log", 0) for node in nodes]

    def _listed(self) -> int:
        """A blob wastes about half a disk block on each node."""
        if not self.surveys:
            return self.parts()["vault"]
        size = sum(each.blob_bytes for each in self.surveys) * self._parity_cost()
        blocks = sum(each.blobs for each in self.surveys) * self._nodes()
        return int(size) + blocks * DISK_BLOCK_BYTES // 2

    def _note_sizes(self, sound_nodes: list[str]) -> None:
        """The engines of a worker that is out of the cluster have been made again elsewhere."""
        self._engines.add(sum(self._disks[name].get("engines", 0) for name in sound_nodes))
        self._logs.add(sum(self._log_sizes()))
        if len(sound_nodes) < len(self._disks):
            self._disturbed_at = clock.monotonic_s()
        if self._cluster.view.is_settled():
            self._engines.forget(WINDOW * self.settling_s())
            if self.is_calm():  # What an outage adds to the logs is passing, however long it is.
                self._logs.forget(WINDOW * self.settling_s())

    def _engine_sizes(self) -> tuple[int, int]:
        """Their least in the window, and their normal size: the present one, unless disturbed."""
        least = self._engines.least()
        normal = self._engines.latest() if self.is_calm() else least
        copies = min(self._nodes(), 2) / min(len(self._log_sizes()), 2)
        return int(least * copies), int(normal * copies)

    def _nodes(self) -> int:
        return len((self._supposed or self._access.charter).roster.storage())

    def _parity_cost(self) -> float:
        if self._supposed is None:
            return self._access.vault.parity_cost()
        return self._nodes() / (self._nodes() - spares(self._nodes()))

    def _narrow_cost(self) -> float:
        """Of a stripe that is written while the largest minority is down."""
        left = self._nodes() - spares(self._nodes())
        return left / (left - spares(self._nodes()))


def floor_of(layers: dict[str, int]) -> int:
    """What compaction cannot free, apart from the classes. Anchors are kept for months."""
    apart = {"messages", "passing", *CLASSES}
    return sum(size for name, size in layers.items() if name not in apart)

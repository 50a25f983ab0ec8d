"""Measuring the cluster's disk, and working out what it is spent on."""

import time
from collections import Counter, deque

from cairn.cluster.deployment.allowances import allowances, log_reserve
from cairn.cluster.deployment.reports import gather_reports
from cairn.cluster.front import Front
from cairn.cluster.site import Site
from cairn.rooms.compaction.surveying import Ages, message_ages, stored_layers
from cairn.services.budget.policy import Gauge
from cairn.storage.vault.placement import spares

GROWTH_WINDOW_S = 5.0
PEAK_HALF_LIFE_S = 20.0
HOT_COST = 3
"""Bytes on disk for one in the engine: the owner's, the standby's, and compressed snapshots."""
OVERHEAD_PARTS = ("log", "process-logs")
FREEABLE = ("messages", "media cache")


class Meter:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._access = front.service(Site).access
        self._disks: dict[str, dict[str, int]] = {}
        """A node that is down still holds what it last reported."""
        self._readings: deque[tuple[float, int]] = deque()
        self._peak_growth = 0.0

    async def read(self) -> Gauge:
        reports = await gather_reports(self._access)
        if any(report and not self._disks.get(name) for name, report in reports.items()):
            self._readings.clear()  # What a node held before it first answered is not growth.
        self._disks = {
            name: report.disk if report else self._disks.get(name, {})
            for name, report in reports.items()
        }
        charter = self._access.charter
        logs = [self._disks.get(node.name, {}).get("log", 0) for node in charter.roster.storage()]
        reserved = sum(log_reserve(charter, size) for size in logs)
        reserved += len(reports) * allowances(charter).process_logs
        data = sum(size for part, size in self.parts().items() if part not in OVERHEAD_PARTS)
        budget = self._front.cluster.view.budget_bytes or charter.budget_bytes
        return Gauge(max(0, budget - reserved), data, self._growth_per_s(data))

    def forget_growth(self) -> None:
        self._readings.clear()
        self._peak_growth = 0.0

    def parts(self) -> Counter[str]:
        """Allocated bytes on all nodes, as of the last reading."""
        return sum(map(Counter, self._disks.values()), Counter[str]())

    def parity_cost(self) -> float:
        nodes = len(self._access.charter.roster.storage())
        return nodes / (nodes - spares(nodes))

    async def layers(self) -> dict[str, int]:
        """Estimated bytes on disk. They add up to the last reading."""
        layers: Counter[str] = Counter()
        for share in await self._front.cluster.call_all(stored_layers):
            for name, stored in share.items():
                layers[name] += int(stored.sealed * self.parity_cost()) + stored.hot * HOT_COST
        parts = self.parts()
        overhead = sum(parts[part] for part in OVERHEAD_PARTS)
        rest = max(0, parts.total() - overhead - layers.total())
        return {**layers, "accounts and current state": rest, "logs": overhead}

    async def ages(self) -> list[Ages]:
        return [
            room for share in await self._front.cluster.call_all(message_ages) for room in share
        ]

    def _growth_per_s(self, data: int) -> float:
        """The recent peak of net growth. Writers that are held back resume at their old rate."""
        now, readings = time.monotonic(), self._readings
        if readings:
            self._peak_growth *= 0.5 ** ((now - readings[-1][0]) / PEAK_HALF_LIFE_S)
        readings.append((now, data))
        while len(readings) > 2 and readings[1][0] < now - GROWTH_WINDOW_S:
            readings.popleft()
        then, earlier = readings[0]
        self._peak_growth = max(self._peak_growth, (data - earlier) / max(now - then, 1.0))
        return self._peak_growth


def floor_of(layers: dict[str, int]) -> int:
    """What compaction cannot free. Anchors count, as they are kept for months."""
    return sum(size for name, size in layers.items() if name not in FREEABLE)

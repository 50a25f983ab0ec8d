"""What each of a worker's shards costs, and how fast its machine is. `placement` acts on both.

Work is counted in a unit that does not depend on the machine: a share of a core, divided by the
time that the machine takes over a fixed sum. So a shard's figure goes with it when it moves.
"""

from collections.abc import Collection, Mapping
from math import exp

import psutil

from cairn.cluster.directory import LoadReport
from cairn.cluster.shard.shard import Shard
from cairn.runtime.clock import cpu_s, monotonic_s

WINDOW_S = 1.0
WORK_MEMORY_S, PACE_MEMORY_S = 15.0, 45.0
"""Long enough that a burst, or a neighbour on the machine's host, moves no shard."""
MOST_OVERHEAD = 4.0
"""Times the operations' own cost. What is beyond this would be spent with no shard at all."""
_YARDSTICK = range(1000)


class LoadMeter:
    def __init__(self) -> None:
        self.report = LoadReport()
        self._began, self._cpu_s = monotonic_s(), cpu_s()
        self._busy_s: dict[Shard, float] = {}
        self._pace_samples = 0
        self._machine = _machine_times()

    def review(self, shards: Collection[Shard], known_work: Mapping[int, float]) -> None:
        """Call often. `known_work` has the last figure that any owner gave for each shard."""
        now = monotonic_s()
        if (span_s := now - self._began) < WINDOW_S:
            return
        used_s = cpu_s()
        self._pace_samples += 1
        newness = max(1 / self._pace_samples, 1 - exp(-span_s / PACE_MEMORY_S))
        stretch = self._stretch()
        pace_s = self.report.pace_s + newness * (stretch * _measure_pace_s() - self.report.pace_s)
        # Calls, commits and pushes are not timed for each shard, but follow its operations.
        spent = {shard: shard.busy_s - self._busy_s.get(shard, 0.0) for shard in shards}
        overhead = min((used_s - self._cpu_s) / (sum(spent.values()) or 1.0), MOST_OVERHEAD)
        scale = stretch * overhead / span_s / pace_s
        kept = exp(-span_s / WORK_MEMORY_S)
        work = {
            shard.index: kept * known_work.get(shard.index, 0.0) + (1 - kept) * scale * seconds
            for shard, seconds in spent.items()
        }
        self.report = LoadReport(pace_s, work)
        self._began, self._cpu_s = now, used_s
        self._busy_s = {shard: shard.busy_s for shard in shards}

    def _stretch(self) -> float:
        """How much longer work takes because a virtual machine's host runs others meanwhile."""
        before, self._machine = self._machine, _machine_times()
        ran_s, stolen_s = (now - then for now, then in zip(self._machine, before, strict=True))
        return 1 + stolen_s / max(ran_s, WINDOW_S)


def _machine_times() -> tuple[float, float]:
    times = psutil.cpu_times()
    return times.user + times.nice + times.system + times.softirq, times.steal


def _measure_pace_s() -> float:
    """The better of two tries, as the first finds the caches cold."""
    tries = []
    for _ in range(2):
        began = cpu_s()
        sum(number * number for number in _YARDSTICK)
        tries.append(cpu_s() - began)
    return max(min(tries), 1e-6)

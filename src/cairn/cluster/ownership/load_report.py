"""What each of a worker's shards costs, and how fast its machine is. `placement` acts on both.

Work is counted in a unit that does not depend on the machine: a share of a core, divided by the
time that the machine takes over a fixed sum. So a shard's figure goes with it when it moves.
Background work is left out: it gives way to requests, and would end soon after a move anyway.
"""

import asyncio
import os
from collections.abc import Collection, Mapping
from math import exp
from operator import sub

import psutil
from msgspec.structs import replace

from cairn.cluster.directory import LoadReport, View
from cairn.cluster.ownership.machines import Crowding
from cairn.cluster.ownership.starvation import Starvation, usual_slowness
from cairn.cluster.shard.shard import Shard
from cairn.runtime.background import background_queue
from cairn.runtime.clock import cpu_s, monotonic_s, wanted_cpu_s
from cairn.runtime.cores import cores_mark, machine_idle_s

WINDOW_S = 1.0
WORK_MEMORY_S, PACE_MEMORY_S = 15.0, 45.0
"""Long enough that a burst, or a neighbour on the machine's host, moves no shard."""
IDLE_MEMORY_S = 3.0
FULL_SHARE, FULL_MEMORY_S = 0.8, 2.0
"""Calls queue at a worker whose live work takes more of its time than this, counting stolen time
and waits for a core."""
SLOWED_FACTOR = 1.2
"""A full worker that is this much slower than usual reports its last seconds, with those waits.
If every full worker did, a busy cluster would keep moving shards."""
MOST_OVERHEAD = 4.0
"""Times the operations' own cost. What is beyond this would be spent with no shard at all."""
_YARDSTICK = range(1000)


class LoadMeter:
    def __init__(self) -> None:
        self.report = LoadReport()
        self._began, self._clocks = monotonic_s(), _loop_clocks()
        self._live_s: dict[Shard, float] = {}
        self._fullness, self._host_slowness = 0.0, 1.0
        self._starvation, self._crowding = Starvation(), Crowding()
        self._cores = cores_mark()
        self._pace_samples = 0
        self._machine = _machine_times()
        self._idle_s, self._core_count = machine_idle_s(), len(os.sched_getaffinity(0))

    def review(
        self, shards: Collection[Shard], known_work: Mapping[int, float], view: View
    ) -> None:
        """Call often. `known_work` has the last figure that any owner gave for each shard."""
        now = monotonic_s()
        if (span_s := now - self._began) < WINDOW_S:
            return
        before, self._clocks = self._clocks, _loop_clocks()
        used_s, wanted_s, background_s = map(sub, self._clocks, before)
        live_s = {shard: shard.busy_s - shard.background_s for shard in shards}
        spent = {shard: live_s[shard] - self._live_s.get(shard, 0.0) for shard in shards}
        self._began, self._live_s, total_s = now, live_s, sum(spent.values())
        # Calls, commits and pushes are not timed for each shard, but follow its operations.
        overhead = min((used_s - background_s) / (total_s or 1.0), MOST_OVERHEAD)
        stretch, queueing = self._stretch(), wanted_s / used_s if used_s else 1.0
        fullness = stretch * queueing * overhead * total_s / span_s
        weight = 1 - exp(-span_s / FULL_MEMORY_S)
        self._fullness += weight * (fullness - self._fullness)
        self._host_slowness += weight * (stretch - self._host_slowness)
        slowness = self.report.slowness + weight * (stretch * queueing - self.report.slowness)
        work_memory_s, pace_memory_s = WORK_MEMORY_S, PACE_MEMORY_S
        is_full = min(fullness, self._fullness) > FULL_SHARE
        if is_full and slowness > SLOWED_FACTOR * usual_slowness(view, self._cores):
            stretch *= queueing
            work_memory_s = pace_memory_s = FULL_MEMORY_S
        self._pace_samples += 1
        newness = max(1 / self._pace_samples, 1 - exp(-span_s / pace_memory_s))
        pace_s = self.report.pace_s + newness * (stretch * _measure_pace_s() - self.report.pace_s)
        scale = stretch * overhead / span_s / pace_s
        kept = exp(-span_s / work_memory_s)
        work = {
            shard.index: kept * known_work.get(shard.index, 0.0) + (1 - kept) * scale * seconds
            for shard, seconds in spent.items()
        }
        report = replace(
            self.report, pace_s=pace_s, work=work, slowness=slowness, cores=self._cores
        )
        is_starved = self._starvation.judge(view, report, is_full, self._host_slowness)
        self.report = replace(report, is_starved=is_starved)
        self._review_machine(span_s, used_s, queued_s=wanted_s - used_s)
        self.report = replace(self.report, is_crowded=self._crowding.judge(view, self.report, now))

    def _review_machine(self, span_s: float, used_s: float, queued_s: float) -> None:
        def follow(last: float, seconds: float, memory_s: float) -> float:
            newness = max(1 / self._pace_samples, 1 - exp(-span_s / memory_s))
            return last + newness * (seconds / span_s - last)

        before_s, self._idle_s = self._idle_s, machine_idle_s()
        idle_s, last = self._idle_s - before_s, self.report
        self.report = replace(
            last,
            core_count=self._core_count if self._idle_s else 0,
            idle_cores=follow(last.idle_cores, idle_s, IDLE_MEMORY_S),
            room_cores=follow(last.room_cores, idle_s + used_s - queued_s, WORK_MEMORY_S),
        )

    def _stretch(self) -> float:
        """How much longer work takes because a virtual machine's host runs others meanwhile."""
        before, self._machine = self._machine, _machine_times()
        ran_s, stolen_s = (now - then for now, then in zip(self._machine, before, strict=True))
        return 1 + stolen_s / max(ran_s, WINDOW_S)


def _loop_clocks() -> tuple[float, float, float]:
    return cpu_s(), wanted_cpu_s(), background_queue(asyncio.get_running_loop()).cpu_s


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

"""Runs stages from one machine, and searches for the highest rate that holds the limits."""

import contextlib
import itertools
import math
import time
from collections.abc import Callable

from sim.matrix.signing import Json
from sim.servers.homeserver import Homeserver
from sim.workloads.fleet import Fleet
from sim.workloads.meddling import Meddling
from sim.workloads.report import ServerCost, is_complete, report
from sim.workloads.spec import Stage
from sim.workloads.tally import P99_LIMITS_SECONDS

_NOTICE_SECONDS = 1.0
_MAX_SEARCH_STAGES = 16


class Bench:
    """`server` is the target, if it runs on this machine and can be measured."""

    def __init__(
        self,
        fleet: Fleet,
        server: Homeserver | None,
        drain_seconds: float,
        meddling: Meddling | None = None,
    ) -> None:
        self._meddling = meddling
        self._fleet = fleet
        self._server = server
        self._drain_seconds = drain_seconds
        self._numbers = itertools.count(1)

    def run(self, rate: float, seconds: float) -> Json:
        server = self._server
        disk_before, cpu_before = (server.disk_bytes(), server.cpu_seconds()) if server else (0, 0)
        processes_before = self._cpu_by_process()
        stage = Stage(next(self._numbers), rate, seconds, time.time() + _NOTICE_SECONDS)
        with self._meddling.during(stage) if self._meddling else contextlib.nullcontext():
            self._fleet.offer(stage)
            processes_after = self._cpu_by_process()
        cores: dict[str, list[float]] = {}
        for process, used in processes_after.items():
            if process in processes_before:
                share = (used - processes_before[process]) / seconds
                cores.setdefault(process[0], []).append(share)
        self._drain()
        cost = None
        if server is not None:
            cpu, disk = server.cpu_seconds() - cpu_before, server.disk_bytes()
            cost = ServerCost(cpu, disk, disk - disk_before, server.programs.memory_bytes(), cores)
        return report(stage, self._fleet.finish(), cost)

    def _cpu_by_process(self) -> dict[tuple[str, int], float]:
        return self._server.programs.cpu_by_process() if self._server else {}

    def _drain(self) -> None:
        """Taking a tally stalls the load processes, so the last replies get their time first."""
        deadline = time.monotonic() + self._drain_seconds
        time.sleep(P99_LIMITS_SECONDS["sync"])
        while not is_complete(self._fleet.tally()) and time.monotonic() < deadline:
            time.sleep(1.0)


def search(holds: Callable[[float], bool], first: float, precision: float) -> float | None:
    """The highest rate seen to hold, within `precision` of the lowest seen to fail.

    It doubles or halves until it has one of each, then bisects. It gives up at `first` / 8.
    """
    good, bad, rate = 0.0, math.inf, first
    for _ in range(_MAX_SEARCH_STAGES):
        good, bad = (rate, bad) if holds(rate) else (good, rate)
        if bad <= max(good * (1 + precision), first / 8):
            break
        rate = 2 * good if bad == math.inf else math.sqrt(good * bad) if good else bad / 2
        rate = float(f"{rate:.3g}")
    return good or None

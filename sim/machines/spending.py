"""Where one machine's time goes: that of its cores, of its disks, and of each program's loop."""

import contextlib
import threading
from collections import Counter, defaultdict
from pathlib import Path

import msgspec
import psutil

from sim.servers.processes import Programs

_LOOK_SECONDS = 0.1
_WAITS = {"poll": "messages", "futex": "locks", "pipe": "messages"}
"""By part of the name of the kernel's function in which a thread sleeps."""


class Spending(msgspec.Struct):
    """Seconds, which add up over samples."""

    cores: dict[str, float]
    """Of all cores, by the kernel's account: `user`, `system`, `softirq`, `idle` and so on."""
    disk: float
    """For which the busiest disk had work."""
    loops: dict[str, dict[str, float]]
    """Of each program's main threads: `running`, `queued` for a core, or what they slept for."""


class Watcher:
    """The kernel counts running and queueing exactly. What a loop sleeps for is sampled."""

    def __init__(self, programs: Programs) -> None:
        self._programs = programs
        self._sleeps: defaultdict[str, Counter[str]] = defaultdict(Counter)
        self._began = self._read()
        self._ended = threading.Event()
        self._thread = threading.Thread(target=self._look, args=[list(self._began[2])], daemon=True)
        self._thread.start()

    def finish(self, seconds: float) -> Spending:
        """Counts the processes that ran throughout those seconds."""
        self._ended.set()
        self._thread.join()
        (cores, disks, loops), (old_cores, old_disks, old_loops) = self._read(), self._began
        spent: defaultdict[str, defaultdict[str, float]] = defaultdict(lambda: defaultdict(float))
        for process in loops.keys() & old_loops.keys():
            running, queued = (
                new - old for new, old in zip(loops[process], old_loops[process], strict=True)
            )
            times = spent[process[0]]
            times["running"] += running
            times["queued"] += queued
            times["asleep"] += max(0.0, seconds - running - queued)
        return Spending(
            {name: used - old_cores[name] for name, used in cores.items()},
            max((busy - old_disks.get(name, busy) for name, busy in disks.items()), default=0.0),
            {
                program: _by_cause(dict(times), self._sleeps[program])
                for program, times in spent.items()
            },
        )

    def _read(
        self,
    ) -> tuple[dict[str, float], dict[str, float], dict[tuple[str, int], list[float]]]:
        disks = psutil.disk_io_counters(perdisk=True)
        loops = {}
        for process in self._programs.cpu_by_process():
            with contextlib.suppress(OSError):
                words = Path(f"/proc/{process[1]}/schedstat").read_text().split()
                loops[process] = [int(nanoseconds) / 1e9 for nanoseconds in words[:2]]
        busy = {name: disk.busy_time / 1000 for name, disk in disks.items()}
        return psutil.cpu_times()._asdict(), busy, loops

    def _look(self, processes: list[tuple[str, int]]) -> None:
        while not self._ended.wait(_LOOK_SECONDS):
            for program, pid in processes:
                with contextlib.suppress(OSError):
                    if cause := _sleeps_for(pid):
                        self._sleeps[program][cause] += 1


def _sleeps_for(pid: int) -> str | None:
    state = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
    if state == "D":
        return "disk"
    function = Path(f"/proc/{pid}/wchan").read_text()
    if state != "S" or function == "0":
        return None
    return next((cause for part, cause in _WAITS.items() if part in function), "other")


def _by_cause(times: dict[str, float], sleeps: Counter[str]) -> dict[str, float]:
    if not sleeps:
        return times
    asleep = times.pop("asleep")
    return times | {cause: asleep * count / sleeps.total() for cause, count in sleeps.items()}

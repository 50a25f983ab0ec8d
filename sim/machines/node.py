"""One machine's node: running it, failing it on time, and measuring it from outside."""

import os
import re
import signal
import time
from contextlib import suppress
from datetime import datetime
from pathlib import Path

import msgspec
import psutil

from sim.machines.plan import Action, Plan
from sim.machines.spending import Spending, Watcher
from sim.machines.thief import steal_cpu
from sim.servers.processes import Programs, allocated_bytes, send_signal

SAMPLE_SECONDS = 60.0
_STOP_SECONDS = 60.0
"""As in the systemd unit."""
_CHANGE = re.compile(rb"Shard \d+ is (moving|open at|taken)|(Start|Stopp)ing shard|This machine ")
_PRELOAD_HOOK = Path(__file__).parents[2] / "tests" / "full_size" / "hook"


class Usage(msgspec.Struct):
    """Of one machine, between two samples."""

    seconds: float
    cores: dict[str, list[float]]
    """For each process of each program."""
    busy_cores: float
    """Of the whole machine, with its kernel and whatever else runs there."""
    stolen_cores: float
    packets: float
    """Sent in a second."""
    memory: dict[str, int]
    """Resident bytes, by program."""
    disk_bytes: int
    spending: Spending
    changes: list[tuple[float, str]]
    """What the node logged about moves, spare workers and its machine, by the wall clock."""


class Node:
    def __init__(self, plan: Plan, host: str) -> None:
        self._plan = plan
        self._host = host
        self._programs, self._thieves = Programs(), Programs()

    def act(self, action: Action) -> None:
        if action == "start":
            command = self._plan.cairn("node", "run", "--name", self._plan.node_name(self._host))
            if self._plan.preload:
                path = [str(_PRELOAD_HOOK), *filter(None, [os.getenv("PYTHONPATH")])]
                command = ["env", f"PYTHONPATH={os.pathsep.join(path)}", *command]
            self._programs.start(command, self._plan.directory / "node.log")
        elif action == "slow":
            steal_cpu(self._thieves, self._plan.directory / "node.log")
        elif action == "stop":
            self._programs.stop(grace_seconds=_STOP_SECONDS)
        else:
            numbers = {"kill": signal.SIGKILL, "freeze": signal.SIGSTOP, "thaw": signal.SIGCONT}
            send_signal(self._programs.living(), numbers[action])

    def stop(self) -> None:
        self._programs.stop(grace_seconds=0)
        self._thieves.stop(grace_seconds=0)

    def watch(self, stage: int, start: float, seconds: float) -> list[Usage]:
        """Go through a stage's faults, and return the usage in each of its minutes."""
        faults = [f for f in self._plan.faults if f.stage == stage and self._host in f.hosts]
        steps: list[tuple[float, Action | None]] = [(f.second, f.action) for f in faults]
        count = max(1, round(seconds / SAMPLE_SECONDS))
        steps += [(seconds * number / count, None) for number in range(count + 1)]
        usages, last = [], None
        for second, action in sorted(steps, key=lambda step: step[0]):
            time.sleep(max(0.0, start + second - time.time()))
            if action:
                self.act(action)
                continue
            sample = _Sample(self._programs)
            if last:
                usages.append(sample.since(last, self._plan.kit / "data" / "nodes"))
            last = sample
        if last:
            last.watcher.finish(0.0)
        return usages


class _Sample:
    def __init__(self, programs: Programs) -> None:
        self._programs, self._wall = programs, time.time()
        self._cpu = programs.cpu_by_process()
        self._at, times = time.monotonic(), psutil.cpu_times()
        self._busy = times.user + times.nice + times.system + times.irq + times.softirq
        self._stolen = times.steal
        cards = psutil.net_io_counters(pernic=True)
        self._packets = sum(card.packets_sent for name, card in cards.items() if name != "lo")
        self.watcher = Watcher(programs)

    def since(self, earlier: "_Sample", directory: Path) -> Usage:
        seconds = self._at - earlier._at
        spending = earlier.watcher.finish(seconds)
        cores: dict[str, list[float]] = {}
        for process, used in self._cpu.items():
            share = (used - earlier._cpu.get(process, 0.0)) / seconds
            cores.setdefault(process[0], []).append(share)
        return Usage(
            seconds,
            cores,
            (self._busy - earlier._busy) / seconds,
            (self._stolen - earlier._stolen) / seconds,
            (self._packets - earlier._packets) / seconds,
            self._programs.memory_by_program(),
            allocated_bytes(directory),
            spending,
            _changes(directory, earlier._wall, self._wall),
        )


def _changes(nodes: Path, since: float, until: float) -> list[tuple[float, str]]:
    found = []
    for file in nodes.glob("*/process-logs/*"):
        with suppress(OSError, ValueError):  # It has just been rotated, or its end is unfinished.
            for entry in map(
                msgspec.json.decode, filter(_CHANGE.search, file.read_bytes().splitlines())
            ):
                if since <= (at := datetime.fromisoformat(entry["time"]).timestamp()) < until:
                    found.append((at, entry["message"]))
    return sorted(found)

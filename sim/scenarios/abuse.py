"""Abuse: nobody can spend the disk, the memory, the time or the history of the rest."""

import asyncio
import contextlib
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, replace
from typing import Protocol
from urllib.parse import quote

from sim.clients import Client
from sim.matrix.signing import Json
from sim.options import spread
from sim.remote.federation import Federation
from sim.scenarios import memory_cap, rig
from sim.scenarios.abusers import abusing, junk
from sim.scenarios.rig import Outcome, Setting
from sim.servers.authority import Identity
from sim.servers.cairn import Cairn
from sim.servers.ports import free_port
from sim.servers.processes import allocated_bytes
from sim.target import Target
from sim.workloads.bench import Bench
from sim.workloads.fleet import Fleet
from sim.workloads.spec import Site, Spec
from sim.workloads.tally import P99_LIMITS_SECONDS
from sim.workloads.world import Census

LEAST_HISTORY = 0.9
"""Of what a run without abuse, faults or a move keeps."""
LOG_RESERVE_MB = 300
"""For each node, as the manual gives it."""
ARCHIVE_ROOMS = 24
SAMPLE_SECONDS, DRAIN_SECONDS, REST_SECONDS = 0.5, 60.0, 4.0
TRIALS = {"control": False, "abused": True}
"""Whether each is hostile."""
DATA_PARTS = ("vault", "engines")
KILLED = "was killed for its memory"
DEFAULTS = {"processes.fronts": "1", "processes.shard_workers": "1", "history.min_age": "20s"}


@dataclass(frozen=True, slots=True)
class Size:
    nodes: int
    shards: int
    budget_mb: int
    memory_mb: int
    """For all the processes of one node."""
    before: int
    """Messages of 60 kB that bring the cluster near its budget."""
    during: int
    """More of them in each stage, so that the governor cuts meanwhile."""
    rate: int
    seconds: int
    """Of each of the four stages."""


SIZES = {
    "small": Size(3, 6, 1200, 1500, 2000, 100, 50, 10),
    "full": Size(12, 24, 4800, 1500, 7000, 400, 200, 40),
}


class Ground(Protocol):
    """The clusters of one trial. Each method is called once at most, in this order, and blocks."""

    target: Target
    host: str
    """By which the nodes reach the scripted servers."""
    identity: Identity

    def start_standby(self) -> None: ...
    def kill_minority(self) -> None: ...
    def start_move(self) -> None: ...
    def cut_over(self) -> None: ...
    def report_at_rest(self) -> Json: ...


async def run(setting: Setting, size: Size) -> Outcome:
    """Every abuse at once near the budget, with a minority killed and a move, beside a control."""
    outcome, setting = Outcome(), replace(setting, settings=DEFAULTS | setting.settings)
    for name, is_hostile in TRIALS.items():
        with (
            setting.new_cairn(name, size.nodes, f"{size.budget_mb}MB", size.shards) as server,
            contextlib.ExitStack() as running,
        ):
            ground = OneMachine(server, size, outcome, running)
            trial = asyncio.create_task(Trial(ground, size, outcome, is_hostile).run())
            while not (trial.done() or any(KILLED in problem for problem in outcome.wrong)):
                await asyncio.wait([trial], timeout=1)
            if trial.cancel():
                await asyncio.wait([trial])
                return outcome
            outcome.figures[name] = trial.result() | {"peaks": ground.peaks}
        rig.progress(f"{name}: {outcome.figures[name]}")
    judge_history(outcome, size)
    return outcome


def judge_history(outcome: Outcome, size: Size) -> None:
    control, abused = (outcome.figures[name]["messages_kept"] for name in TRIALS)
    outcome.require(control < size.before + 4 * size.during, "the control was never compacted")
    outcome.require(abused >= LEAST_HISTORY * control, f"{abused} messages kept, of {control}")


def judge_disks(outcome: Outcome, size: Size, name: str, disks: list[int], data: list[int]) -> Json:
    """Samples of all of a cluster's disks, and of their vaults and engines. Gives the peaks."""
    over = sum(sample > size.budget_mb * 1_000_000 for sample in disks)
    outcome.require(not over, f"{name}: {over} of {len(disks)} samples are over budget")
    # Logs seldom use all that they are given, which would hide an excess of data.
    space = (size.budget_mb - LOG_RESERVE_MB * size.nodes) * 1_000_000
    outcome.require(max(data) <= space, f"{name}: {max(data)} bytes of data in {space}")
    return {"disk_bytes": max(disks), "data_bytes": max(data), "samples": len(disks)}


def at_rest(read_report: Callable[[], Json]) -> Json:
    """The budget's report once no cut is owed. The governor waits to see whether growth lasts."""
    deadline = time.monotonic() + DRAIN_SECONDS
    while True:
        time.sleep(REST_SECONDS)
        report = read_report()
        if report["disk_bytes"] <= report["usable_bytes"] or time.monotonic() > deadline:
            return report


class Archive:
    """The history that is at stake: one member's large messages, shared with one peer."""

    def __init__(self, target: Target) -> None:
        self.owner = Client(target)
        self.owner.patience_seconds = rig.PATIENCE_SECONDS
        self.rooms: dict[str, list[str]] = {}

    async def set_up(self, federation: Federation) -> None:
        await self.owner.register("archivist")
        self.peer = await federation.add_server()
        for _ in range(ARCHIVE_ROOMS):
            room_id = await self.owner.create_room(preset="public_chat", room_version="11")
            await federation.link(self.peer).join(room_id, self.peer.user("reader"))
            self.rooms[room_id] = []

    async def add(self, count: int, over_seconds: float = 0.0) -> None:
        async def send(lane: int, room_id: str) -> None:
            for number in range(lane, count, ARCHIVE_ROOMS):
                await asyncio.sleep(began + over_seconds * number / count - time.monotonic())
                self.rooms[room_id].append(await self.owner.send(room_id, junk()))

        began = time.monotonic()
        await asyncio.gather(*(send(*pair) for pair in enumerate(self.rooms)))

    async def kept(self) -> int:
        """A cut takes a prefix, so each room's oldest message is found by bisection."""
        total = 0
        for room_id, events in self.rooms.items():
            low, high = 0, len(events)
            while low < high:
                path = f"/rooms/{quote(room_id)}/event/{quote(events[middle := (low + high) // 2])}"
                is_there = (await self.owner.request("GET", path)).status == 200
                low, high = (low, middle) if is_there else (middle + 1, high)
            total += len(events) - low
        return total


class Trial:
    def __init__(self, ground: Ground, size: Size, outcome: Outcome, is_hostile: bool) -> None:
        self._ground, self._size, self._outcome = ground, size, outcome
        self._is_hostile = is_hostile
        self._target = ground.target
        self._archive = Archive(self._target)
        self._running = contextlib.ExitStack()
        self._figures: Json = {"stages": {}}

    async def run(self) -> Json:
        ground, archive = self._ground, self._archive
        with self._running:
            federation = Federation(
                ground.identity, self._target, bind=ground.host, verify_every=16, host=ground.host
            )
            await archive.set_up(self._running.enter_context(federation))
            self._bench = await asyncio.to_thread(self._start_everyday)
            await archive.add(self._size.before)
            await (self._under_abuse() if self._is_hostile else self._left_alone())
            self._figures["layers"] = (await asyncio.to_thread(ground.report_at_rest))["layers"]
            self._figures["messages_kept"] = await archive.kept()
        return self._figures

    async def _left_alone(self) -> None:
        """The load of all four stages, in half their time."""
        size = self._size
        self._size = replace(
            size, rate=2 * size.rate, seconds=2 * size.seconds, during=4 * size.during
        )
        await self._stage("calm", is_limited=False)

    async def _under_abuse(self) -> None:
        ground, archive = self._ground, self._archive
        await asyncio.to_thread(ground.start_standby)
        victim = await Client(self._target).register("victim")
        room_id = await victim.create_room(preset="private_chat", room_version="11")
        archive.peer.refused.add("send")
        abuse = abusing(self._target, ground.identity, ground.host, victim.user_id, room_id)
        with abuse as self._figures["attempts"]:
            await self._stage("abuse")
            await self._stage("failover", ground.kill_minority, is_limited=False)
            await self._stage("copy", ground.start_move)
            await self._stage("cutover", ground.cut_over, is_limited=False)
        reply = await victim.request("GET", "/sync")
        self._outcome.require(reply.status == 200, f"the victim's sync gives {reply.status}")

    async def _stage(
        self, name: str, action: Callable[[], object] | None = None, is_limited: bool = True
    ) -> None:
        size, outcome = self._size, self._outcome

        async def act() -> None:
            if action is not None:
                await asyncio.sleep(2)
                await asyncio.to_thread(action)

        report, *_ = await asyncio.gather(
            asyncio.to_thread(self._bench.run, size.rate, size.seconds),
            self._archive.add(size.during, size.seconds),
            act(),
        )
        outcome.require(report["correct"], f"{name}: wrong answers: {report['wrong']}")
        outcome.require(report["complete"], f"{name}: undelivered: {report['undelivered']}")
        latencies = {kind: report["latency_ms"][kind] or {} for kind in P99_LIMITS_SECONDS}
        p99 = {kind: each.get("p99", 0) for kind, each in latencies.items()}
        for kind, most in P99_LIMITS_SECONDS.items() if is_limited else ():
            outcome.limit(f"{name}: p99 of {kind}, in ms", p99[kind], 1000 * most)
        longest = latencies["reply"].get("max")
        self._figures["stages"][name] = {"p99_ms": p99, "longest_reply_ms": longest}
        rig.progress(f"{name}: {self._figures['stages'][name]}")

    def _start_everyday(self) -> Bench:
        census, ground = Census.at(0.005), self._ground
        names = tuple(f"{ground.host}:{free_port()}" for _ in range(census.servers))
        site = Site(self._target, names, ground.identity, ground.host)
        fleet = Fleet(Spec("everyday", 1, census), site, range(census.cells), processes=2)
        self._running.enter_context(fleet).set_up()
        return Bench(fleet, None, DRAIN_SECONDS)


class OneMachine:
    host = "127.0.0.1"

    def __init__(
        self, server: Cairn, size: Size, outcome: Outcome, running: contextlib.ExitStack
    ) -> None:
        self.target, self.identity = spread(server), server.authority.issue()
        self.peaks: Json = {}
        """Filled in when `running` ends."""
        self._old = self._new = server
        self._size, self._outcome, self._running = size, outcome, running
        running.enter_context(self._watching("old", server))

    def start_standby(self) -> None:
        old, size = self._old, self._size
        self._new = new = Cairn(
            old.directory / "successor",
            old.authority,
            nodes=size.nodes,
            budget=f"{size.budget_mb}MB",
            settings=old.settings,
            server_name=old.server_name,
            standby=True,
            cores=old.cores,
        )
        self._running.enter_context(new)
        self._running.enter_context(self._watching("new", new))
        self._minority = old.nodes()[: (size.nodes - 1) // 2]

    def kill_minority(self) -> None:
        self._old.kill(*self._minority)

    def start_move(self) -> None:
        self._old.run("move", "start", "--to", str(self._new.data))

    def cut_over(self) -> None:
        self._old.run("move", "cutover")

    def report_at_rest(self) -> Json:
        return at_rest(lambda: dict(self._new.report("budget", "show")))

    @contextlib.contextmanager
    def _watching(self, name: str, server: Cairn) -> Iterator[None]:
        """Samples the disks, and kills a node that has passed its memory cap."""
        size, nodes = self._size, {node.pid: node for node in server.nodes()}

        def largest_node() -> int:
            used = memory_cap.peaks_by_group(set(filter(None, nodes)), size.memory_mb * 1_000_000)
            for pid, node in nodes.items():
                if pid and used[pid] > size.memory_mb * 1_000_000:
                    self._outcome.wrong.append(
                        f"{node.name} {KILLED}: {memory_cap.largest_in(pid)}"
                    )
                    server.kill(node)
            return max(used[pid or 0] for pid in nodes)

        def data_bytes() -> int:
            parts = (node.directory / part for node in nodes.values() for part in DATA_PARTS)
            return sum(map(allocated_bytes, parts))

        with (
            rig.sampling(data_bytes, SAMPLE_SECONDS) as data,
            rig.sampling(server.disk_bytes, SAMPLE_SECONDS) as disks,
            rig.sampling(largest_node, SAMPLE_SECONDS) as memories,
        ):
            yield
        peaks = judge_disks(self._outcome, size, name, disks, data)
        self.peaks[name] = peaks | {"node_memory_bytes": max(memories)}

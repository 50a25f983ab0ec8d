"""The `abuse` scenario with a machine for each node.

Every machine goes through the same exchanges, in the same order. Each storage machine samples its
own disk on the ticks of the wall clock, and the load machine adds up the samples of each tick.
"""

import contextlib
import dataclasses
import io
import json
import signal
import socket
import subprocess
import sys
import tarfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

import click
import uvloop

from sim.machines.meeting import Meeting
from sim.matrix.signing import Json
from sim.scenarios import abuse, memory_cap, rig
from sim.scenarios.abuse import DATA_PARTS, SAMPLE_SECONDS, TRIALS, Size
from sim.servers.authority import Authority
from sim.servers.processes import LaunchError, Programs, allocated_bytes, environment, send_signal
from sim.target import Target
from sim.workloads.fleet import allow_many_files

PORTS = {"old": (8008, 8448, 7400), "new": (8009, 8449, 7500)}
"""Plain, federation and internal."""
START_SECONDS = 180.0


@click.command("abuse-machines")
@click.option("--storage", required=True, help="Twelve storage machines, with commas.")
@click.option("--standby", required=True, help="The new cluster's. They may be among those.")
@click.option("--load", required=True, help="The machine that makes the load, and reports.")
@click.option("--network", required=True, help="The load machine's network, such as 10.0.0.0/24.")
@click.option("--host", required=True, help="This machine. Start the command on each of them.")
@click.option("--dir", "directory", type=click.Path(path_type=Path), required=True)
@click.option("--meeting-port", default=9900, help="On the load machine.")
def abuse_on_machines(
    storage: str,
    standby: str,
    load: str,
    network: str,
    host: str,
    directory: Path,
    meeting_port: int,
) -> None:
    """The abuse scenario at full size. --dir must not exist, and be the same on every machine."""
    hosts = {"old": storage.split(","), "new": standby.split(",")}
    everyone, size, outcome = (
        {load, *hosts["old"], *hosts["new"]},
        abuse.SIZES["full"],
        rig.Outcome(),
    )
    if len(hosts["old"]) != size.nodes or host not in everyone:
        raise click.UsageError(f"give {size.nodes} storage machines, and one of all as --host")
    allow_many_files()
    meeting = Meeting(load, meeting_port, "0.0.0.0", len(everyone), host == load)
    for name, is_hostile in TRIALS.items():
        kit = Kit(directory.resolve() / name, hosts, size)
        if host != load:
            kit.unpack(meeting.exchange())
            serve(kit, host, meeting, is_hostile)
            continue
        ground = Machines(kit, socket.gethostbyname(load), network, meeting)
        figures = uvloop.run(abuse.Trial(ground, size, outcome, is_hostile).run())
        outcome.figures[name] = figures | {"peaks": ground.judge_samples(outcome)}
        rig.progress(f"{name}: {outcome.figures[name]}")
    if host == load:
        abuse.judge_history(outcome, size)
        click.echo(json.dumps(dataclasses.asdict(outcome), indent=2))
        sys.exit(1 if outcome.wrong else 3 if outcome.missed else 0)


@dataclasses.dataclass(frozen=True, slots=True)
class Kit:
    """The certificates and both clusters' directories, of which each machine gets a copy."""

    directory: Path
    hosts: dict[str, list[str]]
    """By cluster."""
    size: Size

    @property
    def server_name(self) -> str:
        return f"{self.hosts['old'][0]}:{PORTS['old'][1]}"

    def size_of(self, cluster: str) -> Size:
        """Both clusters have the same space for data."""
        nodes = len(self.hosts[cluster])
        budget_mb = self.size.budget_mb + abuse.LOG_RESERVE_MB * (nodes - self.size.nodes)
        return dataclasses.replace(self.size, nodes=nodes, budget_mb=budget_mb)

    def make(self, authority: Authority, network: str) -> bytes:
        identity = authority.issue(*dict.fromkeys(self.hosts["old"] + self.hosts["new"]))
        settings = abuse.DEFAULTS | {
            "registration.open": "true",
            "limits.rate": "false",
            "federation.extra_ca": str(authority.certificate),
            "federation.allow_networks": network,
            "tls.certificate": str(identity.certificate),
            "tls.key": str(identity.key),
        }
        shared = [f"--set={key}={value}" for key, value in settings.items()]
        own = {
            "old": [f"--server-name={self.server_name}", f"--shards={self.size.shards}"],
            "new": ["--standby"],
        }
        for cluster, (plain, federation, internal) in PORTS.items():
            ports = f"--port={plain} --federation-port={federation} --internal-port={internal}"
            nodes = [f"--node={host}={host}" for host in self.hosts[cluster]]
            budget = f"--budget={self.size_of(cluster).budget_mb}MB"
            self.run(cluster, "init", *shared, *own[cluster], *ports.split(), *nodes, budget)
        with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as files:
            files.add(self.directory, ".")
        return archive.getvalue()

    def unpack(self, archive: bytes) -> None:
        with tarfile.open(fileobj=io.BytesIO(archive)) as files:
            files.extractall(self.directory)

    def command(self, cluster: str, *arguments: str) -> list[str]:
        program = Path(sys.executable).parent / "cairn"
        return [str(program), *arguments, "--dir", str(self.directory / cluster)]

    def run(self, cluster: str, *arguments: str, check: bool = True) -> str:
        command = self.command(cluster, *arguments)
        result = subprocess.run(
            command, input="", capture_output=True, text=True, env=environment(), check=False
        )
        if check and result.returncode:
            raise LaunchError(f"cairn {' '.join(arguments)} failed:\n{result.stderr}")
        return result.stdout

    def wait_until(self, cluster: str, holds: Callable[[Json], object]) -> None:
        deadline = time.monotonic() + START_SECONDS
        while not holds(json.loads(self.run(cluster, "status", "--json", check=False) or "{}")):
            if time.monotonic() > deadline:
                raise LaunchError(f"the {cluster} cluster did not start in {START_SECONDS:g} s")
            time.sleep(1)


class Machines:
    """The load machine's side. A step takes two exchanges: to begin it, and for its result."""

    def __init__(self, kit: Kit, host: str, network: str, meeting: Meeting) -> None:
        authority = Authority(kit.directory / "ca")
        urls = tuple(f"https://{each}:{PORTS['old'][1]}" for each in kit.hosts["old"])
        self.target = Target(kit.server_name, urls, authority.certificate)
        self.host, self.identity = host, authority.issue(host)
        self._kit, self._meeting = kit, meeting
        meeting.exchange(answer=lambda _: kit.make(authority, network))
        self._step()

    def start_standby(self) -> None:
        self._step()

    kill_minority = start_move = cut_over = start_standby

    def report_at_rest(self) -> Json:
        return self._step()[0]

    def judge_samples(self, outcome: rig.Outcome) -> Json:
        machines, peaks = self._step(), {}
        for cluster in PORTS:
            if not (nodes := [each[cluster] for each in machines if cluster in each]):
                continue
            size, disks, data = self._kit.size_of(cluster), Counter[str](), Counter[str]()
            for node in nodes:
                disks.update(node["disks"])
                data.update(node["data"])
            memory = max(node["memory"] for node in nodes)
            outcome.require(memory <= size.memory_mb * 1_000_000, f"{cluster}: {memory} B")
            samples = list(disks.values()), list(data.values())
            peaks[cluster] = abuse.judge_disks(outcome, size, cluster, *samples)
            peaks[cluster]["node_memory_bytes"] = memory
        return peaks

    def _step(self) -> list[Json]:
        results: list[Json] = []

        def note(words: list[bytes]) -> bytes:
            results.extend(filter(None, map(json.loads, filter(None, words))))
            return b""

        self._meeting.exchange()
        self._meeting.exchange(answer=note)
        return results


def serve(kit: Kit, host: str, meeting: Meeting, is_hostile: bool) -> None:
    """A storage machine's side. Each cluster's last one is also its operator's."""
    nodes: dict[str, WatchedNode] = {}
    old, serving = kit.hosts["old"], "new" if is_hostile else "old"

    def step(work: Callable[[], object], is_ours: bool = True) -> None:
        meeting.exchange()
        result = work() if is_ours else None
        meeting.exchange(json.dumps(result if isinstance(result, dict) else None).encode())

    def start(cluster: str, is_ready: Callable[[Json], object]) -> None:
        if host in kit.hosts[cluster]:
            nodes[cluster] = WatchedNode(kit, cluster, host, running)
        if host == kit.hosts[cluster][-1]:
            kit.wait_until(cluster, is_ready)

    def report() -> Json:
        return dict(json.loads(kit.run(serving, "budget", "show", "--json")))

    with contextlib.ExitStack() as running:
        step(lambda: start("old", lambda status: status.get("ready")))
        if is_hostile:
            step(lambda: start("new", _is_every_node_up))
            step(lambda: nodes["old"].kill(), host in old[: (len(old) - 1) // 2])
            new = str(kit.directory / "new")
            step(lambda: kit.run("old", "move", "start", "--to", new), host == old[-1])
            step(lambda: kit.run("old", "move", "cutover"), host == old[-1])
        step(lambda: abuse.at_rest(report), host == kit.hosts[serving][-1])
        step(lambda: {cluster: node.samples() for cluster, node in nodes.items()})


def _is_every_node_up(status: Json) -> bool:
    return bool(status.get("nodes")) and all(node["up"] for node in status["nodes"])


class WatchedNode:
    def __init__(self, kit: Kit, cluster: str, host: str, running: contextlib.ExitStack) -> None:
        self._home, self._cap_bytes = kit.directory / cluster, kit.size.memory_mb * 1_000_000
        self._disks: dict[int, int] = {}
        self._data: dict[int, int] = {}
        self._programs = Programs()
        running.callback(self._programs.stop, 0)
        command = kit.command(cluster, "node", "run", "--name", host)
        self._group = self._programs.start(command, kit.directory / f"{cluster}.log").pid
        self._memories = running.enter_context(rig.sampling(self._sample, SAMPLE_SECONDS / 2))

    def kill(self) -> None:
        send_signal(self._programs.living(), signal.SIGKILL)

    def samples(self) -> Json:
        return {"disks": dict(self._disks), "data": dict(self._data), "memory": max(self._memories)}

    def _sample(self) -> int:
        """Each tick gets the highest reading within it, or the next reading if it had none."""
        now, nodes = int(time.time() / SAMPLE_SECONDS), self._home / "nodes"
        data = sum(allocated_bytes(each) for part in DATA_PARTS for each in nodes.glob(f"*/{part}"))
        for samples, size in (self._disks, allocated_bytes(self._home)), (self._data, data):
            for tick in range(min(now, max(samples, default=now) + 1), now + 1):
                samples[tick] = max(size, samples.get(tick, 0))
        return memory_cap.peaks_by_group({self._group}, self._cap_bytes)[self._group]

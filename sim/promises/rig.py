"""A cluster on this machine, and the harm that can be done to its nodes."""

import contextlib
import copy
import json
import os
import random
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

import psutil

from sim.promises.healing import has_healed
from sim.promises.hosts import HostedCairn
from sim.promises.record import Recorder, now
from sim.servers.cairn import Cairn, Node
from sim.servers.processes import LaunchError, environment, files_under, find_program

NODE_BUDGET_BYTES = 400_000_000
"""The least that a node may have, which makes the budget as hard to keep as it can be."""
HEALING_SECONDS = 240.0
WAIT_SECONDS = 60
"""The longest that a request may wait while a majority runs. It is the brief's for a cutover."""
_COMPACTION_SECONDS = 120.0
_ETCD_OPTIONS = {
    "--endpoints": "--advertise-client-urls",
    "--cacert": "--trusted-ca-file",
    "--cert": "--cert-file",
    "--key": "--key-file",
}


class UnhealedError(LaunchError):
    """The cluster serves, so it can be audited, but something is still wrong with it."""


class Rig:
    def __init__(self, cluster: Cairn, recorder: Recorder, seed: int) -> None:
        self.cluster = cluster
        """The one in charge. A move changes it."""
        self.rng = random.Random(f"faults {seed}")
        self.note = recorder.note
        self.unproven_rooms: set[str] = set()
        """The session's."""
        self._label = ""
        self._budgets: dict[Cairn, int] = {}

    def compact(self, keep_newest: int) -> bool:
        arguments = ("compact", *self.cluster.at_once, "--keep-newest", str(keep_newest))
        try:
            result = self.cluster.run(*arguments, check=False, timeout_seconds=_COMPACTION_SECONDS)
        except subprocess.TimeoutExpired:
            return False
        return result.returncode == 0

    def token(self) -> str:
        return admin_token(self.cluster.data)

    def measure_disk(self) -> tuple[int, int] | None:
        cluster = self.cluster
        if cluster not in self._budgets:
            with contextlib.suppress(LaunchError, KeyError, subprocess.TimeoutExpired):
                self._budgets[cluster] = cluster.status()["budget_bytes"]
            return None
        return cluster.disk_bytes(), self._budgets[cluster]

    def set_budget(self, size: int) -> None:
        self._budgets[self.cluster] = size
        self.cluster.run("budget", "set", str(size))

    def aimed_at(self, cluster: Cairn, label: str) -> "Rig":
        """For one side of a move. It draws by itself, as it runs in a thread of its own."""
        side = copy.copy(self)
        side.cluster, side.rng, side._label = cluster, random.Random(self.rng.random()), label
        return side

    @contextlib.contextmanager
    def fault(self, name: str, victims: Sequence[Node] = ()) -> Iterator[None]:
        """Do the harm and undo it inside. This then waits until the cluster has healed."""
        began, name = now(), name + self._label
        nodes = [node.name for node in victims]
        spares_majority = 0 < 2 * len(nodes) < len(self.cluster.nodes())
        takes_majority = bool(nodes) and not (spares_majority or self._label)
        try:
            yield
            undone = now()
            self.wait_healed(self.cluster)
        except BaseException:
            self.note("fault", name=name, began=began, nodes=nodes)
            raise
        times = {
            "healthy_after_s": round(now() - undone, 1),
            "limit_s": WAIT_SECONDS + (0 if spares_majority else round(undone - began)),
            "majority_away_s": round(undone - began) if takes_majority else 0,
        }
        self.note("fault", name=name, began=began, nodes=nodes, **times)

    def wait_healed(self, cluster: Cairn) -> None:
        deadline, complaints, is_ready = now() + HEALING_SECONDS, None, False
        while now() < deadline:
            with contextlib.suppress(LaunchError, subprocess.TimeoutExpired):
                status = cluster.status()
                if has_healed(status, self.unproven_rooms) or has_handed_over(cluster):
                    return
                complaints, is_ready = status["problems"] + status["warnings"], status["ready"]
            time.sleep(1.0)
        error = UnhealedError if is_ready else LaunchError
        raise error(f"not healthy after {HEALING_SECONDS:g} s: {complaints}")

    def pick(self, count: int, cluster: Cairn | None = None) -> list[Node]:
        return self.rng.sample((cluster or self.cluster).nodes(), count)

    def minority(self, cluster: Cairn | None = None) -> list[Node]:
        nodes = (cluster or self.cluster).nodes()
        return self.rng.sample(nodes, (len(nodes) - 1) // 2)

    def owner_and_standby(self) -> list[Node]:
        """Both holders of one shard, so that it must be restored from the vault and the log."""
        deadline = now() + HEALING_SECONDS
        while now() < deadline:
            placement = self.cluster.status()["placement"]
            if pairs := [(s["owner"], s["standby"]) for s in placement if s["standby"]]:
                pair = self.rng.choice(pairs)
                return [node for node in self.cluster.nodes() if node.name in pair]
            if has_handed_over(self.cluster):
                return self.pick(2)
        raise LaunchError("no shard has a standby")

    def leader(self) -> Node:
        """`cairn status` does not say which, so each node's etcd is asked."""
        deadline = now() + HEALING_SECONDS
        while now() < deadline:
            for node in self.cluster.nodes():
                if leads(node):
                    return node
        raise LaunchError("etcd has no leader")

    def linger(self, shortest: float = 4.0, longest: float = 9.0) -> None:
        time.sleep(self.rng.uniform(shortest, longest))

    def copy_disks(self, nodes: Sequence[Node]) -> None:
        """As a snapshot of the volume would: of one instant, and with no clean shutdown."""
        self.cluster.pause(*nodes)
        try:
            for node in nodes:
                shutil.rmtree(self._copy_of(node), ignore_errors=True)
                subprocess.run(["cp", "-a", node.directory, self._copy_of(node)], check=True)
        finally:
            self.cluster.resume(*nodes)

    def replace(self, *nodes: Node) -> None:
        for node in nodes:
            if isinstance(self.cluster, HostedCairn):
                self.note("removal")
                self.cluster.replace(node)
            else:
                self.cluster.run("node", "replace", node.name, "--no-wait")

    def roll_back(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            shutil.rmtree(node.directory)
            subprocess.run(["mv", self._copy_of(node), node.directory], check=True)

    def flip_bytes(self, directory: Path, share: float) -> dict[Path, bytes]:
        """Invert a few bytes in that share of the files, in place. Returns what they now hold."""
        damaged = {}
        for path in files_under(directory):
            with contextlib.suppress(FileNotFoundError), path.open("r+b") as file:
                if (data := bytearray(file.read())) and self.rng.random() < share:
                    for offset in {self.rng.randrange(len(data)) for _ in range(3)}:
                        data[offset] ^= 0xFF
                        os.pwrite(file.fileno(), data[offset : offset + 1], offset)
                    damaged[path] = bytes(data)
        return damaged

    def wait_scrubbed(self, damaged: dict[Path, bytes]) -> None:
        deadline = now() + HEALING_SECONDS
        for path, data in damaged.items():
            with contextlib.suppress(FileNotFoundError):
                while path.read_bytes() == data and not has_handed_over(self.cluster):
                    if now() > deadline:
                        raise LaunchError(f"the damage in {path} was never found")
                    time.sleep(0.5)

    def processes(self, node: Node) -> list[psutil.Process]:
        """All but its supervisor."""
        return psutil.Process(node.pid).children(recursive=True)

    def _copy_of(self, node: Node) -> Path:
        return self.cluster.directory / f"copy-of-{node.name}"


def admin_token(directory: Path) -> str:
    return (directory / "secrets" / "admin.secret").read_text().strip()


def has_handed_over(cluster: Cairn) -> bool:
    """It then owns no shard, and repairs nothing."""
    homes = [cluster.data, *(host.disk for host in getattr(cluster, "hosts", {}).values())]
    return any((home / "secrets" / "moved.json").exists() for home in homes)


def node_urls(cluster: Cairn) -> tuple[str, ...]:
    """Each node's own port. Those of `cairn up` would steer clients away from trouble."""
    port = "federation_url" if isinstance(cluster, HostedCairn) else "client_url"
    return tuple(node[port] for node in cluster.status()["nodes"])


def leads(node: Node) -> bool:
    for process in psutil.Process(node.pid).children(recursive=True):
        with contextlib.suppress(psutil.Error, subprocess.CalledProcessError):
            if process.name() == "etcd":
                given = dict(argument.partition("=")[::2] for argument in process.cmdline())
                command = [find_program("etcdctl"), "endpoint", "status", "--write-out=json"]
                command += [f"{ours}={given[theirs]}" for ours, theirs in _ETCD_OPTIONS.items()]
                output = subprocess.run(command, capture_output=True, check=True, env=environment())
                status = json.loads(output.stdout)[0]["Status"]
                return bool(status.get("leader") == status["header"]["member_id"])
    return False

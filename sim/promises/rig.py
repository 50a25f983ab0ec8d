"""A cluster on this machine, and the harm that can be done to its nodes."""

import contextlib
import random
import shutil
import subprocess
import time
from collections.abc import Iterator, Sequence
from pathlib import Path

from sim.promises.record import Recorder, now
from sim.servers.cairn import Cairn, Node
from sim.servers.processes import LaunchError

NODE_BUDGET_BYTES = 400_000_000
"""The least that a node may have, which makes the budget as hard to keep as it can be."""
HEALING_SECONDS = 240.0
_COMPACTION_SECONDS = 120.0


class Rig:
    def __init__(self, cluster: Cairn, recorder: Recorder, seed: int) -> None:
        self.cluster = cluster
        """The one in charge. A move changes it."""
        self.rng = random.Random(f"faults {seed}")
        self.note = recorder.note
        self._budgets: dict[Cairn, int] = {}

    def compact(self, keep_newest: int) -> bool:
        arguments = ("compact", "--keep-newest", str(keep_newest))
        try:
            result = self.cluster.run(*arguments, check=False, timeout_seconds=_COMPACTION_SECONDS)
        except subprocess.TimeoutExpired:
            return False
        return result.returncode == 0

    def measure_disk(self) -> tuple[int, int] | None:
        cluster = self.cluster
        if cluster not in self._budgets:
            with contextlib.suppress(LaunchError, KeyError, subprocess.TimeoutExpired):
                self._budgets[cluster] = cluster.status()["budget_bytes"]
            return None
        return cluster.disk_bytes(), self._budgets[cluster]

    @contextlib.contextmanager
    def fault(self, name: str, victims: Sequence[Node] = ()) -> Iterator[None]:
        """Do the harm and undo it inside. This then waits until the cluster is healthy."""
        began = now()
        try:
            yield
            undone = now()
            wait_healthy(self.cluster)
        except BaseException:
            self.note("fault", name=name, began=began, nodes=[node.name for node in victims])
            raise
        healing = round(now() - undone, 1)
        nodes = [node.name for node in victims]
        self.note("fault", name=name, began=began, nodes=nodes, healthy_after_s=healing)

    def pick(self, count: int, cluster: Cairn | None = None) -> list[Node]:
        return self.rng.sample((cluster or self.cluster).nodes(), count)

    def minority(self, cluster: Cairn | None = None) -> list[Node]:
        nodes = (cluster or self.cluster).nodes()
        return self.rng.sample(nodes, (len(nodes) - 1) // 2)

    def leader(self) -> Node:
        names = [node["name"] for node in self.cluster.status()["nodes"] if node["log"] == "leader"]
        return next(node for node in self.cluster.nodes() if node.name in names)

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

    def roll_back(self, nodes: Sequence[Node]) -> None:
        for node in nodes:
            shutil.rmtree(node.directory)
            self._copy_of(node).rename(node.directory)

    def flip_bytes(self, directory: Path, share: float) -> None:
        """Invert a few bytes in that share of the files, in place."""
        for path in sorted(directory.rglob("*")):
            with contextlib.suppress(FileNotFoundError, IsADirectoryError):
                if (size := path.stat().st_size) and self.rng.random() < share:
                    with path.open("r+b") as file:
                        for offset in {self.rng.randrange(size) for _ in range(3)}:
                            file.seek(offset)
                            flipped = bytes(byte ^ 0xFF for byte in file.read(1))
                            file.seek(offset)
                            file.write(flipped)

    def _copy_of(self, node: Node) -> Path:
        return self.cluster.directory / f"copy-of-{node.name}"


def wait_healthy(cluster: Cairn) -> None:
    deadline, problems = now() + HEALING_SECONDS, None
    while now() < deadline:
        with contextlib.suppress(LaunchError, subprocess.TimeoutExpired):
            status = cluster.status()
            if status["healthy"]:
                return
            problems = status["problems"]
        time.sleep(0.5)
    raise LaunchError(f"not healthy after {HEALING_SECONDS:g} s: {problems}")


def node_urls(cluster: Cairn) -> tuple[str, ...]:
    """Each node's own plain port. The shared ones would steer clients away from trouble."""
    return tuple(node["client_url"] for node in cluster.status()["nodes"])

"""`cairn up`, driven through its command line alone, with faults for its nodes."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import psutil

from sim.servers.authority import Authority
from sim.servers.homeserver import Homeserver, answers
from sim.servers.processes import (
    LaunchError,
    allocated_bytes,
    environment,
    is_awake,
    is_running,
    wait_until,
)
from sim.servers.watching import watch_status


@dataclass(frozen=True, slots=True)
class Node:
    """A node as `cairn status` reports it. `pid` leads the group of all its processes."""

    name: str
    up: bool
    pid: int | None
    directory: Path


_OTHER_NETWORKS = ("push.allow_networks", "media.allow_networks")


class Cairn(Homeserver):
    """A cluster of `nodes` nodes on this machine.

    `settings` are passed to `--set`, over those that every test rig needs. For a move, give the new
    cluster `standby=True` and the old one's `server_name`. `program` runs another build of `cairn`.
    """

    def __init__(
        self,
        directory: Path,
        authority: Authority,
        *,
        nodes: int = 1,
        engine: str = "rocksdb",
        shards: int | None = None,
        budget: str | None = None,
        settings: Mapping[str, str] | None = None,
        server_name: str | None = None,
        standby: bool = False,
        program: Path | None = None,
        cores: Sequence[int] = (),
    ) -> None:
        super().__init__(directory, authority)
        self.server_name = server_name or self.server_name
        self.data = self.directory / "data"
        self.settings = {
            "registration.open": "true",
            "registration.shared_secret": self.shared_secret,
            "limits.rate": "false",
            "history.min_age": "0s",
            "federation.extra_ca": str(authority.certificate),
            "federation.allow_networks": "127.0.0.0/8",
            "tls.certificate": str(self.identity.certificate),
            "tls.key": str(self.identity.key),
            "up.restart_nodes": "false",
            # Another program may be a release that lacks these settings.
            **({} if program else dict.fromkeys(_OTHER_NETWORKS, "127.0.0.0/8")),
            **(settings or {}),
        }
        self.at_once = () if program else ("--at-once",)
        """For `cairn compact`. A release that lacks the option needs none."""
        self._program = program or Path(sys.executable).parent / "cairn"
        self._can_watch = not program
        """Another program may be a release that lacks `cairn status --watch`."""
        self._standby = standby
        self.cores = cores
        """Those that the nodes run on. With none, they share this process's."""
        self._pinned = ["taskset", "--cpu-list", ",".join(map(str, cores))] if cores else []
        self._options = ["--nodes", str(nodes), "--engine", engine]
        self._options += ["--shards", str(shards)] if shards else []
        self._options += ["--budget", budget] if budget else []
        self._options += ["--standby"] if standby else []

    def run(
        self, *arguments: str, check: bool = True, timeout_seconds: float = 300.0
    ) -> subprocess.CompletedProcess[str]:
        """Run `cairn ARGUMENTS --dir <this cluster>`."""
        result = subprocess.run(
            [str(self._program), *arguments, "--dir", str(self.data)],
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            env=environment(),
            timeout=timeout_seconds,
            check=False,
        )
        if check and result.returncode != 0:
            raise LaunchError(
                f"cairn {' '.join(arguments)} failed:\n{result.stdout}{result.stderr}"
            )
        return result

    def report(self, *arguments: str) -> Any:
        """The output of `cairn ARGUMENTS --json`."""
        return json.loads(self.run(*arguments, "--json").stdout)

    def status(self) -> dict[str, Any]:
        """`cairn status --json`, which may exit with an error and still report."""
        result = self.run("status", "--json", check=False, timeout_seconds=60)
        try:
            return dict(json.loads(result.stdout))
        except ValueError:
            raise LaunchError(f"cairn status failed:\n{result.stdout}{result.stderr}") from None

    def wait_ready(self, timeout_seconds: float = 120.0) -> None:
        if not self._can_watch:
            wait_until(self.is_ready, self._up, self.log, timeout_seconds)
            return
        with contextlib.closing(watch_status([self._program], self.data)) as reports:
            wait_until(lambda: next(reports)["ready"], self._up, self.log, timeout_seconds)

    def is_ready(self) -> bool:
        try:
            return bool(self.status()["ready"])
        except LaunchError:
            return False

    def nodes(self) -> list[Node]:
        return [
            Node(node["name"], node["up"], node["pid"], Path(node["dir"]))
            for node in self.status()["nodes"]
        ]

    def kill(self, *nodes: Node) -> None:
        """SIGKILL these nodes at the same instant, and return once they are gone."""
        victims = self._signal(nodes, signal.SIGKILL)
        while any(map(is_running, victims)):
            time.sleep(0.01)

    def pause(self, *nodes: Node) -> None:
        """Return once they stand still, which on a busy machine is some time after the signal."""
        sleepers = self._signal(nodes, signal.SIGSTOP)
        deadline = time.monotonic() + 5  # The parent of a child that is just starting never stops.
        while any(map(is_awake, sleepers)) and time.monotonic() < deadline:
            time.sleep(0.005)

    def resume(self, *nodes: Node) -> None:
        self._signal(nodes, signal.SIGCONT)

    def erase(self, *nodes: Node) -> None:
        """Kill these nodes and leave their directories empty."""
        self.kill(*nodes)
        for node in nodes:
            shutil.rmtree(node.directory)
            node.directory.mkdir()

    def restart(self, *nodes: Node) -> None:
        """Start stopped nodes by hand. They get new pids, so ask for `nodes()` again."""
        for node in nodes:
            command = [str(self._program), "node", "run", "--dir", str(node.directory)]
            self.programs.start(self._pinned + command, self.log)

    def disk_bytes(self) -> int:
        return allocated_bytes(self.data)

    def _launch(self, timeout_seconds: float) -> None:
        command = [str(self._program), "up", "--dir", str(self.data), *self._options]
        command += ["--server-name", self.server_name, "--port", str(self.port)]
        command += ["--federation-port", str(self.federation_port)]
        for key, value in self.settings.items():
            command += ["--set", f"{key}={value}"]
        earlier_bytes = self.log.stat().st_size if self.log.exists() else 0
        self._up = self.programs.start(self._pinned + command, self.log)
        wait_until(
            lambda: self.is_up(earlier_bytes) and (self._standby or answers(self.port)),
            self._up,
            self.log,
            timeout_seconds,
        )

    def is_up(self, earlier_bytes: int = 0) -> bool:
        """Whether `cairn up` has said so, which it does once `cairn status` would say "ready"."""
        said = self.log.read_bytes()[earlier_bytes:]
        if is_up := b"Cairn is ready" in said or b"Standing by" in said:
            self.programs.living()  # Remember the nodes now, in case `cairn up` dies before them.
        return is_up

    def _signal(self, nodes: tuple[Node, ...], number: int) -> list[psutil.Process]:
        """Signal the nodes' groups, but only groups that hold a process of ours."""
        wanted = {node.pid for node in nodes}
        groups: dict[int, list[psutil.Process]] = {}
        for process in self.programs.living():
            with contextlib.suppress(ProcessLookupError):
                if (group := os.getpgid(process.pid)) in wanted:
                    groups.setdefault(group, []).append(process)
        for group in groups:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(group, number)
        return [process for members in groups.values() for process in members]

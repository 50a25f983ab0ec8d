"""A cluster whose nodes each have a network stack, a file system and a clock of their own.

It needs root. Call `isolate` first: all mounts and links then exist only for this process and its
children, have no route to anywhere else, and go when they end.
"""

import contextlib
import fcntl
import os
import random
import shutil
import struct
import subprocess
import sys
import threading
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any

from sim.servers.authority import Authority
from sim.servers.cairn import Cairn, Node
from sim.servers.processes import allocated_bytes, environment

NETWORK = "10.200.0"
LOAD_ADDRESS = f"{NETWORK}.254"
_ISOLATED = "SIM_PROMISES_ISOLATED"
_DISK_BYTES = 1 << 30
_NOWHERE = "02:00:00:00:00:00"
_EXT4_SHUTDOWN, _WITHOUT_FLUSHING = 0x8004587D, 2


def isolate() -> None:
    """Run this command again in new network and mount namespaces, unless it is in them."""
    if not os.environ.get(_ISOLATED):
        command = ["unshare", "--net", "--mount", sys.executable, *sys.orig_argv[1:]]
        os.execvpe(command[0], command, os.environ | {_ISOLATED: "1"})
    _run("ip link set lo up")
    _run("ip link add switch type bridge")
    _run(f"ip address add {LOAD_ADDRESS}/24 dev switch")
    _run("ip link set switch up")


def _run(words: str, *paths: Path | str, inside: Path | None = None) -> None:
    entering = ["nsenter", f"--net={inside}"] if inside else []
    subprocess.run([*entering, *words.split(), *paths], check=True, stdout=subprocess.DEVNULL)


class Host:
    def __init__(self, directory: Path, number: int) -> None:
        self.name = f"node{number}"
        self.address = f"{NETWORK}.{number}"
        self.disk = directory / self.name
        self.network = directory / f"{self.name}.net"
        self.clock = directory / f"{self.name}.clock"
        self.process: subprocess.Popen[bytes] | None = None
        self._image = directory / f"{self.name}.img"
        self._number = number
        self._mounted = threading.Lock()

    def build(self) -> None:
        self.network.touch()
        self.clock.write_bytes(bytes(16))
        _run("unshare", f"--net={self.network}", "true")
        _run(f"ip link add port{self._number} type veth peer name eth0 netns", self.network)
        _run(f"ip link set port{self._number} master switch up")
        for step in (
            "link set lo up",
            f"address add {self.address}/24 dev eth0",
            "link set eth0 up",
        ):
            _run(f"ip {step}", inside=self.network)
        with self._image.open("wb") as image:
            image.truncate(_DISK_BYTES)
        _run("mkfs.ext4 -q -m 0", self._image)
        self.disk.mkdir()
        _run("mount -o loop", self._image, self.disk)

    def scrap(self) -> None:
        if self.disk.is_mount():
            _run("umount --lazy", self.disk)
        self._image.unlink(missing_ok=True)

    def lose_unsynced_writes(self) -> None:
        """Stop the file system dead, with no flush of data or journal, and mount it again."""
        with self._mounted:
            descriptor = os.open(self._own_disk(), os.O_RDONLY)
            try:
                fcntl.ioctl(descriptor, _EXT4_SHUTDOWN, struct.pack("I", _WITHOUT_FLUSHING))
            finally:
                os.close(descriptor)
            # A process that was killed just now may still be letting go of its files.
            for _ in range(100):
                if subprocess.run(["umount", self.disk], capture_output=True).returncode == 0:
                    break
                time.sleep(0.1)
            _run("mount -o loop", self._image, self.disk)

    def used_bytes(self) -> int:
        with self._mounted:
            return allocated_bytes(self.disk / "nodes")

    @contextlib.contextmanager
    def stalled_disk(self) -> Iterator[None]:
        _run("fsfreeze --freeze", self._own_disk())
        try:
            yield
        finally:
            _run("fsfreeze --unfreeze", self.disk)

    def fill_disk(self) -> None:
        with (self._own_disk() / "filler").open("ab") as filler:
            for step in (1 << 24, 1 << 18, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), filler.seek(0, os.SEEK_END), step)

    def free_disk(self) -> None:
        (self.disk / "filler").unlink()

    def shift_clock(self, seconds: int, *, has_passed: bool = False) -> None:
        """It is a wrong clock, unless that time `has_passed`."""
        with self.clock.open("r+b") as file:
            file.write(struct.pack("qq", seconds, has_passed))

    @contextlib.contextmanager
    def unheard_by(self, others: Iterable["Host"]) -> Iterator[None]:
        """What it sends to them vanishes, with no error."""
        addresses = [other.address for other in others]
        for address in addresses:
            _run(f"ip neighbour replace {address} lladdr {_NOWHERE} dev eth0", inside=self.network)
        yield
        for address in addresses:
            _run(f"ip neighbour delete {address} dev eth0", inside=self.network)

    @contextlib.contextmanager
    def shaped_link(self, discipline: str) -> Iterator[None]:
        _run(f"tc qdisc add dev eth0 root {discipline}", inside=self.network)
        yield
        _run("tc qdisc delete dev eth0 root", inside=self.network)

    def _own_disk(self) -> Path:
        if not self.disk.is_mount():
            raise RuntimeError(f"{self.disk} is not mounted, and the harm would hit the machine")
        return self.disk


class HostedCairn(Cairn):
    """Made by `cairn init` and run by `cairn node run`, as on real machines."""

    def __init__(
        self, directory: Path, authority: Authority, *, first: int, nodes: int, **options: Any
    ) -> None:
        super().__init__(directory, authority, nodes=nodes, **options)
        hosts = [Host(self.directory, first + number) for number in range(nodes)]
        self.hosts = {host.name: host for host in hosts}
        self.server_name = f"{hosts[0].address}:8448"
        # A standby is to take the name of the first cluster, so its certificate needs that too.
        identity = authority.issue(*sorted({f"{NETWORK}.1", *(host.address for host in hosts)}))
        self.settings |= {
            "tls.certificate": str(identity.certificate),
            "tls.key": str(identity.key),
            "federation.allow_networks": f"{NETWORK}.0/24",
            "push.allow_networks": f"{NETWORK}.0/24",
        }

    def run(
        self, *arguments: str, check: bool = True, timeout_seconds: float = 300.0
    ) -> subprocess.CompletedProcess[str]:
        """`compact` and `budget` work only on a node's machine. The rest run beside the load."""
        if arguments[0] not in ("compact", "budget"):
            return super().run(*arguments, check=check, timeout_seconds=timeout_seconds)
        host = random.choice(list(self.hosts.values()))
        return subprocess.run(
            ["nsenter", f"--net={host.network}", self._program, *arguments, "--dir", host.disk],
            capture_output=True,
            text=True,
            env=environment(),
            timeout=timeout_seconds,
            check=check,
        )

    def nodes(self) -> list[Node]:
        return [
            Node(name, host.process.poll() is None, host.process.pid, host.disk / "nodes" / name)
            for name, host in self.hosts.items()
            if host.process
        ]

    def restart(self, *nodes: Node) -> None:
        for node in nodes:
            self._start(self.hosts[node.name])

    def replace(self, node: Node) -> None:
        export = self.directory / "export"
        self.run("node", "replace", node.name, "--export", str(export))
        self._install(self.hosts[node.name], export)
        shutil.rmtree(export)

    def disk_bytes(self) -> int:
        return sum(host.used_bytes() for host in self.hosts.values())

    def stop(self) -> None:
        super().stop()
        for host in self.hosts.values():
            host.scrap()

    def _launch(self, timeout_seconds: float) -> None:
        options = [*self._options[2:], "--server-name", self.server_name]
        options += [f"--node={host.name}={host.address}" for host in self.hosts.values()]
        self.run(
            "init", *options, *(f"--set={key}={value}" for key, value in self.settings.items())
        )
        for host in self.hosts.values():
            host.build()
            self._up = self._install(host, self.data)
        self.wait_ready(timeout_seconds)

    def _install(self, host: Host, home: Path) -> subprocess.Popen[bytes]:
        shutil.copytree(home, host.disk, dirs_exist_ok=True)
        _run("sync --file-system", host.disk)
        return self._start(host)

    def _start(self, host: Host) -> subprocess.Popen[bytes]:
        path = [str(Path(__file__).parent / "skewed"), *filter(None, [os.getenv("PYTHONPATH")])]
        command: list[str | Path] = ["nsenter", f"--net={host.network}", "env"]
        command += [f"PYTHONPATH={os.pathsep.join(path)}", f"CLOCK_SHIFT_FILE={host.clock}"]
        command += [self._program, "node", "run", "--dir", host.disk, "--name", host.name]
        host.process = self.programs.start(command, self.log)
        return host.process

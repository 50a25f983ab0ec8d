"""A cluster with one directory and one loopback address for each machine, named by letters.

It is made with `cairn init`, and each node is a `cairn node run` in a process group of its own.
"""

import json
import os
import shutil
import signal
import time
from contextlib import closing, suppress
from operator import itemgetter
from pathlib import Path

from sim.servers.ports import free_ports
from sim.servers.watching import no_status, watch_status
from tests.rigs.basics import CAIRN, NAME, SETTINGS, need, outcome_of, until
from tests.rigs.members import Member


class Machines:
    def __init__(self, world, names="abc", *argv, shards=2, net=None, settings=None):
        self.world, self.root, self.names = world, world.root, list(names)
        self.processes, self.prefix, self.port = {}, {}, free_ports(5)
        self.net = net or f"127.{self.port >> 8}.{self.port & 255}"
        self.ports = [
            "--internal-port",
            self.port,
            "--port",
            self.port + 3,
            "--federation-port",
            self.port + 4,
        ]
        settings = (
            SETTINGS | {"registration.open": "true", "limits.rate": "false"} | (settings or {})
        )
        seed = self.root / "seed"
        code, said = self.run(
            *(seed, "init", "--server-name", NAME, "--shards", shards, *self.ports),
            *(argv if "--budget" in argv else ("--budget", "20GB", *argv)),
            *(f"--node={name}={self.host(name)}" for name in names),
            *(f"--set={key}={value}" for key, value in settings.items()),
        )
        need(code == 0, said)
        for name in names:
            shutil.copytree(seed, self.home(name))

    def address(self, machine):
        return self.host(machine), self.port + 3

    def start(self, *machines, name=None):
        for machine in machines:
            with open(self.root / f"{machine}.err", "ab") as log:
                argv = "node", "run", "--name", name or machine
                self.processes[machine] = self.spawn(machine, *argv, stdout=log)

    def up(self):
        def ended():
            return [name for name in self.names if self.processes[name].poll() is not None]

        self.start(*self.names)
        self.watch(lambda status: ended() or status["healthy"], 150)
        need(not ended(), [(self.root / f"{name}.err").read_text()[-1000:] for name in ended()])
        self.wait(seconds=20)
        return self

    def spawn(self, machine, *argv, **options):
        home = machine if isinstance(machine, Path) else self.home(machine)
        prefix = self.prefix.get(machine, [])
        return self.world.spawn(*prefix, CAIRN, *argv, "--dir", home, **options)

    def run(self, machine, *argv, timeout=60):
        """The exit code, or None if it did not return, and the output."""
        return outcome_of(self.spawn(machine, *argv), timeout)

    def host(self, machine):
        return f"{self.net}.{ord(machine) - 96}"

    def home(self, machine):
        return self.root / machine

    def data(self, name):
        return self.home(name) / "nodes" / name

    def signal(self, number, *machines):
        for machine in machines:
            with suppress(ProcessLookupError):
                os.killpg(self.processes[machine].pid, number)

    def kill(self, *machines):
        """All at one instant, as in a power cut. The disks keep all that was written."""
        self.signal(signal.SIGSTOP, *machines)
        self.signal(signal.SIGKILL, *machines)
        for machine in machines:
            self.processes.pop(machine).wait()
        time.sleep(0.3)

    def stop(self, *machines):
        """As systemd does: SIGTERM to the supervisor."""
        for machine in machines:
            self.processes[machine].terminate()
        for machine in machines:
            self.processes[machine].wait(90)
        self.kill(*machines)

    def status(self, machine=None):
        text = self.run(machine or next(iter(self.processes)), "status", "--json")[1]
        with suppress(ValueError):
            return json.JSONDecoder().raw_decode(text[text.index("{") :])[0]
        return no_status(text)

    def watch(self, holds, seconds, machine=None):
        """The first true result of `holds` for a status, or its last when the time is up."""
        machine = machine or next(iter(self.processes))
        home = machine if isinstance(machine, Path) else self.home(machine)
        program = [*map(str, self.prefix.get(machine, [])), CAIRN]

        def look():
            self.last = next(reports)
            return holds(self.last)

        with closing(watch_status(program, home)) as reports:
            return until(look, seconds, 0)

    def reaches(self, key, seconds, machine=None):
        return self.watch(itemgetter(key), seconds, machine)

    def wait(self, key="healthy", seconds=150):
        assert self.reaches(key, seconds), f"not {key}: {self.last['problems']}"
        return self.last

    def log(self, machine, name=None):
        files = sorted(
            (self.home(machine) / "nodes" / (name or machine) / "process-logs").glob("node.jsonl*"),
            reverse=True,
        )
        return "".join(path.read_text(errors="replace") for path in files)


class Visitor(Member):
    """A member who calls the machine `via`, and gives up on a request after 15 s."""

    ROOM_VERSION = None

    def __init__(self, cluster, via="a", name="alice"):
        self.cluster, self.via = cluster, via
        super().__init__(None, name)

    def ask(self, method, path, body=None, at=None, token=None, timeout=15):
        address = self.cluster.address(self.via)
        return super().ask(method, path, body, address, token, min(timeout, 15))

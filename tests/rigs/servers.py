"""The servers of one test, all of which end with it."""

import contextlib
import json
import os
import shutil
import signal
import subprocess

from xxhash import xxh3_64_intdigest

from sim.servers.cairn import Cairn
from sim.servers.processes import environment, log_tail
from sim.servers.synapse import Synapse
from tests.rigs.basics import CAIRN, NAME, SETTINGS, need, outcome_of, parallel, until
from tests.rigs.web import Gate


def shard_of(key, shards=48):
    """Only to choose rooms and users that share a shard or a node, or that do not."""
    return xxh3_64_intdigest(key.encode()) % shards


class World:
    """Owns a test's folder, programs and listeners. Closing it stops them all."""

    def __init__(self, root, authority):
        self.root, self.authority, self.backups = root, authority, root / "backups"
        self.servers = []
        self.cleanups = contextlib.ExitStack()
        self.cleanups.callback(shutil.rmtree, root, ignore_errors=True)
        # Listeners go after the servers, so that no server calls a port that is no longer ours.
        self.listeners = self.cleanups.enter_context(contextlib.ExitStack())

    def cairn(self, settings=None, *, nodes=1, shards=4, budget="10GB", **options):
        """Not yet started. It is named after its address, and may compact history of any age."""
        return self.adopt(
            Server(self, settings, nodes=nodes, shards=shards, budget=budget, **options)
        )

    def blank(self, settings=None, *, like=None, name=None):
        """A directory for the test's own `cairn up`. It takes the name and ports of `like`."""
        server = self.adopt(Server(self, {"history.min_age": None} | (settings or {}), name))
        if like:
            server.port, server.federation_port = like.port, like.federation_port
            server.server_name, server.settings = like.server_name, dict(like.settings)
        return server

    def up(self, name, *argv, settings=None, standby=False):
        """`cairn up ARGV` in the folder `name`. A standby is not waited for."""
        server = self.blank(settings, name=name)
        server.server_name = NAME
        role = ["--standby"] if standby else ["--server-name", NAME]
        return server.up(*role, *argv, wait=not standby)

    def restored(self, old, *argv):
        """The manual's steps: stop the old server for good, restore, start."""
        old.stop()
        new = self.blank(like=old)
        new.must("restore", "--from", self.backups, "--budget", "5GB", *argv)
        return new.up()

    def synapse(self, **config):
        """Not yet started."""
        directory = self.root / f"synapse{len(self.servers)}"
        return self.adopt(Synapse(directory, self.authority, config=config))

    def gated(self, server):
        """Puts a proxy, `server.gate`, before a server that has not started."""
        server.gate = Gate(self, server.port)
        server.server_name = server.gate.name
        return server

    def start(self):
        parallel(lambda server: server.start(), self.servers)

    def spawn(self, *argv, **options):
        """A program whose process group ends with the test. Its output is piped by default."""
        streams = {"stdin": subprocess.DEVNULL, "stdout": subprocess.PIPE}
        options = streams | {"stderr": subprocess.STDOUT, "env": environment()} | options
        child = subprocess.Popen(list(map(str, argv)), start_new_session=True, text=True, **options)
        self.cleanups.callback(kill_group, child)
        return child

    def adopt(self, server):
        def stop():
            server.programs.stop(0, signal.SIGKILL)
            if server.log.exists():
                print(f"{server.log} ends:\n{log_tail(server.log, 2000)}")

        self.servers.append(server)
        self.cleanups.callback(stop)
        return server


def kill_group(leader):
    """Until the leader has been waited for, no other group can have its number."""
    if leader.returncode is None:
        with contextlib.suppress(ProcessLookupError):
            os.killpg(leader.pid, signal.SIGKILL)
        leader.wait()


class Server(Cairn):
    """A setting of None leaves Cairn's default in force."""

    def __init__(self, world, settings, name=None, **options):
        name = name or f"cairn{len(world.servers)}"
        settings = SETTINGS | {"http.tls_host": "127.0.0.1"} | (settings or {})
        super().__init__(world.root / f"{name}-rig", world.authority, settings=settings, **options)
        self.settings = {key: value for key, value in self.settings.items() if value is not None}
        self.world, self.data = world, world.root / name

    @property
    def address(self):
        return "127.0.0.1", self.port

    def create(self, *argv, shards=2, budget="5GB"):
        sizes = "--shards", shards, "--budget", budget
        return self.up("--server-name", self.server_name, *sizes, *argv)

    def up(self, *argv, wait=True, may_refuse=False):
        """`cairn up` with only the ports, the settings and `argv`. None if it refused."""
        sets = [f"--set={key}={value}" for key, value in self.settings.items()]
        ports = "--port", self.port, "--federation-port", self.federation_port
        self.log.unlink(missing_ok=True)
        command = [CAIRN, "up", "--dir", self.data, *ports, *argv, *sets]
        self.process = self._up = self.programs.start(list(map(str, command)), self.log)
        return self.wait_up(may_refuse) if wait else self

    def wait_up(self, may_refuse=False):
        until(lambda: self.is_up() or self.process.poll() is not None, 150, 0.1)
        if may_refuse and self.process.poll():
            return None
        need(self.is_up(), f"the start: {log_tail(self.log)}")
        return self

    def stop(self):
        """By SIGTERM, as a service manager does."""
        self.programs.stop(60)

    def power_off(self):
        self.programs.stop(0, signal.SIGKILL)

    def begin(self, *argv, **options):
        return self.world.spawn(CAIRN, *argv, "--dir", self.data, **options)

    def attempt(self, *argv, timeout=170):
        """A command's exit code, or None if it had to be stopped, and its output."""
        return outcome_of(self.begin(*argv), timeout)

    def must(self, *argv, timeout=170):
        code, said = self.attempt(*argv, timeout=timeout)
        need(code == 0, f"cairn {argv} gave {code}: {said[-600:]}")
        return said

    def json(self, *argv):
        """What a command reports, whatever its exit code."""
        return json.loads(self.run(*map(str, argv), "--json", check=False).stdout)

    def owners(self):
        """A function from a room's or a user's ID to the name of the node that owns it now."""
        placement = self.status()["placement"]
        return lambda key: placement[shard_of(key, len(placement))]["owner"]

    def address_of(self, node):
        """A node's own plain port."""
        url = next(each for each in self.status()["nodes"] if each["name"] == node.name)
        host, _, port = url["client_url"].removeprefix("http://").rpartition(":")
        return host, int(port)

    def workers(self, kind):
        """The processes of `front_worker` or of `shard_worker`."""
        return [each for each in self.programs.living() if f"cairn.node.{kind}" in each.cmdline()]

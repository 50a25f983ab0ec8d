"""A cluster whose nodes each have a network namespace, so that their links can be cut.

It needs root, `iproute2` and, for cuts, `nftables`. The test itself moves into a namespace with no
way out, so that its links, cuts and ports touch nothing else.
"""

import ctypes
import json
import os
import shutil
import signal
import subprocess
from contextlib import suppress

from sim.servers.processes import environment
from tests.rigs.basics import CAIRN, NAME, SETTINGS, need, outcome_of, sh, until
from tests.rigs.members import Member
from tests.rigs.servers import kill_group, shard_of

NET = "10.77.0"
HERE = f"{NET}.254"
"""The test's own address, as the nodes see it."""
_FLAGS = {"net": 0x40000000, "mnt": 0x20000}
_CLONE_FS = 0x200


def isolate(world, kind):
    """Until the test ends, its thread and all that this starts have a new "net" or "mnt"."""
    libc = ctypes.CDLL(None, use_errno=True)
    former, folder = os.open(f"/proc/thread-self/ns/{kind}", os.O_RDONLY), os.getcwd()
    world.listeners.callback(os.close, former)

    def come_back():
        need(libc.unshare(_CLONE_FS) == libc.setns(former, _FLAGS[kind]) == 0, "the way back")
        os.chdir(folder)

    need(libc.unshare(_FLAGS[kind]) == 0, f"unshare: {os.strerror(ctypes.get_errno())}")
    world.listeners.callback(come_back)
    if kind == "mnt":
        sh("mount", "--make-rprivate", "/")


def make_switch(world):
    isolate(world, "net")
    sh("ip", "link", "set", "lo", "up")
    sh("ip", "link", "add", "switch", "type", "bridge")
    sh("ip", "address", "add", f"{HERE}/24", "dev", "switch")
    sh("ip", "link", "set", "switch", "up")


def plug_in(world, number):
    """Makes a machine at `NET.number`. Gives the words that run a program there."""
    holder = world.spawn("unshare", "--net", "sh", "-c", "echo; read _", stdin=subprocess.PIPE)
    need(holder.stdout.readline() == "\n", "a namespace for a node")
    enter, port = ["nsenter", f"--net=/proc/{holder.pid}/ns/net"], f"port{number}"
    sh("ip", "link", "add", port, "type", "veth", "peer", "name", "eth0", "netns", holder.pid)
    sh("ip", "link", "set", port, "master", "switch", "up")
    for step in ("link set lo up", f"address add {NET}.{number}/24 dev eth0", "link set eth0 up"):
        sh(*enter, "ip", *step.split())
    return enter


class Node:
    def __init__(self, world, number):
        self.world, self.name, self.host = world, f"n{number}", f"{NET}.{number}"
        self.address, self.data, self.process = (self.host, 8008), world.root / self.name, None
        self.enter = plug_in(world, number)

    def start(self, variables=None):
        command = *self.enter, CAIRN, "node", "run", "--dir", self.data, "--name", self.name
        with open(self.data / "output.log", "ab") as log:
            variables = environment() | (variables or {})
            self.process = self.world.spawn(*command, stdout=log, env=variables)

    def kill(self):
        kill_group(self.process)
        self.process = None

    def stop(self):
        """SIGTERM, as for a rolling restart."""
        self.process.terminate()
        with suppress(subprocess.TimeoutExpired):
            self.process.wait(45)
        self.kill()

    def pause(self):
        os.killpg(self.process.pid, signal.SIGSTOP)

    def resume(self):
        os.killpg(self.process.pid, signal.SIGCONT)

    def ignore(self, *others):
        """Drops every packet that arrives from these nodes. With none, ends that."""
        rules = "add table ip cut; delete table ip cut;"
        if others:
            rules += "add table ip cut; add chain ip cut in { type filter hook input priority 0; };"
            rules += "".join(f"add rule ip cut in ip saddr {other.host} drop;" for other in others)
        sh(*self.enter, "nft", rules)

    def attempt(self, *argv, **options):
        command = self.world.spawn(*self.enter, CAIRN, *argv, "--dir", self.data, **options)
        return outcome_of(command, 200)


class WiredCluster:
    """Made by `cairn init`, and healthy. It trusts and may call listeners at `HERE`."""

    SHARDS, server_name = 6, NAME

    def __init__(self, world, nodes=3):
        make_switch(world)
        self.nodes = [Node(world, number) for number in range(1, nodes + 1)]
        self.address = self.nodes[0].address
        settings = SETTINGS | {
            "registration.open": "true",
            "limits.rate": "false",
            "history.min_age": "0s",
            "http.plain_host": "0.0.0.0",
            "federation.allow_networks": f"{NET}.0/24",
            "federation.extra_ca": world.authority.certificate,
        }
        sh(
            *(CAIRN, "init", "--dir", world.root / "seed", "--server-name", NAME),
            *("--shards", self.SHARDS, "--engine", "rocksdb", "--budget", f"{2 * nodes}GB"),
            *(f"--node={node.name}={node.host}" for node in self.nodes),
            *(f"--set={key}={value}" for key, value in settings.items()),
        )
        for node in self.nodes:
            shutil.copytree(world.root / "seed", node.data)
            node.start()
        self.wait()

    def status(self):
        for node in self.nodes:
            if node.process:
                with suppress(ValueError):
                    return json.loads(
                        node.attempt("status", "--json", stderr=subprocess.DEVNULL)[1]
                    )
        return {}

    def wait(self):
        need(until(lambda: self.status().get("healthy"), 150, 0.7), "a healthy cluster")

    def shard_of(self, key):
        return shard_of(key, self.SHARDS)

    def owners(self):
        """A function from a user's, room's or alias's ID to the node that owns it now."""
        placement, nodes = self.status()["placement"], {node.name: node for node in self.nodes}
        return lambda key: nodes[placement[self.shard_of(key)]["owner"]]


class User(Member):
    """Its rooms are of the server's default version."""

    ROOM_VERSION = None

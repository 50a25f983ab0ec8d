"""The runbook, with a loopback address and a directory of its own for each machine."""

import json
import shutil
import signal
import subprocess
import sys
from pathlib import Path

from sim.servers.ports import free_port
from sim.servers.processes import Programs, environment, wait_until
from tests.move.moving_rig import files_holding

CAIRN = Path(sys.executable).parent / "cairn"


class Machines:
    def __init__(self, directory, count, *options):
        self.programs, self.log = Programs(), directory.with_suffix(".log")
        self.homes = [directory / f"m{number}" for number in range(count)]
        self.running = {}
        port = free_port()
        nodes = [
            f"--node=m{n}=127.10.{port % 250}.{port // 250 % 50 * 4 + n + 1}" for n in range(count)
        ]
        ports = [f"--port={port}", f"--federation-port={free_port()}"]
        few = ["--set=processes.fronts=1", "--set=processes.shard_workers=1", "--budget=3GB"]
        self.run("init", *nodes, *ports, *few, *options)
        for home in self.homes[1:]:
            shutil.copytree(self.homes[0], home)
        for number in range(count):
            self.start(number)

    def start(self, number):
        command = [CAIRN, "node", "run", "--dir", self.homes[number], "--name", f"m{number}"]
        self.running[number] = self.programs.start(command, self.log)

    def stop(self, number):
        self.running[number].send_signal(signal.SIGINT)
        self.running.pop(number).wait(60)

    def run(self, *words, machine=0, check=True):
        command = [CAIRN, *words, "--dir", self.homes[machine]]
        result = subprocess.run(
            command, capture_output=True, text=True, input="", env=environment()
        )
        assert result.returncode == 0 or not check, result.stderr
        print(f"$ cairn {' '.join(map(str, words))}\n{result.stdout[:300]}{result.stderr}")
        return result.stdout + result.stderr

    def wait_for(self, condition):
        wait_until(condition, self.running[0], self.log, 120)

    def is_healthy(self):
        return json.loads(self.run("status", "--json", check=False))["healthy"]


def test_the_key_reaches_every_new_machine_and_leaves_every_old_one(tmp_path):
    old = Machines(
        tmp_path / "old", 3, "--server-name=example.org", "--shards=5", "--engine=sqlite"
    )
    try:
        new = Machines(tmp_path / "new", 3, "--standby")
        try:
            follow_the_runbook(old, new, tmp_path / "invitation.json")
        finally:
            new.programs.stop(stop_signal=signal.SIGINT)
    finally:
        old.programs.stop(stop_signal=signal.SIGINT)
        for log in tmp_path.glob("*/*/nodes/*/log"):
            shutil.rmtree(log, ignore_errors=True)


def follow_the_runbook(old, new, invitation):
    old.wait_for(old.is_healthy)
    new.wait_for(new.is_healthy)
    key = (old.homes[0] / "secrets/signing.key").read_bytes()
    seats = json.loads(old.run("status", "--json"))["placement"]
    assert [seat["shard"] for seat in seats] == list(range(5))
    assert all(len({seat["owner"], seat["standby"]} & {"m0", "m1", "m2"}) == 2 for seat in seats)
    old.run("user", "add", "ada")
    new.run("move", "invite", invitation, machine=1)
    assert "5 of 5 shards verified" in old.run("move", "start", "--to", invitation)

    old.stop(2)
    new.stop(2)
    assert "rehearsal stayed sealed" in old.run("move", "cutover", "--rehearse")
    assert "The new cluster is serving" in old.run("move", "cutover", machine=1)
    assert not any(files_holding(home, key.split()[-1]) for home in old.homes[:2])
    assert "@ada:example.org" in new.run("user", "add", "ada", check=False)
    assert "@bob:example.org" in new.run("user", "add", "bob")
    assert "The server has moved" in old.run("user", "add", "cy", check=False)

    old.start(2)
    new.start(2)
    new.wait_for(new.is_healthy)
    old.wait_for(old.is_healthy)

    def copies(machines):
        return [path for home in machines.homes for path in files_holding(home, key.split()[-1])]

    new.wait_for(lambda: copies(new) == [home / "secrets/signing.key" for home in new.homes])
    old.wait_for(lambda: not copies(old))  # One machine was off at the handover.
    new.run("verify")

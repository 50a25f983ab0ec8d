"""Upgrading to a later release and going back, on running servers."""

import itertools
import json
import shutil
import threading
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest
from msgspec.structs import replace

from cairn.cluster.deployment.home import Home
from tests.rigs.basics import q, until
from tests.rigs.machines import Machines, Visitor
from tests.rigs.members import text
from tests.rigs.servers import kill_group
from tests.upgrade.next_release import LEVEL, NEW_FORMS, VERSION, NextRelease

TOO_OLD = f"has format {LEVEL}, and this release reads {LEVEL - 1}"


@pytest.fixture
def new(world):
    return NextRelease(world.root / "next")


class Writer(Visitor):
    """Sends messages and changes a profile through each machine in turn, and follows by /sync."""

    def __init__(self, cluster, name):
        super().__init__(cluster, name=name)
        self.room_id, self.sent, self.retries = self.room(), [], Counter()
        self._machines = itertools.cycle(cluster.names)

    def insist(self, method, path, body=None):
        def attempt():
            self.via = next(self._machines)
            status, reply = self.once(method, path, body)
            assert status in (0, 200, 429, 503), (path, status, reply)
            self.retries[status] += status != 200
            return status == 200 and [reply]

        replies = until(attempt, 120, 0.05)
        assert replies, (path, self.retries)
        return replies[0]

    def write(self):
        number, profile = len(self.sent), f"/profile/{q(self.id)}"
        path = f"/rooms/{q(self.room_id)}/send/m.room.message/{number}"
        self.sent.append(self.insist("PUT", path, text(str(number)))["event_id"])
        self.insist("PUT", f"{profile}/org.example.count", {"org.example.count": number})
        assert self.insist("GET", profile)["org.example.count"] == number
        since = f"?since={self.since}" if self.since else ""
        self.since = self.insist("GET", f"/sync{since}")["next_batch"]

    def check(self):
        messages = [e for e in self.history(self.room_id) if e["type"] == "m.room.message"]
        assert [event["event_id"] for event in messages] == self.sent


@contextmanager
def writing(writers):
    is_over = threading.Event()

    def keep_writing(writer):
        while not is_over.wait(0.1):
            writer.write()

    with ThreadPoolExecutor(len(writers)) as threads:
        outcomes = threads.map(keep_writing, writers)
        try:
            yield
        finally:
            is_over.set()
        list(outcomes)


def succeed(cluster, machine, *argv):
    code, said = cluster.run(machine, *argv, timeout=180)
    assert code == 0, said
    return said


def refuse(cluster, machine, *argv):
    code, said = cluster.run(machine, *argv)
    assert code == 1, said
    assert "Traceback" not in said
    return said


def releases(cluster):
    return json.loads(succeed(cluster, "a", "upgrade", "status", "--json"))


def roll(cluster, names, prefix, killed):
    for name in names:
        if name == killed:
            cluster.kill(name)
        else:
            succeed(cluster, name, "node", "drain", name)
            cluster.stop(name)
        cluster.prefix[name] = prefix
        cluster.start(name)
        cluster.wait()


def files_of(cluster, name):
    paths = [path for path in cluster.home(name).rglob("*") if path.is_file()]
    return {path: path.stat().st_mtime_ns for path in paths if path.parent.name != "run"}


@pytest.mark.timeout(900)
def test_forward_back_forward_and_finalize_under_load_with_a_kill_at_each_step(world, new):
    cluster = Machines(world, shards=3, settings={"processes.drain_timeout": "5"}).up()
    writers = [Writer(cluster, f"writer{number}") for number in range(3)]
    with writing(writers):
        roll(cluster, "ab", new.prefix, killed="a")
        assert "c still runs" in refuse(cluster, "a", "upgrade", "finalize")
        assert "This command is of an older" in refuse(cluster, "c", "upgrade", "finalize")
        roll(cluster, "c", new.prefix, killed=None)
        assert until(lambda: "old sealed index" in new.marks(), 90)
        roll(cluster, "abc", [], killed="b")
        roll(cluster, "abc", new.prefix, killed="c")
        before = releases(cluster)
        assert (before["level"], before["can_finalize"]) == (LEVEL - 1, True)
        assert {node["release"] for node in before["nodes"]} == {VERSION}
        assert not new.marks() & NEW_FORMS

        finalizing = cluster.spawn("a", "upgrade", "finalize")
        assert until(lambda: new.marks() & NEW_FORMS, 90, 0.01)
        kill_group(finalizing)
        roll(cluster, "b", new.prefix, killed="b")
        assert f"at level {LEVEL}" in succeed(cluster, "a", "upgrade", "finalize")
        assert until(lambda: new.marks() >= NEW_FORMS, 90), new.marks()

    cluster.kill("c")
    cluster.prefix["c"] = []
    for has_old_charter in (False, True):
        if has_old_charter:
            shutil.copy(cluster.home("seed") / "cluster.json", cluster.home("c"))
        files = files_of(cluster, "c")
        assert TOO_OLD in refuse(cluster, "c", "node", "run", "--name", "c")
        assert files_of(cluster, "c") == files
    assert TOO_OLD in refuse(cluster, "seed", "node", "remove", "c")
    cluster.prefix["c"] = new.prefix
    cluster.start("c")
    cluster.wait()
    for writer in writers:
        writer.check()
        print(len(writer.sent), "messages. Retries by status:", writer.retries)
    succeed(cluster, "a", "verify")


def test_a_release_that_is_too_new_changes_nothing(world):
    cluster = Machines(world, "a")
    files = files_of(cluster, "a")
    cluster.prefix["a"] = NextRelease(world.root / "later", skipped=1).prefix
    assert f"needs level {LEVEL}" in refuse(cluster, "a", "node", "run", "--name", "a")
    assert files_of(cluster, "a") == files


@pytest.mark.parametrize("command", ["node run --name a", "backup --to {}/backups"])
def test_a_cluster_that_runs_at_level_6_must_be_finalized_first(world, command):
    cluster = Machines(world, "ab")
    cluster.start("b")
    assert until(lambda: any(node["up"] for node in cluster.status()["nodes"]), 90)
    for home in map(Home, map(cluster.home, "ab")):  # A node answers with its directory's level.
        home.write_charter(replace(home.read_charter(), format=6))
    files = files_of(cluster, "a")
    said = refuse(cluster, "a", *(word.format(world.root) for word in command.split()))
    assert "Upgrade to 0.7.0 first, and run its cairn upgrade finalize" in " ".join(said.split())
    assert files_of(cluster, "a") == files


def test_a_continuous_backup_must_be_upgraded_too_and_keeps_the_way_back(world, new):
    cluster, backups = Machines(world, "a").up(), world.root / "backups"
    Writer(cluster, "alice").write()
    assert "nothing to finalize" in succeed(cluster, "a", "upgrade", "finalize")
    follower = cluster.spawn("a", "backup", "--follow", "--to", backups)
    assert until(lambda: (cluster.status().get("backup") or {}).get("has_saved"), 90)
    roll(cluster, "a", new.prefix, killed="a")
    assert "continuous backup" in refuse(cluster, "a", "upgrade", "finalize")
    kill_group(follower)
    follower = cluster.spawn("a", "backup", "--follow", "--to", backups)
    assert until(lambda: releases(cluster)["can_finalize"], 90)
    old = max(backups.glob("points/[!.]*"))
    succeed(cluster, "a", "upgrade", "finalize")
    assert until(lambda: max(backups.glob("points/[!.]*")) > old, 90)
    succeed(cluster, "a", "backup", "--unfollow")
    follower.wait(90)

    restore = "restore", "--from", backups, "--budget", "2GB"
    assert TOO_OLD in (said := refuse(cluster, "r", *restore))
    assert f"--at {old.name} --old-credentials" in " ".join(said.split())
    succeed(cluster, "r", *restore, "--at", old.name, "--old-credentials")

"""Machines without their disks, and with the first `cluster.json`, found a second log."""

import shutil

from cairn.node.etcd.recovery import LogCopy, Wait, decide, next_generation
from cairn.node.etcd.recovery import Testimony as Word
from tests.rigs.basics import until
from tests.rigs.machines import Machines, Visitor


def test_no_generation_is_founded_across_two_logs():
    def founded(name):
        generation = next_generation([Word(None)] * 3, name, False)
        return Word(LogCopy(generation, (2, 9), [[1, 2, 3]]), known=generation)

    true, empty = founded("true"), founded("empty")
    plan = decide("abc", {"a": true, "b": empty, "c": empty})
    assert isinstance(plan, Wait)
    assert "a has one log, and b, c another" in plan.reason


def test_a_disk_that_returns_to_a_log_founded_without_it_is_kept(world):
    cluster = Machines(world).up()
    alice = Visitor(cluster)
    event_id = alice.say(room := alice.room())
    cluster.kill(*"abc")
    for name in "abc":
        (cluster.home(name) / "nodes").rename(cluster.root / f"disk-{name}")
        shutil.copy(cluster.root / "seed/cluster.json", cluster.home(name))
    cluster.up()

    def put_back(name):
        cluster.kill(name)
        shutil.rmtree(cluster.home(name) / "nodes")
        (cluster.root / f"disk-{name}").rename(cluster.home(name) / "nodes")

    put_back("a")
    cluster.start("a")
    until(lambda: cluster.processes["a"].poll() or cluster.status("b")["healthy"], 90)
    assert "the other nodes run another" in (cluster.root / "a.err").read_text()
    cluster.kill("a")
    put_back("b")
    put_back("c")
    cluster.up()
    assert event_id in [event["event_id"] for event in alice.history(room)]

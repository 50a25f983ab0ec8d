"""A revocation goes on without a node that has no reserve key to list, or that is leaving."""

import shutil
import signal
from asyncio import to_thread

from msgspec.structs import replace

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.deployment.roster_edits import edit_roster
from cairn.node.revocation import revoking
from tests.operations.old_secrets import admin_status, assert_shut_out
from tests.operations.test_removed_machines import said_by
from tests.operations.test_shutting_out_without_a_node import add_front
from tests.rigs.basics import until
from tests.rigs.machines import Machines, Visitor

FREEZES_AFTER_DRAWING = """
import sys

if "node" in sys.orig_argv and "run" in sys.orig_argv:
    from cairn.node import revocation
    import os, signal

    asked = revocation.Revoker.roster_at

    async def roster_at(revoker, version):
        roster = await asked(revoker, version)
        if revoker.access.node == "c" and roster.trust and revocation.Revoker.roster_at != asked:
            revocation.Revoker.roster_at = asked  # Calls that queue meanwhile must not pause it.
            os.killpg(0, signal.SIGSTOP)
        return roster

    revocation.Revoker.roster_at = roster_at
"""


def in_every_node(world, monkeypatch, code):
    (folder := world.root / "patch").mkdir()
    (folder / "sitecustomize.py").write_text(code)
    monkeypatch.setenv("PYTHONPATH", str(folder))


def copy_by_hand(cluster, source, target):
    data = shutil.ignore_patterns("nodes", "run")
    shutil.copytree(cluster.home(source), cluster.home(target), ignore=data, dirs_exist_ok=True)


def has_ended(home):
    return until(lambda: (now := home.read_charter().roster).trust and not now.revocation, 180)


async def test_an_heir_that_was_copied_by_hand_is_not_awaited_and_can_start_later(world):
    cluster = Machines(world, "a").up()
    add_front(cluster, "x", via="a")
    said_by(cluster, "a", "node", "replace", "x")
    copy_by_hand(cluster, "a", "y")
    home, old = Home(cluster.home("a")), Home(cluster.home("x"))
    assert has_ended(home)
    assert admin_status(home.read_charter().roster.find("a"), old.admin_secret()) == 401

    cluster.start("y", name="x")
    cluster.wait()
    assert until(lambda: Home(cluster.home("y")).admin_secret() == home.admin_secret())
    await assert_shut_out(old, Home(cluster.home("y")))


async def test_nor_is_a_node_that_has_only_what_the_removed_one_has(world):
    """One has never run, and one has lost its data. Each stops, and says what it needs."""
    cluster = Machines(world, "a").up()
    add_front(cluster, "x", via="a")
    add_front(cluster, "y", via="x")
    add_front(cluster, "z", via="a")
    cluster.start("z")
    assert until(lambda: not any(cluster.home("z").glob("reserve-*")), 120)
    cluster.kill("z")
    shutil.rmtree(cluster.data("z"))
    said = said_by(cluster, "a", "node", "remove", "x")
    assert "no longer let anyone in. y did not answer, so copy secrets/" in said
    node = Home(cluster.home("a")).read_charter().roster.find("a")
    assert admin_status(node, Home(cluster.home("x")).admin_secret()) == 401

    cluster.start(*"yz")
    for name in "yz":
        cluster.processes[name].wait(120)
        assert "from before a node was removed" in cluster.log(name)
        copy_by_hand(cluster, "a", name)
        cluster.start(name)
    cluster.wait()
    await assert_shut_out(Home(cluster.home("x")), Home(cluster.home("y")))


async def test_nor_one_that_is_paused_after_drawing_its_key_or_is_leaving(world, monkeypatch):
    in_every_node(world, monkeypatch, FREEZES_AFTER_DRAWING)
    cluster = Machines(world).up()
    alice, home, desk = Visitor(cluster), Home(cluster.home("a")), Home(cluster.root / "seed")
    event_id = alice.say(room := alice.room())
    assert until(lambda: any(cluster.data("c").glob("reserve-*")), 60)

    def begin(old):
        nodes = [replace(node, is_leaving=node.name == "b") for node in old.nodes]
        return revoking(desk, replace(old, nodes=nodes), ["x"])

    await edit_roster(access := Access(desk), begin)
    await access.close()
    first = desk.read_charter().roster.revocation.trust
    assert await to_thread(has_ended, home)
    assert home.read_charter().roster.trust.name != first.name

    cluster.signal(signal.SIGCONT, "c")
    is_back = until(lambda: Home(cluster.home("c")).admin_secret() == home.admin_secret(), 120)
    assert is_back, (cluster.root / "c.err").read_text()[-3000:]
    assert until(lambda: sum(each["up"] for each in cluster.status("seed")["nodes"]) == 3, 90)
    assert until(lambda: desk.admin_secret() == home.admin_secret())
    assert alice.sees(room, event_id)

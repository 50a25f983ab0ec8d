"""A node that is down holds up no revocation, and comes back by itself."""

import shutil

import pytest

from cairn.cluster.deployment.home import Home
from tests.operations.old_secrets import admin_status, assert_shut_out
from tests.operations.test_removed_machines import said_by
from tests.rigs.basics import until
from tests.rigs.machines import Machines, Visitor


def add_front(cluster, name, via="b"):
    front = f"{name}={cluster.host(name)}", "--front", *cluster.ports
    said_by(cluster, via, "node", "add", *front, "--export", cluster.home(name))


@pytest.mark.parametrize("names", ["abc", "abcde"])
async def test_a_machine_is_shut_out_while_the_first_node_is_down(world, names):
    cluster = Machines(world, names).up()
    alice, home = Visitor(cluster, "b"), Home(cluster.home("b"))
    event_id = alice.say(room := alice.room())
    add_front(cluster, "x", via="a")  # So it has all of a's secrets.
    old_key, removed = said_by(cluster, "b", "key", "export"), Home(cluster.home("x"))
    cluster.kill("a")
    cluster.wait("ready")

    assert "no longer let anyone in" in said_by(cluster, "b", "node", "remove", "x")
    assert admin_status(home.read_charter().roster.find("b"), removed.admin_secret()) == 401
    assert said_by(cluster, "b", "key", "export") != old_key
    alice.say(room)

    cluster.start("a")
    cluster.wait()
    assert until(lambda: Home(cluster.home("a")).admin_secret() == home.admin_secret())
    await assert_shut_out(removed, Home(cluster.home("a")))
    alice.via = "a"
    assert alice.sees(room, event_id)


@pytest.mark.parametrize(("names", "dead"), [("a", "x"), ("abc", "c")])
async def test_a_replacement_that_has_not_started_holds_up_nothing(world, names, dead):
    cluster = Machines(world, names).up()
    alice, home, old = Visitor(cluster), Home(cluster.home("a")), Home(cluster.home(dead))
    event_id = alice.say(room := alice.room())
    if dead in names:
        cluster.kill(dead)
        cluster.wait("ready")
    else:
        add_front(cluster, dead, via="a")
    said_by(cluster, "a", "node", "replace", dead, "--export", cluster.home("y"))
    assert until(lambda: (now := home.read_charter().roster).trust and not now.revocation, 120)
    assert admin_status(home.read_charter().roster.find("a"), old.admin_secret()) == 401

    cluster.start("y", name=dead)
    cluster.wait()
    assert until(lambda: Home(cluster.home("y")).admin_secret() == home.admin_secret())
    assert until(lambda: not any(cluster.home("y").glob("reserve-*")))
    await assert_shut_out(old, Home(cluster.home("y")))
    alice.via = dead
    assert alice.sees(room, event_id)


def test_the_key_of_an_export_is_not_listed_against_the_machine_that_wrote_it(world):
    cluster = Machines(world, "a").up()
    add_front(cluster, "x", via="a")
    add_front(cluster, "y", via="x")
    assert [path.name for path in cluster.home("y").glob("reserve-*")] == ["reserve-of-y.pem"]
    assert "y did not answer, so copy secrets/" in said_by(cluster, "a", "node", "remove", "x")


def test_a_command_machine_goes_by_the_nodes_that_answer(world):
    cluster = Machines(world).up()
    desk, stale, home = cluster.root / "seed", cluster.root / "stale", Home(cluster.home("b"))
    add_front(cluster, "x")
    said_by(cluster, desk, "node", "replace", "x", "--export", cluster.home("y"))
    cluster.start("y", name="x")
    assert until(lambda: (now := home.read_charter().roster).trust and not now.revocation, 150)
    shutil.copytree(desk, stale)
    cluster.wait()
    cluster.kill("a")
    cluster.wait("ready")
    assert "a: down" in said_by(cluster, "b", "upgrade", "status")

    add_front(cluster, "z", via=desk)
    assert Home(cluster.home("z")).admin_secret() == home.admin_secret()
    assert until(lambda: home.read_charter().roster.find("z"))
    assert "serving" in said_by(cluster, stale, "node", "lost", "z")


def test_a_start_under_the_wrong_name_spares_no_machine(world):
    cluster = Machines(world, "a").up()
    add_front(cluster, "x", via="a")
    cluster.start("x")
    cluster.wait()
    (stray := cluster.home("a") / "nodes/x").mkdir()  # As 0.6.0 left it.
    assert cluster.run("a", "node", "run", "--name", "x")[0] == 1
    assert stray.exists()
    assert cluster.run(desk := cluster.root / "seed", "node", "run")[0] == 1
    assert not (desk / "nodes").exists()
    cluster.kill("x")
    said_by(cluster, "a", "node", "replace", "x", "--export", cluster.home("y"))
    assert Home(cluster.home("a")).read_charter().roster.revocation


def test_a_removal_can_be_given_on_a_stopped_nodes_machine(world):
    cluster = Machines(world).up()
    add_front(cluster, "x")
    cluster.stop("a")
    cluster.wait("ready")
    assert "no longer let anyone in" in said_by(cluster, "a", "node", "remove", "x")
    assert cluster.reaches("ready", 90, "a")


def test_an_admin_secret_that_was_written_by_hand_stays(world):
    cluster = Machines(world, "a").up()
    add_front(cluster, "x", via=(desk := cluster.root / "seed"))
    said_by(cluster, desk, "node", "remove", "x")
    Home(desk).admin_secret_file.write_text("newer\n")
    cluster.status(desk)
    assert Home(desk).admin_secret() == "newer"

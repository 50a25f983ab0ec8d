"""An evicted machine has only its own copy of the roster and the budget, which goes out of date."""

from cairn.cluster.deployment.home import Home
from tests.rigs.basics import need, until
from tests.rigs.machines import Machines


def without_d(world):
    """Node d is stopped, and its copy says that it is evicted and that the budget has no room."""
    settings = {"eviction.after": "10s"}
    cluster = Machines(world, "abcd", "--budget", "1600MB", shards=1, settings=settings).up()
    cluster.kill("d")
    charter = Home(cluster.home("a")).read_charter
    need(until(lambda: charter().roster.find_evicted("d"), 120), "an eviction")
    run(cluster, "budget", "set", "1500MB", "--yes")
    Home(cluster.home("d")).remember(charter().roster, 1500 * 10**6)
    return cluster


def run(cluster, *argv):
    code, said = cluster.run("a", *argv)
    need(code == 0, said)


def is_whole(cluster):
    return (status := cluster.status("a"))["healthy"] and len(status["nodes"]) == 4


def test_a_refused_node_comes_back_once_the_budget_is_raised(world):
    cluster = without_d(world)
    cluster.start("d")
    assert until(lambda: "at least 1.6 GB" in (world.root / "d.err").read_text(), 120)
    run(cluster, "budget", "set", "2GB")
    assert until(lambda: is_whole(cluster), 120, 1), cluster.status("a")["problems"]


def test_a_power_cut_before_the_node_has_heard_of_its_readmission(world):
    cluster = without_d(world)
    run(cluster, "budget", "set", "2GB")
    run(cluster, "node", "replace", "d")
    cluster.kill(*"abc")
    cluster.start(*"abcd")
    assert until(lambda: is_whole(cluster), 120, 1), cluster.status("a")["problems"]

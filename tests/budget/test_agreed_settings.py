"""One machine's settings delete nothing that another's would keep."""

import math

import pytest

from cairn.cluster.budget.agreed import agreed
from cairn.cluster.directory import encode
from cairn.cluster.roster import ROSTER_KEY, Roster
from cairn.cluster.settings import Settings
from cairn.rooms.compaction.settings import agreed_history
from cairn.services.budget.declaring import disagreements
from tests.budget.scripted_cluster import Process, node_named, scripted_cluster

DAY_S = 86_400
HASTY = Settings({"history": {"min_age": "0s", "anchor_min_age": "1d"}, "media": {"max_age": "1d"}})
CAREFUL = Settings({"history": {"min_age": "90d"}})


@pytest.fixture
async def start_node(tmp_path, monkeypatch):
    async def start(node, settings, roster="ab", evicted=""):
        nodes, gone = ([node_named(name) for name in names] for names in (roster, evicted))
        await cluster.put({ROSTER_KEY: encode(Roster(1, nodes, gone))})
        await (front := Process(cluster, node, settings.tables)).declare()
        return front

    async with scripted_cluster(tmp_path, monkeypatch) as cluster:
        yield start


async def test_the_value_that_keeps_most_counts_until_every_node_has_a_lower_one(start_node):
    await start_node("b", CAREFUL)
    cluster = await start_node("a", HASTY)
    history = agreed_history(cluster, HASTY)
    assert (history.min_age, history.anchor_min_age) == (90 * DAY_S, 90 * DAY_S)
    assert agreed(cluster, "media.max_age", DAY_S) == math.inf
    assert any(
        "history.min_age" in each and "from b" in each for each in disagreements(cluster.view)
    )

    cluster = await start_node("b", HASTY)
    assert (agreed_history(cluster, HASTY).min_age, disagreements(cluster.view)) == (0, [])


async def test_a_node_loses_its_say_when_it_is_removed(start_node):
    await start_node("b", CAREFUL)
    assert agreed_history(await start_node("a", HASTY, roster="a"), HASTY).min_age == 0


async def test_an_evicted_node_keeps_its_say_until_it_is_removed(start_node):
    await start_node("b", CAREFUL)
    cluster = await start_node("a", HASTY, roster="a", evicted="b")
    assert agreed(cluster, "media.max_age", DAY_S) == math.inf
    assert agreed_history(cluster, HASTY).min_age == 90 * DAY_S
    assert cluster.view.known_nodes() == ["a"]
    assert agreed_history(await start_node("a", HASTY, roster="a"), HASTY).min_age == 0


async def test_a_node_whose_file_was_never_seen_keeps_everything_and_is_named(start_node):
    cluster = await start_node("a", HASTY)
    assert agreed_history(cluster, HASTY).min_age > 10_000 * DAY_S
    assert agreed(cluster, "media.max_age", DAY_S) == math.inf
    assert "The settings of b are not known" in disagreements(cluster.view)[0]


async def test_a_node_that_was_added_holds_the_values_in_force_until_it_starts(start_node):
    await start_node("a", CAREFUL, roster="a")
    assert disagreements((await start_node("a", CAREFUL)).view) == []
    assert agreed_history(await start_node("a", HASTY), HASTY).min_age == 90 * DAY_S
    assert agreed_history(await start_node("b", HASTY), HASTY).min_age == 0

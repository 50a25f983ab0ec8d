"""One machine's settings delete nothing that another's would keep."""

import math
from types import SimpleNamespace

import pytest

from cairn.cluster.budget.agreed import agreed
from cairn.cluster.directory import VIEW_SPAN, parse_view
from cairn.cluster.settings import Settings
from cairn.rooms.compaction.settings import agreed_history
from cairn.services.budget.declaring import Declarer, disagreements
from tests.rigs.local import LocalCluster

DAY_S = 86_400
HASTY = Settings({"history": {"min_age": "0s", "anchor_min_age": "1d"}, "media": {"max_age": "1d"}})
CAREFUL = Settings({"history": {"min_age": "90d"}})


@pytest.fixture
async def start_node(tmp_path):
    async def start(node, settings, roster="ab"):
        async def look():
            cluster.view = parse_view((await local.log.read([VIEW_SPAN]))[0])

        charter = SimpleNamespace(roster=SimpleNamespace(find=lambda name: name in roster))
        site = SimpleNamespace(access=SimpleNamespace(log=local.log, charter=charter))
        front = SimpleNamespace(
            cluster=(cluster := SimpleNamespace(node=node)),
            settings=settings,
            service=lambda _: site,
            is_in_charge=lambda: True,
            tasks=SimpleNamespace(repeat=lambda *_: None),
        )
        await look()
        await Declarer(front)._declare()
        await look()
        return cluster

    async with LocalCluster(tmp_path, shards=1) as local:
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

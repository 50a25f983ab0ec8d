"""The disks hold more than is reckoned, for good. History pays only for what is Cairn's own."""

import pytest

from cairn.cluster.budget.pacing import Lane
from cairn.cluster.deployment.total import set_budget
from cairn.runtime import clock
from cairn.services.budget.report import _advice
from cairn.services.budget.surplus import PATIENCE_S
from tests.budget.scripted_cluster import MB, Process
from tests.budget.test_consent import begin_eviction, end_evictions, scripted

__all__ = ["scripted"]

PATIENCE = int(PATIENCE_S // 60)


class Watched:
    """A cluster whose disks hold what the shards own, and `more` by part."""

    def __init__(self, cluster, monkeypatch):
        self.cluster, self.more, self.now_s = cluster, {}, clock.monotonic_s()
        self._monkeypatch = monkeypatch

    async def run(self, minutes, sent_a_minute=0):
        """Gives the minutes in which no send was taken."""
        cluster, refused = self.cluster, 0
        for _ in range(minutes):
            self.now_s += 60
            self._monkeypatch.setattr(clock, "monotonic_s", lambda: self.now_s)
            await (meter := cluster.front.meter).survey()
            gauge, disk = meter.gauge(), dict(self.more)
            engines = 4 * MB + int(gauge.working * 2 / (2 + meter.parity_cost())) - 2
            disk["vault"] = disk.get("vault", 0) + gauge.normal + gauge.working - engines
            disk["engines"] = disk.get("engines", 0) + engines
            cluster.disks = {"a": disk}
            if (await meter.read()).pace(meter.lane_costs(), False)[Lane.WRITES]:
                cluster.message_bytes += sent_a_minute
            else:
                refused += 1
            await cluster.front.settle()
        return refused


@pytest.fixture
async def watched(scripted, monkeypatch):
    async with scripted("abcd", 1600 * MB) as cluster:
        yield Watched(cluster, monkeypatch)


async def test_an_unfinished_removal_stops_historys_growth_and_not_sends(watched):
    cluster = watched.cluster
    stored = await cluster.fill(0.99)
    await begin_eviction(cluster, "d")
    await watched.run(4 * PATIENCE, MB)
    assert await watched.run(4 * PATIENCE, MB) == 0
    assert cluster.message_bytes > stored
    await end_evictions(cluster)
    await cluster.front.settle()
    assert cluster.front.meter.gauge().charged == 0


@pytest.mark.parametrize("cause", ["removal", "engines"])
async def test_sends_go_on_after_an_hour_and_history_pays_no_more_than_it_must(watched, cause):
    cluster, meter = watched.cluster, watched.cluster.front.meter
    if cause == "removal":
        await begin_eviction(cluster, "d")
    stored = await cluster.fill(0.99)
    if cause == "engines":
        await meter.survey()
        watched.more = {"engines": meter.gauge().normal}
    assert await watched.run(PATIENCE - 1) == PATIENCE - 1
    assert cluster.message_bytes == stored
    assert "If this lasts for 1 hour" in _advice(meter)
    await watched.run(3)
    assert await watched.run(3 * PATIENCE, MB) == 0
    assert 0.86 < meter.gauge().data / meter.gauge().space < 0.93


async def test_a_new_governor_goes_on_from_the_charge_and_a_raise_ends_it(watched):
    cluster = watched.cluster
    await cluster.fill(0.99)
    watched.more = {"engines": 250 * MB}
    await watched.run(PATIENCE + 2)
    cluster.front = Process(cluster)
    await cluster.front.look()
    assert await watched.run(2 * PATIENCE, MB) == 0
    await set_budget(cluster.front, 2000 * MB)
    stored = cluster.message_bytes
    assert await watched.run(20, MB) == 0
    assert (cluster.message_bytes, cluster.front.meter.gauge().charged) == (stored + 20 * MB, 0)


async def test_a_surplus_that_has_gone_and_comes_again_must_last_again(watched):
    await watched.cluster.fill(0.99)
    watched.more = {"engines": 250 * MB}
    await watched.run(PATIENCE + 2)
    watched.more = {}
    await watched.run(2)
    stored = await watched.cluster.fill(0.99)
    watched.more = {"engines": 250 * MB}
    await watched.run(PATIENCE - 2)
    assert watched.cluster.message_bytes == stored


@pytest.mark.parametrize(
    "more",
    [
        {"other": 200, "engines": 60},
        {"vault": 200, "engines": 60},
        {"set-aside": 200, "engines": 60},
        {"log": 600, "engines": 60},
        {"engines": 100},
        {"engines": 500},
    ],
    ids=["a stray", "a stray in the vault", "set aside", "a swollen log", "fits", "hopeless"],
)
async def test_nothing_else_costs_a_message(watched, more):
    stored = await watched.cluster.fill(0.99)
    watched.more = {part: size * MB for part, size in more.items()}
    await watched.run(3 * PATIENCE)
    assert watched.cluster.message_bytes == stored


@pytest.mark.parametrize("interruption", ["it passes", "nobody looks"])
async def test_only_a_whole_watched_hour_counts(watched, interruption):
    stored = await watched.cluster.fill(0.99)
    for _ in range(3):
        watched.more = {"engines": 250 * MB}
        assert await watched.run(PATIENCE - 2) == PATIENCE - 2
        if interruption == "it passes":
            watched.more = {}
            await watched.run(1)
        else:
            watched.now_s += PATIENCE_S
    assert watched.cluster.message_bytes == stored

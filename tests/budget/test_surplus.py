"""History is inside its room, and yet the disks are too full for a send."""

from types import SimpleNamespace

import pytest

from cairn.cluster.budget.pacing import Lane
from cairn.services.budget import surplus
from cairn.services.budget.outage import is_room_spent
from cairn.services.budget.policy import ALL_FULL, Gauge
from cairn.services.budget.report import _advice, surplus_warnings
from tests.budget.scripted_cluster import MB, Process
from tests.budget.test_consent import begin_eviction, scripted

__all__ = ["scripted"]


@pytest.fixture
def run(monkeypatch):
    """Has the governor watch disks that hold `more(normal)` beyond what the shards own."""
    now = SimpleNamespace(s=0.0)
    monkeypatch.setattr(surplus, "clock", SimpleNamespace(monotonic_s=lambda: now.s))
    monkeypatch.setattr(surplus, "LONGEST_LOOK_S", surplus.HOUR_S)

    async def run(cluster, hours, more, part="engines"):
        front = cluster.front
        for _ in range(hours):
            now.s += surplus.HOUR_S
            await front.declare()
            await front.meter.survey()
            normal = front.meter.gauge().normal
            cluster.disks = {"a": {"vault": normal, part: more(normal)}}
            await front.meter.read()
            await front.tick()
        return front.meter.gauge().pace(front.meter.lane_costs(), False)[Lane.WRITES] > 0

    return run


@pytest.mark.parametrize("cause", ["removal", "engines"])
async def test_sends_go_on_after_a_day_whatever_restarts(scripted, run, cause):
    def more(_):
        return 0 if cause == "removal" else 700 * MB

    async with scripted("abcd", 1600 * MB if cause == "removal" else 2400 * MB) as cluster:
        if cause == "removal":
            await begin_eviction(cluster, "d")
        stored = await cluster.fill(0.99)
        assert not await run(cluster, 12, more)
        assert surplus_warnings(cluster.front.meter.gauge())
        cluster.front = Process(cluster)
        assert not await run(cluster, 11, more)
        assert cluster.message_bytes == stored
        assert await run(cluster, 3, more)
        gauge = cluster.front.meter.gauge()
        assert gauge.data > 0.85 * gauge.space  # No more was cut than had to be.


async def test_a_surplus_that_has_once_gone_costs_nothing(scripted, run):
    async with scripted() as cluster:
        stored = await cluster.fill(0.99)
        for hours, size in (20, 500 * MB), (1, 0), (20, 500 * MB):
            assert await run(cluster, hours, lambda _, size=size: size) == (not size)
        assert cluster.message_bytes == stored


async def test_a_surplus_that_stops_no_send_costs_nothing(scripted, run):
    async with scripted() as cluster:
        stored = await cluster.fill(0.99)
        assert await run(cluster, 30, lambda normal: normal // 2)
        assert cluster.message_bytes == stored
        assert not surplus_warnings(cluster.front.meter.gauge())


async def test_what_is_set_aside_holds_up_sends_and_costs_no_history(scripted, run):
    async with scripted() as cluster:
        stored, meter = await cluster.fill(0.99), cluster.front.meter
        assert not await run(cluster, 30, lambda _: 500 * MB, "set-aside")
        assert cluster.message_bytes == stored
        assert not is_room_spent(meter.gauge())
        assert "500 MB in set-aside/" in _advice(meter)
        assert await run(cluster, 1, lambda _: 0, "set-aside")


@pytest.mark.parametrize("reserved", [0, 150, 300])
def test_a_flood_that_is_excused_lies_inside_the_budget(reserved):
    gauge = Gauge(1000, 0, normal=reserved, reserved=reserved, shares=300)
    assert gauge.room() + gauge.excusable() + reserved <= ALL_FULL * gauge.space

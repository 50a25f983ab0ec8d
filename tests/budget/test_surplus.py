"""History is inside its room, and yet the disks are too full for a send."""

from dataclasses import replace

import pytest

from cairn.cluster.budget.pacing import Lane
from cairn.runtime import clock
from cairn.services.budget.outage import is_room_spent
from cairn.services.budget.policy import ALL_FULL, Gauge
from cairn.services.budget.report import _advice
from tests.budget.scripted_cluster import MB
from tests.budget.test_consent import scripted

__all__ = ["scripted"]


async def takes_sends_beside(cluster, part, size):
    """Has the governor look at disks that hold so much beyond what the shards own."""
    front = cluster.front
    await front.meter.survey()
    cluster.disks = {"a": {"vault": front.meter.gauge().normal, part: size}}
    await front.meter.read()
    await front.tick()
    return front.meter.gauge().pace(front.meter.lane_costs(), False)[Lane.WRITES] > 0


@pytest.mark.parametrize(
    ("part", "advice"), [("other", "move other files"), ("set-aside", "500 MB in set-aside/")]
)
async def test_files_that_lie_there_for_over_a_day_cost_no_history(
    scripted, monkeypatch, part, advice
):
    async with scripted() as cluster:
        stored, began_s = await cluster.fill(0.99), clock.monotonic_s()
        for minutes in range(26 * 60):
            monkeypatch.setattr(clock, "monotonic_s", lambda at=began_s + 60 * minutes: at)
            takes_sends = await takes_sends_beside(cluster, part, 500 * MB)
            assert (cluster.message_bytes, takes_sends) == (stored, False)
        assert advice in _advice(cluster.front.meter)
        assert await takes_sends_beside(cluster, part, 0)


def test_what_is_set_aside_brings_no_outage_nearer_to_a_cut():
    in_the_unused_shares = Gauge(1000, 660, normal=550, outage=100, shares=295)
    assert not is_room_spent(replace(in_the_unused_shares, data=910, set_aside=250))
    assert is_room_spent(replace(in_the_unused_shares, data=910))


@pytest.mark.parametrize("reserved", [0, 150, 300])
def test_a_flood_that_is_excused_lies_inside_the_budget(reserved):
    gauge = Gauge(1000, 0, normal=reserved, reserved=reserved, shares=300)
    assert gauge.room() + gauge.excusable() + reserved <= ALL_FULL * gauge.space

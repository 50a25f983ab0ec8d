"""History is just inside its room, so nothing is cut, and yet the disks are too full for a send.

Either a removal is left unfinished on a budget of 1.6 GB, or the engines take twice what is
reckoned. In the control the removal is finished, and they take what is reckoned.
"""

from dataclasses import replace

import pytest

from cairn.cluster.budget.pacing import Lane
from tests.budget.scripted_cluster import MB
from tests.budget.test_consent import begin_eviction, end_evictions, scripted
from tests.rigs.known_bugs import CONTROL, bug_unless, known_bug

__all__ = ["scripted"]


@known_bug("writes-wait-for-good")
@pytest.mark.parametrize("cause", ["removal", "engines"])
async def test_sends_go_on_or_history_is_cut(scripted, cause):
    async with scripted("abcd", 1600 * MB) as cluster:
        if cause == "removal":
            await begin_eviction(cluster, "d")
            if CONTROL:
                await end_evictions(cluster)
        await cluster.fill(0.99)
        await cluster.front.settle()
        gauge = (meter := cluster.front.meter).gauge()
        measured = gauge.normal * (2 if cause == "engines" and not CONTROL else 1)
        gauge = replace(gauge, data=gauge.data + measured)
        bug_unless(gauge.excess() or gauge.pace(meter.lane_costs(), False)[Lane.WRITES])

"""A standby's workers write only what the keeper of claims has found room for."""

from types import SimpleNamespace

import pytest

from cairn.move import claims
from cairn.move.claims import Answer, ClaimKeeper
from cairn.services.budget.policy import Gauge

MB = 1_000_000


@pytest.fixture
async def standby(monkeypatch):
    """Its disks have room for 13 MB more, and are measured only when the test says so."""
    state = SimpleNamespace(now_s=0, data=80 * MB)

    async def read():
        return Gauge(space=100 * MB, data=state.data)

    monkeypatch.setattr(claims, "clock", SimpleNamespace(monotonic_s=lambda: state.now_s))
    meter = SimpleNamespace(read=read, lane_costs=lambda: (1.5, 3.5, 3.5))
    state.keeper = ClaimKeeper(meter, SimpleNamespace(spawn=lambda work: work.close()))
    assert state.keeper.grant("early", 1, 0) is Answer.LATER
    await state.keeper.measure()
    return state


def test_nothing_larger_than_the_room_left_is_granted(standby):
    assert standby.keeper.grant("blob", 9 * MB, 0) is Answer.FULL
    assert standby.keeper.grant("rows", 0, 7 * MB) is Answer.FULL
    assert standby.keeper.grant("smaller", 8 * MB, 0) is Answer.GRANTED


async def test_a_claim_counts_until_a_measurement_must_have_seen_it(standby):
    keeper = standby.keeper
    assert [keeper.grant(name, 4 * MB, 0) for name in "ab"] == [Answer.GRANTED] * 2
    keeper.finish("a")
    await keeper.measure()
    standby.now_s += 60
    assert keeper.grant("c", 4 * MB, 0) is Answer.LATER
    standby.data += 6 * MB
    await keeper.measure()
    assert keeper.grant("c", 4 * MB, 0) is Answer.LATER
    standby.now_s += 3600  # The worker that claimed "b" died before it wrote.
    await keeper.measure()
    await keeper.measure()
    assert keeper.grant("c", 4 * MB, 0) is Answer.GRANTED


async def test_a_busy_nodes_earlier_reading_frees_no_claim(standby):
    keeper = standby.keeper
    assert keeper.grant("a", 8 * MB, 0) is Answer.GRANTED
    keeper.finish("a")
    standby.now_s += 60
    await keeper.measure()  # The node is slow to measure, and repeats its last figure.
    assert keeper.grant("b", 8 * MB, 0) is Answer.LATER
    standby.data += 12 * MB
    await keeper.measure()
    assert keeper.grant("b", 8 * MB, 0) is Answer.FULL

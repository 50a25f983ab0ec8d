import asyncio
import time

import pytest

from cairn.runtime import background
from cairn.runtime.background import BackgroundQueue


def spin(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        pass


async def test_the_lane_does_not_run_between_the_steps_of_live_work(monkeypatch):
    monkeypatch.setattr("cairn.runtime.background.LONGEST_SLICE_S", 0.5)
    order = []
    BackgroundQueue().join(lambda _: order.append("lane"))
    for _ in range(5):
        spin(0.0002)
        order.append("live")
        await asyncio.sleep(0)
    while "lane" not in order:
        await asyncio.sleep(0.01)
    assert order == ["live"] * 5 + ["lane"]


async def test_a_loop_that_is_never_quiet_starves_nobody():
    lane = BackgroundQueue()
    steps = asyncio.gather(*(lane.run(lambda n=n: n) for n in range(50)))
    async with asyncio.timeout(10):
        while not steps.done():
            spin(0.001)
            await asyncio.sleep(0)
    assert steps.result() == list(range(50))


async def test_a_burst_drains_before_upkeep_takes_its_share(monkeypatch):
    """On a clock that moves only with the work, so that the loop is never quiet."""
    now, given = [1.0], []
    monkeypatch.setattr(background, "monotonic_s", lambda: now[0])
    lane = BackgroundQueue()

    def upkeep(slice_s):
        now[0] += slice_s + 1e-9
        given.append(slice_s)
        if is_wanted:
            lane.join(upkeep)

    async def share_of_next(seconds):
        given.clear()
        end = now[0] + seconds
        while now[0] < end:
            now[0] += 0.001
            await asyncio.sleep(0)
        return sum(given) / seconds

    for _ in range(2):
        is_wanted = True
        lane.join(upkeep)
        assert 0.02 < await share_of_next(1) < 0.05
        await share_of_next(1)
        assert 0.18 < await share_of_next(1) < 0.21
        is_wanted = False
        await share_of_next(2)

    lane.defer_for(5)
    is_wanted = True
    lane.join(upkeep)
    assert 0.02 < await share_of_next(5) < 0.05
    assert 0.18 < await share_of_next(1) < 0.21
    is_wanted = False
    await share_of_next(1)


async def test_a_step_that_fails_or_is_cancelled_holds_up_no_other():
    lane = BackgroundQueue()
    dropped = asyncio.create_task(lane.run(lambda: 1))
    await asyncio.sleep(0)
    dropped.cancel()
    with pytest.raises(ZeroDivisionError):
        await lane.run(lambda: 1 / 0)
    assert await lane.run(lambda: 2) == 2

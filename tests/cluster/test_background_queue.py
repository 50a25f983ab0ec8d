import asyncio
import time

import pytest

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


async def test_a_step_that_fails_or_is_cancelled_holds_up_no_other():
    lane = BackgroundQueue()
    dropped = asyncio.create_task(lane.run(lambda: 1))
    await asyncio.sleep(0)
    dropped.cancel()
    with pytest.raises(ZeroDivisionError):
        await lane.run(lambda: 1 / 0)
    assert await lane.run(lambda: 2) == 2

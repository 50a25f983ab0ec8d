import asyncio

import pytest

from cairn.runtime import batcher
from cairn.runtime.batcher import Gatherer


async def test_what_a_beat_gives_to_a_link_leaves_in_that_beat():
    gatherer, order, sent = Gatherer(), [], asyncio.Event()

    def produce():
        order.append("produced")
        gatherer.schedule_link(lambda: order.append("second link"))
        gatherer.schedule(sent.set)

    gatherer.schedule_link(lambda: order.append("first link"))
    gatherer.schedule(produce)
    gatherer.schedule(lambda: asyncio.get_running_loop().call_soon(order.append, "later"))
    await asyncio.wait_for(sent.wait(), 60)
    assert order == ["produced", "first link", "second link", "later"]


@pytest.mark.parametrize(("listeners", "beat_s"), [(1, 0.0125), (5, 0.05), (24, 0.2)])
async def test_a_full_process_has_a_long_beat_only_for_many_listeners(
    monkeypatch, listeners, beat_s
):
    gatherer, waits = Gatherer(), []
    gatherer.fit_to(listeners)
    with monkeypatch.context() as patch:
        patch.setattr(batcher.load, "busy_share", lambda: 1.0)
        patch.setattr(batcher, "beat_clock_s", lambda: 0.0)
        patch.setattr(asyncio.get_running_loop(), "call_later", lambda s, _: waits.append(s))
        gatherer.schedule(lambda: None)
    assert waits == [pytest.approx(beat_s)]

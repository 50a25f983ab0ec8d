import asyncio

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

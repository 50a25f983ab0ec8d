"""Giving up a request costs no more than making it."""

import asyncio

from cairn.runtime.abandonment import Abandoned, abandoned_if, await_reply, stop_if_abandoned


async def test_each_of_many_calls_is_withdrawn_once_and_all_are_heard():
    replies, withdrawn = [asyncio.Future() for _ in range(50)], []

    async def call(reply):
        await await_reply(reply, lambda: withdrawn.append(reply))
        await stop_if_abandoned()

    with abandoned_if(lambda: True):
        tasks = [asyncio.create_task(call(reply)) for reply in replies]
        for reply in replies:
            await asyncio.sleep(0)
            assert not any(task.done() for task in tasks)
            reply.set_result(None)
        outcomes = await asyncio.gather(*tasks, return_exceptions=True)
    assert withdrawn == replies[1:]
    assert {type(each) for each in outcomes} == {Abandoned}

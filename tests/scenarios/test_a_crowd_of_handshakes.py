import asyncio
import time

from cairn.api.handshakes import Handshakes


async def test_a_crowd_is_answered_in_order_over_many_turns_and_a_lone_caller_at_once():
    handshakes, answered = Handshakes(), []

    def answer(number):
        end = time.thread_time() + 0.001
        while time.thread_time() < end:
            pass
        answered.append(number)

    for number in range(100):
        handshakes.join(lambda number=number: answer(number))
        assert answered[0] == 0
    assert len(answered) < 50
    async with asyncio.timeout(20):
        while len(answered) < 100:
            await asyncio.sleep(0.01)
    assert answered == list(range(100))

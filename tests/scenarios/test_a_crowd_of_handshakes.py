import asyncio
import time
from functools import partial

from cairn.api import handshakes as pacing
from cairn.api.handshakes import Handshakes


def shake_hands(answered, number):
    end = time.thread_time() + 0.001
    while time.thread_time() < end:
        pass
    answered.append(number)


async def test_a_crowd_is_answered_in_order_over_many_turns_and_a_lone_caller_at_once(monkeypatch):
    monkeypatch.setattr(pacing, "LONG_WAIT_S", 60)
    handshakes, answered = Handshakes(), []
    for number in range(100):
        handshakes.join(partial(shake_hands, answered, number))
        assert answered[0] == 0
    assert len(answered) < 50
    async with asyncio.timeout(20):
        while len(answered) < 100:
            await asyncio.sleep(0.01)
    assert answered == list(range(100))


async def test_a_long_line_is_served_from_its_end_and_without_those_who_left(monkeypatch):
    handshakes, answered = Handshakes(), []
    callers = [partial(shake_hands, answered, number) for number in range(30)]
    for caller in callers:
        handshakes.join(caller)
    at_once = len(answered)
    handshakes.leave(callers[-1])
    monkeypatch.setattr(pacing, "LONG_WAIT_S", 0)
    async with asyncio.timeout(20):
        while len(answered) < 29:
            await asyncio.sleep(0.01)
    assert answered == [*range(at_once), *range(28, at_once - 1, -1)]

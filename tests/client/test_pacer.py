"""How long a front holds replies to long-polls."""

import asyncio

from cairn.runtime.load import load
from cairn.services.sync.pacer import Pacer, SyncSettings


async def _round(pacer, replies):
    waiters = [pacer.loop.create_future() for _ in range(replies)]
    for waiter in waiters:
        pacer.release(waiter, has_events=True)
    await asyncio.gather(*waiters)


async def test_a_busy_front_holds_replies_for_long_only_if_they_are_many(monkeypatch):
    monkeypatch.setattr(load, "hold_s", lambda longest_s: longest_s)
    pacer = Pacer(SyncSettings())
    await _round(pacer, 500)
    assert pacer.hold_s(has_events=True) == SyncSettings().longest_hold
    await _round(pacer, 10)
    assert 0 < pacer.hold_s(has_events=True) < 0.05


async def test_a_front_with_cpu_to_spare_holds_nothing_however_many_replies(monkeypatch):
    monkeypatch.setattr(load, "hold_s", lambda longest_s: 0.0)
    pacer = Pacer(SyncSettings())
    await _round(pacer, 500)
    assert pacer.admits(has_events=True)
    assert pacer.admits(has_events=False)

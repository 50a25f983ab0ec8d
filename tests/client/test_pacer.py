"""How long a front holds replies to long-polls."""

import asyncio

import pytest

from cairn.runtime.load import Load, load
from cairn.services.sync.pacer import Pacer, SyncSettings


async def _round(pacer, replies):
    waiters = [pacer.loop.create_future() for _ in range(replies)]
    for waiter in waiters:
        pacer.release(waiter, has_events=True)
    await asyncio.gather(*waiters)


def _set_load(monkeypatch, loop_share, machine_share):
    monkeypatch.setattr(
        Load, "busy_share", lambda meter: loop_share if meter is load else machine_share
    )


async def test_a_busy_front_holds_replies_for_long_only_if_they_are_many(monkeypatch):
    _set_load(monkeypatch, 1.0, 1.0)
    pacer = Pacer(SyncSettings())
    await _round(pacer, 500)
    assert pacer.hold_s(has_events=True) == SyncSettings().longest_hold
    await _round(pacer, 10)
    assert 0 < pacer.hold_s(has_events=True) < 0.05


async def test_a_front_with_cpu_to_spare_holds_nothing_however_many_replies(monkeypatch):
    _set_load(monkeypatch, 0.1, 1.0)
    pacer = Pacer(SyncSettings())
    await _round(pacer, 500)
    assert pacer.admits(has_events=True)
    assert pacer.admits(has_events=False)


@pytest.mark.parametrize(
    ("loop_share", "machine_share", "is_held"),
    [(0.45, 0.1, False), (0.45, 0.7, True), (0.9, 0.1, True)],
)
async def test_events_are_held_only_if_the_loop_or_the_machine_is_short_of_cpu(
    monkeypatch, loop_share, machine_share, is_held
):
    _set_load(monkeypatch, loop_share, machine_share)
    pacer, longest_s = Pacer(SyncSettings()), SyncSettings().longest_hold
    await _round(pacer, 500)
    assert pacer.hold_s(has_events=True) == (longest_s if is_held else 0)
    assert pacer.hold_s(has_events=False) == longest_s

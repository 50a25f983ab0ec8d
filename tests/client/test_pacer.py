"""How long a front holds replies to long-polls."""

import asyncio
from types import SimpleNamespace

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


@pytest.mark.parametrize(
    ("nodes", "loop_share", "hold_s"), [(1, 0.25, 0), (2, 0.25, 0), (12, 0.25, 0.45), (12, 0.1, 0)]
)
async def test_a_cluster_holds_as_if_it_had_lost_a_minority_unless_it_is_quiet(
    monkeypatch, nodes, loop_share, hold_s
):
    _set_load(monkeypatch, loop_share, 0.35)
    pacer = Pacer(SyncSettings())
    pacer.fit_to(nodes)
    await _round(pacer, 500)
    assert pacer.hold_s(has_events=True) == pytest.approx(hold_s, abs=0.001)


async def test_typing_waits_most_of_a_hold_and_an_event_takes_the_next_round(monkeypatch):
    _set_load(monkeypatch, 1.0, 1.0)
    pacer, timers, clock = Pacer(SyncSettings()), [], [0.0]
    await _round(pacer, 500)
    pacer.loop = SimpleNamespace(call_later=lambda s, *call: timers.append((clock[0] + s, call)))
    monkeypatch.setattr("cairn.services.sync.pacer.monotonic_s", lambda: clock[0])
    waiters, left_at = {}, {}
    for clock[0] in (0.0, 0.1, 0.4):
        for has_events in (False, True):
            waiter = waiters[clock[0], has_events] = asyncio.Future()
            pacer.release(waiter, has_events)
    for due, (start, *arguments) in timers:
        start(*arguments)
        left_at = {key: round(due, 2) for key, each in waiters.items() if each.done()} | left_at
    assert left_at == dict.fromkeys(waiters, 0.45) | {(0.4, False): 0.85}

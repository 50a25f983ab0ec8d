"""Periodic steps of one process wake together."""

import asyncio

import pytest

from cairn.runtime import tasks


class Loop:
    now = 1234.567

    def time(self):
        return self.now


@pytest.mark.parametrize("interval_s", [0.25, 0.5, 1.0, 3.0])
@pytest.mark.parametrize("work_s", [-0.001, 0.0, 0.03, 0.11])
def test_steps_fall_into_the_process_phase_and_keep_their_rate(monkeypatch, interval_s, work_s):
    loop = Loop()
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    tasks.aligned_rest_s(1.0)
    loop.now += 0.93
    wakes = []
    for _ in range(10):
        rest_s = tasks.aligned_rest_s(interval_s)
        assert interval_s / 2 <= rest_s <= interval_s + tasks.EARLY_WAKE_S
        wakes.append(loop.now + rest_s - Loop.now)
        loop.now += rest_s + work_s
    assert 4 * wakes[-1] == pytest.approx(round(4 * wakes[-1]))
    assert wakes[-1] - wakes[-2] == pytest.approx(interval_s)


@pytest.mark.parametrize("interval_s", [0, 0.002, 0.3])
def test_other_intervals_are_left_alone(interval_s):
    assert tasks.aligned_rest_s(interval_s) == interval_s

import pytest

from cairn.runtime import load
from cairn.runtime.backoff import Backoff


def test_back_off_doubles_up_to_its_longest_however_many_failures():
    rule = Backoff(0.5, 3)
    assert [rule.delay_s(n) for n in (1, 2, 3, 4, 10**6)] == [0.5, 1, 2, 3, 3]
    assert all(1.5 <= Backoff(3, 3, jitter=0.5).delay_s(1) <= 3 for _ in range(100))


@pytest.mark.parametrize(("share", "hold_s"), [(0.1, 0), (0.375, 0.5), (0.9, 1)])
def test_holds_follow_the_load_and_end_with_it(monkeypatch, share, hold_s):
    clocks = {"wall": 0.0, "cpu": 0.0}
    monkeypatch.setattr(load, "monotonic_s", lambda: clocks["wall"])
    meter = load.Load(lambda: clocks["cpu"])
    clocks.update(wall=10, cpu=10 * share)
    assert meter.hold_s(1) == pytest.approx(hold_s)
    clocks.update(wall=20)
    assert meter.hold_s(1) == 0

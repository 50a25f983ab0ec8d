"""However many servers there are, an event waits for one beat."""

from types import SimpleNamespace

from cairn.services.federation import beat
from cairn.services.federation.beat import BURST, LONGEST_S, SHORTEST_S, SPREAD_S, Beat


def test_beats_lengthen_under_load_and_shorten_when_it_ends(monkeypatch):
    clock = SimpleNamespace(now=100.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(beat, "time", clock)
    rhythm = Beat()
    first = rhythm.next_at()
    waits = [rhythm.wait_s(first) for _ in range(3000)]
    assert not any(waits[:BURST]) and SHORTEST_S < waits[-1] <= SHORTEST_S + SPREAD_S[1]
    clock.now = first
    assert rhythm.next_at() == first + LONGEST_S
    clock.now += SPREAD_S[1]
    assert rhythm.wait_s(first) == 0
    clock.now += 60
    assert rhythm.next_at() == clock.now + SHORTEST_S

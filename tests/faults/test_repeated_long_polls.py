"""A long poll that a fault cuts off must not be blamed for sitting out its timeout again."""

import pytest

from sim.promises import doors


@pytest.mark.parametrize(
    ("path", "spent_s", "repeated"),
    [
        ("/sync?timeout=30000&since=a", 10, "/sync?timeout=20000&since=a"),
        ("/sync?since=a&timeout=30000", 40, "/sync?since=a&timeout=1"),
        ("/sync?timeout=0", 10, "/sync?timeout=0"),
    ],
)
def test_it_keeps_its_deadline_and_stays_a_long_poll(monkeypatch, path, spent_s, repeated):
    monkeypatch.setattr(doors, "now", lambda: spent_s)
    assert doors.with_time_left(path, 0) == repeated

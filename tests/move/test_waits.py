"""A front knows how long it has kept each sender waiting."""

import math
from types import SimpleNamespace

import pytest

from cairn.api.federation.transactions import _queued_s
from cairn.move import waits
from cairn.move.waits import MEMORY_S, NO_WAIT, Waits
from cairn.net.http.request import PATIENCE_S
from cairn.runtime.clock import now_ms


class Front:
    def __init__(self):
        self.now, self.waits = 1000.0, Waits()

    def open(self, sender, path, seconds, queued_s=0.0):
        write = SimpleNamespace(
            proven_sender=sender, path=path, deadline_s=self.now + PATIENCE_S, queued_s=queued_s
        )
        write.sending_s, write.sending_since = 0.0, math.inf
        self.waits.begin(write)
        self.now += seconds
        return write

    def serve(self, *write, is_put_off=False, has_left=False):
        self.waits.end(self.open(*write), is_put_off=is_put_off, has_left=has_left)


@pytest.fixture
def front(monkeypatch):
    front = Front()
    monkeypatch.setattr(waits, "monotonic_s", lambda: front.now)
    return front


def test_an_open_write_counts_however_many_quick_ones_pass_it(front):
    slow = front.open("@ada:a", "/slow", 12)
    for number in range(100):
        front.serve("@ada:a", f"/{number}", 0)
    assert front.waits.longest() == (12, "@ada:a")
    front.waits.end(slow, is_put_off=False, has_left=False)
    assert front.waits.longest() == NO_WAIT


def test_a_stranger_does_not_count(front):
    front.serve("", "/1", 30, has_left=True)
    front.open("", "/2", 15)
    assert front.waits.longest() == NO_WAIT


def test_repeats_add_up_without_the_rests_between_them_until_they_stop(front):
    for _ in range(6):
        front.serve("@ada:a", "/1", 2, has_left=True)
        front.now += 5
    assert front.waits.longest() == (12, "@ada:a")
    front.now += MEMORY_S
    assert front.waits.longest() == NO_WAIT


def test_late_refusals_add_up_until_a_timely_one(front):
    for _ in range(3):
        front.serve("peer", "/1", 6, is_put_off=True)
    assert front.waits.longest() == (18, "peer")
    front.serve("peer", "/1", 0.5, is_put_off=True)
    assert front.waits.longest() == NO_WAIT


@pytest.mark.parametrize("queued_s", [0, 3600])
def test_a_sender_who_is_refused_for_ever_is_no_backlog(front, queued_s):
    for _ in range(200):
        front.serve("flooder", "/1", 0.5, queued_s, is_put_off=True)
        front.now += 3
    front.open("flooder", "/1", 0.5, queued_s)
    assert front.waits.longest() == (0.5, "flooder")


def test_a_servers_queue_counts_until_it_is_empty(front):
    for number in range(10):
        front.serve("peer", f"/{number}", 3, 1 + 3 * number)
    assert front.waits.longest() == (30, "peer")
    front.serve("peer", "/last", 1)
    assert front.waits.longest() == NO_WAIT


def test_a_busy_server_that_keeps_up_is_not_late(front):
    for number in range(100):
        front.serve("peer", f"/{number}", 1, 1)
    assert front.waits.longest() == (2, "peer")


def test_a_server_that_is_answered_promptly_is_not_late_whatever_its_dates(front):
    for number in range(1000):
        front.serve("peer", f"/{number}", 0.125, 86400)
    front.open("peer", "/next", 0.125, 86400)
    assert front.waits.longest() == (0.125, "peer")


def test_a_server_that_was_away_counts_only_the_time_spent_here(front):
    front.serve("peer", "/1", 1, 86400)
    assert front.waits.longest() == (1, "peer")


def test_only_a_full_transaction_with_a_past_date_shows_a_queue():
    old = {"origin_server_ts": now_ms() - 60_000}
    assert _queued_s([old] * 50) >= 60
    odd = [[{"origin_server_ts": stamp}] * 50 for stamp in (None, "1", -(10**400), 10**400)]
    assert not any(map(_queued_s, [None, [old] * 49, [1] * 50, *odd]))

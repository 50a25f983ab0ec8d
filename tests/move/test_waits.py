"""A front knows how long it has kept each sender waiting."""

import math
from types import SimpleNamespace

import pytest

from cairn.move import waits
from cairn.move.waits import MEMORY_S, NO_WAIT, Waits
from cairn.net.http.request import PATIENCE_S


class Front:
    def __init__(self):
        self.now, self.waits = 1000.0, Waits()

    def open(self, sender, path, seconds, has_queue=False):
        write = SimpleNamespace(
            proven_sender=sender, path=path, deadline_s=self.now + PATIENCE_S, has_queue=has_queue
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


@pytest.mark.parametrize("has_queue", [False, True])
def test_a_sender_who_is_refused_for_ever_is_no_backlog(front, has_queue):
    for _ in range(200):
        front.serve("flooder", "/1", 0.5, has_queue, is_put_off=True)
        front.now += 3
    front.open("flooder", "/1", 0.5, has_queue)
    assert front.waits.longest() == (0.5, "flooder")


def test_a_servers_late_transactions_add_up_until_its_queue_is_empty(front):
    for number in range(5):
        front.serve("peer", f"/{number}", 6, True)
    assert front.waits.longest() == (30, "peer")
    front.serve("peer", "/last", 6)
    assert front.waits.longest() == NO_WAIT


def test_a_timely_answer_ends_a_servers_wait(front):
    for number in range(5):
        front.serve("peer", f"/{number}", 6, True)
    front.serve("peer", "/timely", 1, True)
    assert front.waits.longest() == NO_WAIT


@pytest.mark.parametrize("seconds", [0.125, 0.625, 4])
def test_a_server_that_is_answered_in_time_is_not_late_however_long_its_queue(front, seconds):
    for number in range(200):
        front.serve("peer", f"/{number}", seconds, True)
    front.open("peer", "/next", seconds, True)
    assert front.waits.longest() == (seconds, "peer")

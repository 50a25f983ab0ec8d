"""A server has one transaction in flight, so the longer it waits, the more its next one costs."""

from types import SimpleNamespace

from cairn.net.http.turns import Turns

LIGHT_S, EVENT_S, AWAY_S = 0.001, 0.0004, 0.05


def longest_wait_s(events_per_s, crowd):
    """The crowd's requests keep the process full, and each is followed by another at once."""
    turns, now_s, waits = Turns(), 0.0, []

    def add(name, cost_s):
        headers = {b"authorization": name}
        turns.add(SimpleNamespace(peer_address=str, headers=headers, cost_s=cost_s, at=now_s))

    for number in range(crowd):
        add(b"%d" % number, LIGHT_S)
    sent_at, back_at = 0.0, AWAY_S
    while now_s < 20:
        if back_at is not None and now_s >= back_at:
            add(b"busy", LIGHT_S + EVENT_S * events_per_s * (now_s - sent_at))
            sent_at, back_at = now_s, None
        request = turns.take(now_s)
        if is_busy := (name := request.headers[b"authorization"]) == b"busy":
            waits.append(now_s - request.at)
        now_s += request.cost_s
        for meter in request.meters:
            meter.used_s += request.cost_s
        if is_busy:
            back_at = now_s + AWAY_S
        else:
            add(name, LIGHT_S)
    return max(waits)


def test_it_waits_no_longer_than_the_crowd_while_it_takes_a_modest_share():
    assert longest_wait_s(events_per_s=200, crowd=30) < 31 * LIGHT_S


def test_one_that_wants_most_of_the_process_still_sits_turns_out():
    assert longest_wait_s(events_per_s=2000, crowd=30) > 10 * 30 * LIGHT_S

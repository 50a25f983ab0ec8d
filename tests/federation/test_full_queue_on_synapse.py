"""A third server fills a real Synapse's queue, which then drops every event that another cites."""

import sqlite3
import threading
from contextlib import closing, contextmanager

from tests.federation.test_backlogs_on_synapse import never_seen
from tests.rigs.basics import count, need, until
from tests.rigs.members import Member


def was_sent(server, body):
    need(until(lambda: any(body.encode() in each.body for each in server.gate.sends())), body)


@contextmanager
def full_queue(away, tom, room):
    """`away` waits for a parent from Tom's server, and 100 more of his messages queue behind it."""
    third, is_pulling, may_pull = tom.server, threading.Event(), threading.Event()

    def hold_pulls(request):
        if "/get_missing_events/" in request.path and request.origin == away.server_name:
            is_pulling.set()
            may_pull.wait()

    third.gate.rule = hold_pulls
    away.gate.rule = lambda request: 200 if request.is_send and b"mislaid" in request.body else None
    try:
        tom.say(room, body := f"mislaid {next(count)}.")
        was_sent(away, body)
        tom.say(room)
        need(is_pulling.wait(60), "the pull")
        for _ in range(100):
            last = tom.say(room)
        yield last
    finally:
        may_pull.set()


def in_order_of_storing(server, event_ids):
    [path] = server.directory.rglob("*.db")
    with closing(sqlite3.connect(f"file:{path}?mode=ro", uri=True, timeout=60)) as database:
        rows = database.execute("SELECT event_id FROM events ORDER BY stream_ordering").fetchall()
    return [event_id for (event_id,) in rows if event_id in event_ids]


def test_order_holds_unless_the_third_server_hands_over_a_later_event(world):
    home, away, third = world.cairn(), world.gated(world.synapse()), world.gated(world.synapse())
    world.start()
    ada, sam, tom = people = Member(home, "ada"), Member(away, "sam"), Member(third, "tom")

    def tell(speaker, *hearers, body="hi"):
        event_id = speaker.say(room, body)
        need(not any(never_seen(each, room, [event_id]) for each in hearers), "a message")
        return event_id

    room = ada.room()
    for each in (tom, sam):
        each.join(room, home)
    for each in people:
        tell(each, *people)

    with full_queue(away, tom, room) as last:
        need(not never_seen(ada, room, [last]), "the burst")
        ours = [tell(ada, tom)]
        for number in range(10):
            tell(tom, ada, body=f"turn {number}")
            was_sent(away, f"turn {number}")
            ours.append(tell(ada, tom))
    assert never_seen(sam, room, ours) == []
    assert [ours.index(each) for each in in_order_of_storing(away, ours)] == list(range(11))

    # The third server hands over our last message without our first.
    for is_cut_off in False, True:
        with full_queue(away, tom, room) as last:
            need(not never_seen(ada, room, [last]), "the burst")
            if is_cut_off:
                away.gate.rule = lambda request: 503 if request.origin == home.server_name else None
            ours = [tell(ada, tom) for _ in range(3)]
            for _ in range(10):
                tell(tom, body=(reply := f"reply {next(count)}."))
            was_sent(away, reply)
        need(not never_seen(sam, room, ours[-1:]), "the third server's copy")
        away.gate.open()
        assert never_seen(sam, room, ours) == []
        print("Stored as", [ours.index(each) for each in in_order_of_storing(away, ours)])
        assert [each["event_id"] for each in sam.history(room) if each["event_id"] in ours] == ours

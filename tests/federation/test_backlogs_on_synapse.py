"""A real Synapse stores every event of a backlog, and other rooms do not wait for that."""

import sqlite3
from contextlib import closing

import pytest

from tests.federation.pulling_peer import QUESTIONS
from tests.federation.test_replay_to_a_real_peer import has_written_off
from tests.rigs.basics import need, parallel, until
from tests.rigs.members import Member


def refuse_transactions(request):
    return 503 if request.is_send else None


def never_seen(member, room, event_ids):
    unseen = list(event_ids)

    def sees_all():
        while unseen and member.sees(room, unseen[0]):
            del unseen[0]
        return not unseen

    until(sees_all, 180)
    return [each for each in unseen if not member.sees(room, each)]


def blocking(*endpoints):
    return lambda request: (
        404 if any(f"/v1/{each}/" in request.path for each in endpoints) else None
    )


@pytest.mark.parametrize("blocked", ["nothing", "its events", "its pulls"])
def test_three_servers_catch_it_up_at_once_with_live_events_behind(world, blocked):
    homes = [world.gated(world.cairn({"federation.patience": "1s"})) for _ in range(3)]
    away = world.gated(world.synapse())
    world.start()
    people, sam = [Member(home, "ada") for home in homes], Member(away, "sam")
    room = sam.room()
    for count, each in enumerate(people, 1):
        each.join(room, away)
        first = each.say(room)
        need(not any(never_seen(m, room, [first]) for m in (sam, *people[:count])), "the join")
    away.gate.rule, said = refuse_transactions, []
    for who in people * (1 if blocked == "its pulls" else 4):
        said += [who.say(room) for _ in range(30)]
    need(until(lambda: all(map(has_written_off, homes)), 60), "the write-offs")
    for home in homes if blocked == "its pulls" else ():
        home.gate.rule = blocking("get_missing_events")
    away.gate.rule = blocking(*["event", "timestamp_to_event"] if blocked == "its events" else [])
    sam.say(room)
    need(until(lambda: sam.sees(room, said[0]), 60), "its return")
    said += [who.say(room) for who in people * 15]
    assert never_seen(sam, room, said) == []


def test_it_stores_all_of_a_live_burst_though_it_cannot_ask_for_any(world):
    home, away = world.gated(world.cairn()), world.synapse()
    world.start()
    ada, sam = Member(home, "ada"), Member(away, "sam")
    ada.join(room := sam.room(), away)
    need(not never_seen(sam, room, [ada.say(room)]), "the first message")
    home.gate.rule = blocking("get_missing_events", "backfill", "event")
    assert never_seen(sam, room, parallel(ada.say, [room] * 300, 8)) == []


def test_one_that_hides_every_answer_stores_all_of_a_backlog_that_a_cut_has_passed(world):
    home, away = world.cairn({"federation.patience": "10m"}), world.gated(world.synapse())
    world.start()
    ada, sam = Member(home, "ada"), Member(away, "sam")
    sam.join(room := ada.room(), home)
    need(not never_seen(sam, room, [ada.say(room)]), "the first message")
    away.gate.rule = refuse_transactions
    said = [ada.say(room, f"number {n}") for n in range(300)]
    refused, away.gate.rule = len(away.gate.sends()), blocking(*QUESTIONS)
    sends = away.gate.sends
    need(until(lambda: any(b"number 299" in s.body for s in sends()[refused:]), 60), "the backlog")
    home.must("compact", "--room", room, "--keep-newest", 0)
    assert never_seen(sam, room, said) == []


def test_a_long_queue_reaches_one_that_shows_nothing_and_holds_no_other_room(world):
    home, away = world.cairn({"federation.patience": "10m"}), world.gated(world.synapse())
    world.start()
    ada, sam = Member(home, "ada"), Member(away, "sam")
    sam.join(busy := ada.room(), home)
    sam.join(quiet := ada.room(), home)
    need(not never_seen(sam, quiet, [ada.say(quiet)]), "the first message")
    away.gate.rule = refuse_transactions
    said = [ada.say(busy) for _ in range(500)]
    away.gate.rule = lambda request: 502 if "/v1/event/" in request.path else None
    need(until(lambda: sam.sees(busy, said[0])), "its return")
    assert never_seen(sam, quiet, [ada.say(quiet)]) == []
    assert not sam.sees(busy, said[len(said) // 2])
    assert never_seen(sam, busy, said) == []


def test_its_listing_shows_a_window_and_leaves_out_an_outlier(world):
    """One of ten stored events is turned into an outlier just before the first listing."""

    def watch(request):
        if "/backfill/" in request.path and not seen:
            need(not never_seen(sam, room, said), "the window")
            [path] = away.directory.rglob("*.db")
            with closing(sqlite3.connect(path, timeout=60)) as database, database:
                database.execute("UPDATE events SET outlier = 1 WHERE event_id = ?", said[4:5])
        if seen or "/backfill/" in request.path:
            seen.append(request)

    def pushed_again():
        return {n for n in range(10) for each in seen if f"number {n}".encode() in each.body}

    home, away = world.cairn({"federation.patience": "10m"}), world.gated(world.synapse())
    world.start()
    ada, sam, seen = Member(home, "ada"), Member(away, "sam"), []
    ada.join(room := sam.room(), away)
    away.gate.rule = refuse_transactions
    said = [ada.say(room, f"number {n}") for n in range(10)]
    refused = len(away.gate.sends())
    need(until(lambda: len(away.gate.sends()) > refused), "another try")
    away.gate.rule = watch
    assert until(pushed_again, 60) == {4}

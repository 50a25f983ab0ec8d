"""Three ways to the same news: chunks as pushed, chunks made again, and a reader's own question."""

import json
import random
from itertools import pairwise

import pytest

from cairn.cluster.shard.eras import era_of
from cairn.rooms.sync import live
from cairn.rooms.sync.catch_up import Question, Want, catch_up
from cairn.rooms.sync.missed_updates import Span, read_past
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from cairn.rooms.views.updates import Line, Stale, merge
from cairn.services.sync.tail import Tail
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say, state_ids

GUESTS = [f"@g{number}:far.test" for number in range(4)]


@pytest.fixture
def pushed(monkeypatch):
    updates = []
    monkeypatch.setattr(live.ROOM, "is_followed", lambda *_: True)
    monkeypatch.setattr(live.ROOM, "add", lambda _, __, new, urgent=False: updates.append(new))
    return updates


def quarrel(room, chance):
    """Forks that disagree about the topic and names. Gives each position with its state."""
    receive(room, *[Branch(room).member(guest) for guest in GUESTS])
    say(room)
    branches, steps = [], [(room.position, state_ids(room, room.current))]
    for turn in range(60):
        if len(branches) < 2 or chance.random() < 0.15:
            branches = [*branches[-2:], Branch(room)]
        branch, guest = chance.choice(branches), chance.choice(GUESTS)
        match chance.randrange(5):
            case 0:
                receive(room, branch.event(ADA, "m.room.topic", {"topic": str(turn)}, ""))
            case 1:
                receive(room, branch.member(guest, displayname=str(turn)))
            case 2:
                say(room, str(turn))
            case _:
                receive(room, branch.say(guest, str(turn)))
        steps.append((room.position, state_ids(room, room.current)))
    return steps


def applied(state, news, view):
    events = map(json.loads, news.state if view.state_after else news.state + news.timeline)
    return state | {(e["type"], e["state_key"]): e["event_id"] for e in events if "state_key" in e}


def tail_of(room, since, chunks):
    tail = Tail(room.room_id, 0)
    tail.restart(since)
    for chunk in chunks:
        tail.append(chunk)
    return tail


@pytest.mark.parametrize("seed", range(4))
def test_every_reader_ends_with_the_resolved_state(on_shard, pushed, seed):
    def work(shard):
        room, chance = new_room(shard), random.Random(seed)
        steps = quarrel(room, chance)
        first, viewer = steps[0][0], Viewer(ADA)
        news = [update for update in pushed if update.position > first]
        ends = [first, *sorted({at for at, _ in chance.sample(steps[1:], 9)}), room.position]
        spans = [Span(room.room_id, era_of(shard), *pair) for pair in pairwise(ends)]
        as_pushed = [[u for u in news if s.since < u.position <= s.through] for s in spans]
        tails = [
            tail_of(room, first, [merge(shard, updates) for updates in as_pushed]),
            tail_of(room, first, [read_past(shard, 0, [span])[room.room_id] for span in spans]),
        ]
        want = Want(room.room_id, standing_of(room, ADA).position)
        for since, state in steps[:-1]:
            view = View(chance.choice([1, 5, 100]), state_after=chance.random() < 0.3)
            (asked,) = catch_up(shard, 0, Question(viewer, [view], [want], since)).joined
            for tail in tails:
                told = tail.excerpt(since, view, viewer).news
                assert (told.timeline, told.is_limited) == (asked.timeline, asked.is_limited)
                assert applied(state, told, view) == applied(state, asked, view) == steps[-1][1]

    on_shard(work)


def test_a_redaction_that_a_front_missed_marks_its_target(on_shard):
    def work(shard):
        room = new_room(shard)
        target, since = say(room), room.position
        with room.writing():
            room.send(ADA, "m.room.redaction", {"redacts": target.event.event_id})
        span = Span(room.room_id, era_of(shard), since, room.position)
        chunk = read_past(shard, 0, [span])[room.room_id]
        assert chunk.stale == [Stale(target.position, is_redacted=True)]
        assert [type(line) for line in chunk.lines] == [Line]

    on_shard(work)


def test_nothing_is_made_again_across_a_gap_or_for_a_lost_future(on_shard):
    def work(shard):
        room = new_room(shard)
        since, branch, state = room.position, Branch(room), room.current
        say(room)
        assert not read_past(
            shard, 0, [Span(room.room_id, era_of(shard) ^ 1, since, room.position)]
        )
        missing = branch.say(body="never sent")
        with room.writing():
            room.receive(branch.say(), {missing.event_id: state})
        assert not read_past(shard, 0, [Span(room.room_id, era_of(shard), since, room.position)])

    on_shard(work)

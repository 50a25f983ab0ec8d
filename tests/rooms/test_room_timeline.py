"""No event precedes a known ancestor or appears twice, and every gap is marked."""

import json
import random
from functools import partial
from itertools import pairwise

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from cairn.rooms.compaction import expiry
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.history.cursors import position_token
from cairn.rooms.history.pages import Walk, read_context, read_messages
from cairn.rooms.intake.settling import settle as settle_room
from cairn.rooms.model import END, START, Missing, Unknown
from cairn.rooms.store.timeline import between
from cairn.rooms.sync.stretch import Stretch
from cairn.rooms.views.filters import EVERYTHING
from cairn.rooms.views.news import News, View, Viewer
from cairn.rooms.views.sight import Sight
from tests.protocol.json_strategies import SEEDED
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import (
    Branch,
    can_cross_gap,
    cross_gap,
    distinct_graphs,
    events_of,
    new_room,
    receive,
    room_of,
    say,
    state_ids,
    whole_timeline,
)


def check_order(room, events):
    entries, gaps = whole_timeline(room)
    assert whole_timeline(room, backwards=True)[0] == entries
    assert len({entry.event.event_id for entry in entries}) == len(entries)
    assert all(a.cursor < b.cursor and a.position <= b.position for a, b in pairwise(entries))
    found = (room.lookup(name) for name in events)
    held = (each.entry for each in found if not isinstance(each, Unknown))
    cursors = {entry.event.event_id: entry.cursor for entry in held if entry.cursor}
    missing = {}
    for name, cursor in cursors.items():
        parents = events[name].prev_events
        assert all(cursors.get(parent, START) < cursor for parent in parents)
        if absent := set(parents) - cursors.keys():
            missing[cursor] = absent
    assert {gap.cursor: set(gap.missing) for gap in gaps} == missing
    return cursors


def backfill(room, graph, events, batch):
    states = {}
    needed = room.missing_for(batch)
    for parent in needed.parents:
        states[parent] = graph.oracle.state_after[parent].values()
    roots = [*needed.auth_events, *(each for state in states.values() for each in state)]
    chain = set().union(*(graph.oracle.auth_chains[each] for each in roots))
    room.add_outliers([events[each] for each in sorted(chain)])
    room.backfill(batch, {parent: room.state_from_ids(ids) for parent, ids in states.items()})


def shuffled_room(graph, shard):
    room, events, chance = room_of(shard, graph), events_of(graph), random.Random(graph.room_id)
    crossable = [event for event in events.values() if can_cross_gap(graph, event)]
    with room.writing():
        room.receive(crossable[0])
        for event in chance.sample(crossable, len(crossable) * 2 // 3):
            if chance.random() < 0.3:
                before = set(room.extremities)
                at = crossable.index(event)
                backfill(room, graph, events, crossable[max(0, at - 6) : at][::-1])
                settle_room(room)
                assert before >= set(room.extremities)
                assert state_ids(room) == graph.oracle.resolve(room.extremities)
            elif isinstance(room.receive(event), Missing):
                cross_gap(room, graph, events, event)
            check_order(room, events)
    receive(room, *events.values())
    assert check_order(room, events).keys() == events.keys()
    assert room.head.gaps == 0
    for name in events:
        assert (
            state_ids(room, room.lookup(name).entry.state_after) == graph.oracle.state_after[name]
        )


@pytest.mark.parametrize("version", ["6", "12"])
async def test_any_order_of_arrival_gives_a_causal_timeline(tmp_path, version):
    async with LocalCluster(tmp_path) as local:
        for graph in distinct_graphs(version, range(10), 40):
            await local.on_shard(0, partial(shuffled_room, graph))


def room_with_gap(shard, length):
    room = new_room(shard)
    branch, state = Branch(room), room.current
    missed = [branch.say(body=str(number)) for number in range(length)]
    with room.writing():
        room.receive(branch.say(body="tip"), {missed[-1].event_id: state})
    return room, missed, state


def test_a_reader_paging_back_meets_each_batch_that_fills_a_gap(on_shard):
    def work(shard):
        room, missed, state = room_with_gap(shard, 30)
        page = room.timeline(END, 1, backwards=True)
        for end in (30, 20, 10):
            assert [gap.missing for gap in page.gaps] == [[missed[end - 1].event_id]]
            batch = missed[end - 10 : end]
            with room.writing():
                room.backfill(batch, {batch[0].prev_events[0]: state})
            page = room.timeline(page.next, 10, backwards=True)
            assert [entry.event for entry in page.entries] == batch[::-1]
        assert page.gaps == []

    on_shard(work)


def test_backfill_stores_nothing_behind_the_cut(on_shard):
    def work(shard):
        room, missed, _ = room_with_gap(shard, 3)
        checkpoint = compact_room(shard, room.room_id).checkpoint
        with room.writing():
            assert room.backfill(missed) == {}
        assert room.lookup(missed[-1].event_id) == Unknown()
        page = room.timeline(END, 10, backwards=True)
        assert (page.entries, page.gaps, page.next, page.cut) == ([], [], None, checkpoint)

    on_shard(work)


def test_positions_lead_to_cursors_and_states(on_shard):
    def work(shard):
        room = new_room(shard)
        branch, marks = Branch(room), []
        for number in range(40):
            marks.append((shard.next_position(), room.current, room.end))
            receive(room, branch.member(f"@u{number}:b.test") if number % 3 else branch.say())
        for position, state, cursor in marks:
            assert (room.state_at(position), room.cursor_at(position)) == (state, cursor)
        last = say(room)
        assert room.timeline(room.cursor_at(last.position - 1), 5, backwards=False).entries == [
            last
        ]

    on_shard(work)


@settings(SEEDED)
@given(st.lists(st.sampled_from([0, 0, -1, -1, 1, 2, 5]), max_size=60))
def test_there_is_always_a_cursor_between_two(places):
    keys = [b"", b"\xff"]
    for place in places:
        at = place % (len(keys) - 1)
        keys.insert(at + 1, between(keys[at], keys[at + 1]))
        assert keys[at] < keys[at + 1] < keys[at + 2]


def test_a_token_from_before_the_oldest_anchor_still_meets_the_cut(on_shard):
    def work(shard):
        room = new_room(shard)
        viewer = Viewer(say(room).event.sender)
        since, lost = room.position, [say(room) for _ in range(8)]
        branch = Branch(room)
        receive(room, *(branch.member(f"@u{number}:b.test") for number in range(4)))
        checkpoint = compact_room(shard, room.room_id).checkpoint
        expiry.expire(room, expiry.choose_horizon(room, 2**62))
        assert room.head.horizon == room.head.cut
        say(room)
        news = News(room.room_id)
        Stretch(Sight(room, viewer), View(10), news, since, room.position).add_timeline()
        assert (len(news.timeline), news.is_limited, news.cut) == (1, True, checkpoint)
        for newest in (lost[3].position, room.position):
            ends = position_token(newest), position_token(since)
            for walk in (Walk(*ends, True, 9, EVERYTHING), Walk(*ends[::-1], False, 9, EVERYTHING)):
                assert read_messages(shard, room.room_id, viewer, walk).cut == checkpoint

    on_shard(work)


def test_a_gap_that_is_filled_during_a_read_is_not_lost(on_shard, monkeypatch):
    """Reading a sealed row suspends the reader, and lets writers in."""

    def work(shard):
        room, (missed,), _ = room_with_gap(shard, 1)
        entry = room.events.entry

        def fill_first(number):
            monkeypatch.setattr(room.events, "entry", entry)
            receive(room, missed)
            return entry(number)

        monkeypatch.setattr(room.events, "entry", fill_first)
        assert missed in [each.event for each in room.timeline(END, 5, backwards=True).entries]

    on_shard(work)


@pytest.mark.parametrize("endpoint", ["sync", "context"])
def test_an_event_that_moves_during_a_read_is_shown_once(on_shard, monkeypatch, endpoint):
    def work(shard):
        room, (first, link), _ = room_with_gap(shard, 2)
        last = room.extremities[-1]
        receive(room, first)
        viewer, timeline = Viewer(say(room).event.sender), room.timeline

        def short_pages(start, _, **options):
            page = timeline(start, 1, **options)
            if first in [entry.event for entry in page.entries]:
                receive(room, link)
            return page

        monkeypatch.setattr(room, "timeline", short_pages)
        if endpoint == "sync":
            news = News(room.room_id)
            Stretch(Sight(room, viewer), View(50), news, None, room.position).add_timeline()
            events = news.timeline
        else:
            found, _ = read_context(shard, room.room_id, viewer, last, 50, EVERYTHING)
            events = [*found.before.events[::-1], found.event, *found.after.events]
        shown = [json.loads(event)["event_id"] for event in events]
        assert shown[-4:-1] == [first.event_id, link.event_id, last]
        assert len(shown) == len(set(shown))

    on_shard(work)

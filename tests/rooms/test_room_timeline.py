"""No event precedes a known ancestor or appears twice, and every gap is marked."""

import random
from functools import partial
from itertools import pairwise

import pytest
from hypothesis import given
from hypothesis import strategies as st

from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.model import END, START, Missing, Unknown
from cairn.rooms.timeline import between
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
                before = room.extremities, room.current
                at = crossable.index(event)
                backfill(room, graph, events, crossable[max(0, at - 6) : at][::-1])
                assert (room.extremities, room.current) == before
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


@given(st.lists(st.sampled_from([0, 0, -1, -1, 1, 2, 5]), max_size=60))
def test_there_is_always_a_cursor_between_two(places):
    keys = [b"", b"\xff"]
    for place in places:
        at = place % (len(keys) - 1)
        keys.insert(at + 1, between(keys[at], keys[at + 1]))
        assert keys[at] < keys[at + 1] < keys[at + 2]

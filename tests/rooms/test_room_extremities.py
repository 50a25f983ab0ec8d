"""However many forward extremities a room has, its head and its checkpoints stay small."""

import random

import pytest

from cairn.rooms import upkeep
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import Verdict
from cairn.rooms.registry import require_room
from cairn.rooms.resolution import resolver
from cairn.rooms.store.schema import PARKED
from cairn.rooms.write import parking
from tests.rooms.room_rig import (
    ADA,
    BEN,
    Branch,
    distinct_graphs,
    events_of,
    facts,
    new_room,
    receive,
    room_of,
    say,
    state_ids,
)


def count_of(room):
    parked = sum(group.count for group in room.head.parked)
    assert parked == len(list(PARKED.under(room.shard, room.prefix)))
    return len(room.head.tips) + parked


@pytest.mark.parametrize("version", ["1", "10", "12"])
def test_parking_changes_no_state(on_shard, monkeypatch, version):
    """Twins take the same forks. One parks all but its newest extremity, and resolves a crowd."""

    def story(shard, graph, most):
        monkeypatch.setattr(parking, "MAX_TIPS", most)
        monkeypatch.setattr(parking, "KEPT_TIPS", most)
        monkeypatch.setattr(resolver, "MAX_FORKS", most)
        room, seen, parked = room_of(shard, graph), [], 0
        for event in events_of(graph).values():
            (outcome,) = receive(room, event)
            seen.append((outcome.verdict, state_ids(room), facts(room, event.event_id)))
            seen.append(count_of(room))
            parked += bool(room.head.parked)
        return seen, parked

    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)
    graphs, results = distinct_graphs(version, range(6), 80), []
    on_shard(lambda shard: results.append([story(shard, graph, 1) for graph in graphs]))

    def twin(shard):
        for graph, (seen, _) in zip(graphs, results[0], strict=True):
            assert story(shard, graph, 1000) == (seen, 0)

    on_shard(twin, directory="twin")
    assert sum(parked for _, parked in results[0]) > 50


@pytest.mark.parametrize("differ", [False, True])
def test_a_flood_of_extremities_is_bounded_and_can_still_be_merged(on_shard, monkeypatch, differ):
    rooms, forks = [], []
    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)

    def flood(shard):
        room = new_room(shard)
        rooms.append(room.room_id)
        start = say(room)
        for n in range(400):
            branch = Branch(room, start)
            event = branch.event(ADA, "x", {}, str(n)) if differ else branch.say(body=str(n))
            assert receive(room, event)[0].verdict is Verdict.ACCEPTED
            forks.append(branch)
            assert len(room.head.tips) <= parking.MAX_TIPS
            assert len(list(room.state_items(type="x"))) == differ * (n + 1)
        assert count_of(room) == 400

    def go_on(shard):
        room = require_room(shard, rooms[0])
        expected = state_ids(room)
        for branch in random.Random(1).sample(forks, 20):
            receive(room, event := branch.say())
            assert facts(room, event.event_id)[1] == branch.state
            assert state_ids(room) == expected
        monkeypatch.undo()
        upkeep.merge(room)
        assert (count_of(room), state_ids(room)) == (1, expected)
        assert state_ids(room, say(room).state_before) == expected
        assert verify_room(shard, room.room_id).problems == []

    on_shard(flood, go_on)


def test_a_value_that_lost_among_parked_extremities_counts_again(on_shard, monkeypatch):
    """Ben's topic beats Ada's, until a third fork takes away his power to set it."""
    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)

    def check(shard):
        room = new_room(shard)
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
            start = room.send(ADA, "m.room.power_levels", {"users": {BEN: 50}}, "")
        receive(room, Branch(room, start).say())  # The first heir of our own event is never parked.
        adas, bens = Branch(room, start), Branch(room, start)
        bens.clock += 1000
        topic = adas.event(ADA, "m.room.topic", {"topic": "Ada's"}, "")
        receive(room, topic, bens.event(BEN, "m.room.topic", {"topic": "Ben's"}, ""))
        for n in range(2 * parking.MAX_TIPS):
            receive(room, Branch(room, start).event(ADA, "x", {}, str(n)))
        receive(room, Branch(room, start).event(ADA, "m.room.power_levels", {"users": {}}, ""))
        assert state_ids(room)["m.room.topic", ""] == topic.event_id

    on_shard(check)


def test_many_different_states_are_merged_though_no_member_may_speak(on_shard, monkeypatch):
    monkeypatch.setattr(parking, "COSTLY_STATES", 40)

    def check(shard):
        room, admin = new_room(shard, "10"), "@admin:peer.test"
        receive(room, Branch(room).member(admin))
        with room.writing():
            room.send(ADA, "m.room.member", {"membership": "join", "displayname": "Ada"}, ADA)
            levels = {"users": {admin: 100}, "events_default": 50}
            start = room.send(ADA, "m.room.power_levels", levels, "")
            receive(room, *(Branch(room, start).event(admin, "x", {}, str(n)) for n in range(70)))
            upkeep.merge(room)
            assert count_of(room) == 70
            receive(room, *(Branch(room, start).event(admin, "y", {}, str(n)) for n in range(70)))
            upkeep.merge(room)
        assert (count_of(room), len(state_ids(room))) == (1, 145)
        assert room.state_event(("m.room.member", ADA)).content["displayname"] == "Ada"

    on_shard(check)


def test_a_burst_of_joins_is_taken_where_only_a_repeated_join_can_merge(on_shard, monkeypatch):
    monkeypatch.setattr(parking, "COSTLY_STATES", 15)

    def check(shard):
        room = new_room(shard, "10")
        with room.writing():
            start = room.send(ADA, "m.room.power_levels", {"events_default": 50}, "")
            joins = [Branch(room, start).member(f"@{n}:peer.test") for n in range(120)]
            receive(room, *joins[:30])
            upkeep.merge(room)
            assert {outcome.reason for outcome in receive(room, *joins[30:])} == {None}
            upkeep.merge(room)
        assert (count_of(room), room.head.member_counts["join"]) == (1, 121)

    on_shard(check)


def test_states_that_nobody_may_merge_all_count_and_are_resolved_exactly(on_shard, monkeypatch):
    """Ben's topic beats Ada's, until he loses his power."""
    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)

    def check(shard):
        room, ben, levels = new_room(shard), "@ben:peer.test", "m.room.power_levels"
        receive(room, Branch(room).member(ben))
        with room.writing():
            start = room.send(ADA, levels, {"users": {ben: 50}}, "")
        ours, adas, bens, *forks = (Branch(room, start) for _ in range(603))
        bens.clock += 1000
        topics = [adas.event(ADA, "m.room.topic", {}, ""), bens.event(ben, "m.room.topic", {}, "")]
        receive(room, ours.say(), *topics, *(f.say(body=str(n)) for n, f in enumerate(forks[::6])))
        for n, fork in enumerate(forks):
            [outcome] = receive(room, last := fork.event(ADA, "x", {}, str(n)))
            upkeep.merge(room)
            assert outcome.verdict is Verdict.ACCEPTED and room.state_number(last.key)
        assert len(list(room.state_items(type="x"))) == 600
        assert all(len(each.forks) <= resolver.MAX_FORKS for each in room.resolvers._resolvers)
        assert receive(room, forks[0].say())[0].reason is None
        receive(room, ours.event(ADA, levels, {"users": {}}, "", also=[last.event_id]))
        assert state_ids(room)["m.room.topic", ""] == topics[0].event_id
        assert state_ids(room)[last.key] == last.event_id

    on_shard(check)


def test_a_checkpoint_names_a_bounded_number_of_extremities(on_shard):
    def check(shard):
        room = new_room(shard)
        start = say(room)
        with room.writing():
            receive(room, *(Branch(room, start).say(body=str(n)) for n in range(300)))
            checkpoint = compact_room(shard, room.room_id, 0).checkpoint
        assert 0 < len(checkpoint.extremities) <= parking.MAX_TIPS
        upkeep.merge(room)
        last = room.last_number
        upkeep.merge(room)
        assert (len(room.head.tips), room.last_number) == (1, last)
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)

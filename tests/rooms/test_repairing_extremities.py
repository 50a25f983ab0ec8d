"""What format 4 left behind filled gaps and in folds is mended once, after the upgrade."""

from itertools import count

import pytest

from cairn.rooms import upkeep
from cairn.rooms.compaction import folds
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.gaps import closing
from cairn.rooms.store.head import Parked
from cairn.rooms.write import arrival, extremities, provisional
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA, Branch, crash_at_pause, receive, say, state_ids
from tests.rooms.test_closing_gaps import EVE, LEVELS, MOD, TOPIC, TROLL, across, ban, fill, peopled

upgrade = migrate_again(7)


@pytest.mark.parametrize("left", ["a stale extremity", "a false state"])
def test_a_gap_that_was_filled_without_a_check(on_shard, monkeypatch, left):
    def check(shard):
        room = peopled(shard)
        old = room.current
        ban(room)
        branch, stale = Branch(room), room.head.tips[0].number
        missed = [branch.say(EVE), branch.say(EVE)]
        with monkeypatch.context() as format_4:
            format_4.setattr(provisional, "save", lambda *_: None)
            format_4.setattr(provisional, "list_behind", lambda *_: None)
            format_4.setattr(closing, "check_next", closing.skip_next)
            across(room, branch.say(EVE), old if left == "a false state" else room.current)
            fill(room, "scrollback", *missed)
        if left == "a false state":
            with room.writing():
                extremities.replace(room, {stale}, [], lambda: None)
            assert room.membership(TROLL) == "join"
        receive(room, branch.event(MOD, TOPIC, {}, ""))
        receive(room, branch.event(ADA, LEVELS, {"users": {ADA: 100}}, ""))
        assert state_ids(room) != branch.state
        upgrade(shard)
        assert (state_ids(room), room.extremities) == (branch.state, branch.parents)
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_an_extremity_that_a_later_gap_leads_back_to(on_shard, monkeypatch):
    """The parent went into the gap before a rejected event, and has an accepted child too."""

    def check(shard):
        room = peopled(shard)
        branch, other = Branch(room), Branch(room)
        parent = branch.say(EVE)
        other.parents = [parent.event_id]
        with monkeypatch.context() as format_4:
            format_4.setattr(provisional, "save", lambda *_: None)
            format_4.setattr(provisional, "list_behind", lambda *_: None)
            across(room, other.say("@stranger:evil.test"), room.current)
            across(room, branch.say(EVE), room.current)
            fill(room, "scrollback", parent)
        assert len(room.extremities) == 2
        upgrade(shard)
        assert room.extremities == branch.parents

    on_shard(check)


def stale_behind_a_cut(shard, monkeypatch):
    room = peopled(shard)
    branch = Branch(room, say(room))
    missed = branch.say(EVE)
    with monkeypatch.context() as format_4:
        format_4.setattr(provisional, "save", lambda *_: None)
        format_4.setattr(provisional, "list_behind", lambda *_: None)
        format_4.setattr(closing, "check_next", closing.skip_next)
        across(room, branch.say(EVE), room.current)
        fill(room, "scrollback", missed)
    receive(room, *(branch.say(EVE) for _ in range(5)))
    compact_room(shard, room.room_id, 1)
    assert len(room.extremities) == 2
    return room, branch


def test_an_extremity_behind_a_cut_is_merged_before_it_can_reset_anything(on_shard, monkeypatch):
    def check(shard):
        room, _ = stale_behind_a_cut(shard, monkeypatch)
        upgrade(shard)
        branch = Branch(room)
        receive(room, branch.event(MOD, TOPIC, {}, ""))
        receive(room, branch.event(ADA, LEVELS, {"users": {ADA: 100}}, ""))
        assert (state_ids(room), room.extremities) == (branch.state, branch.parents)

    on_shard(check)


@pytest.mark.parametrize("migration", [None, 31, 210])
def test_a_fold(on_shard, monkeypatch, migration):
    monkeypatch.setattr(upkeep, "MAX_SENDERS_TRIED", 0)

    def check(shard):
        room = peopled(shard)
        start = say(room)
        receive(room, Branch(room, start).say())
        adas, mods = Branch(room, start), Branch(room, start)
        adas.clock, mods.clock = adas.clock + 1000, adas.clock + 2000
        receive(room, topic := adas.event(ADA, TOPIC, {}, ""), mods.event(MOD, TOPIC, {}, ""))
        receive(room, *(Branch(room, start).event(ADA, "x", {}, str(n)) for n in range(100)))
        groups = room.head.parked
        room.head.parked = [
            Parked(groups[-1].id, room.current, sum(g.count for g in groups), migration == 31)
        ]
        receive(room, Branch(room, start).event(ADA, LEVELS, {"users": {ADA: 100}}, ""))
        assert state_ids(room)[TOPIC, ""] != topic.event_id
        assert verify_room(shard, room.room_id).problems
        for pause in count(0, 30) if migration == 210 else ():
            assert not crash_at_pause(pause, lambda _: folds.unfold(room), shard)
            if room.head.parked[1:]:  # It has stopped halfway.
                break
        (migrate_again(migration) if migration else upgrade)(shard)
        assert state_ids(room)[TOPIC, ""] == topic.event_id
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_verify_names_a_room_that_was_taken_over_by_a_reused_id(on_shard, monkeypatch):
    def check(shard):
        room = peopled(shard, "2")
        with monkeypatch.context() as format_4:
            format_4.setattr(arrival, "check_against_selection", lambda *_: None)
            receive(room, Branch(room).event(EVE, LEVELS, {"users": {EVE: 100}}, ""))
        (problem,) = verify_room(shard, room.room_id).problems
        assert EVE in problem

    on_shard(check)

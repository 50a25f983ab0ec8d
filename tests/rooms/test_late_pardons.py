"""A pardon has the same effect however long it takes, and none rests on a state that is false."""

import pytest

from cairn.cluster.shard.level import LEVEL
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.gaps import long_corrections, pardons, restating, soft_failures
from cairn.rooms.model import ACCEPTED, REJECTED, SOFT_FAILED
from cairn.rooms.write.provisional import UNFOLLOWED
from tests.rigs.migrations import migrate_again
from tests.rooms.room_rig import ADA, Branch, facts, finish_corrections, receive, state_ids
from tests.rooms.test_closing_gaps import EVE, LEVELS, MOD, TOPIC, TROLL, across, fill, peopled
from tests.rooms.test_cuts_keep_the_graph import Lie
from tests.rooms.test_link_behind_a_cut import NEW, hidden_by_a_stale_extremity, verdicts

CUTS = pytest.mark.parametrize("is_cut", [False, True])


def cross(room, child, state):
    with room.writing():
        across(room, child, room.state_from_ids(state.values()))


@CUTS
def test_state_that_a_correction_in_slices_shows_counts(on_shard, monkeypatch, is_cut):
    monkeypatch.setattr(restating, "MAX_EVENTS", 0)
    monkeypatch.setattr(long_corrections, "SLICE_EVENTS", 3)

    def check(shard):
        lie = Lie(room := peopled(shard))
        lie.go_on(*[EVE] * 9)
        receive(room, leave := lie.branch.member(NEW, "leave"))
        assert verdicts(room, leave) == {REJECTED}
        if is_cut:
            compact_room(shard, room.room_id, 0)
        lie.end()
        assert (room.extremities, room.membership(NEW)) == ([leave.event_id], "leave")

    on_shard(check)


@CUTS
@pytest.mark.parametrize("is_followed", [False, True])
@pytest.mark.parametrize("cause", ["a long line", "an earlier release"])
def test_state_that_was_not_watched_counts(on_shard, cause, is_followed, is_cut):
    def check(shard):
        gap, _ = hidden_by_a_stale_extremity(room := peopled(shard))
        branch = Branch(room)
        count = pardons.MAX_BEHIND + 10 if cause == "a long line" else 3
        receive(room, *(names := [branch.member(NEW, displayname=str(n)) for n in range(count)]))
        assert verdicts(room, *names) == {SOFT_FAILED}
        if is_followed:
            receive(room, branch.say(NEW), branch.say(TROLL))
        if cause == "an earlier release":
            UNFOLLOWED.delete_under(shard, room.room_id)
            migrate_again(200)(shard)
        if is_cut:
            compact_room(shard, room.room_id, 0)
        fill(room, "pushed", *gap)
        finish_corrections(shard)
        assert verdicts(room, *names) == {ACCEPTED}
        assert (room.extremities, state_ids(room)) == (branch.parents, branch.state)

    on_shard(check)


@pytest.mark.parametrize("level", [7, 8])
def test_many_soft_failures_are_tested_between_the_rooms_writes(on_shard, monkeypatch, level):
    monkeypatch.setattr(soft_failures, "AT_ONCE", 5)

    def check(shard):
        gap, _ = hidden_by_a_stale_extremity(room := peopled(shard))
        LEVEL.put(shard, value=level)
        branch = Branch(room)
        receive(room, *(hidden := [branch.say(NEW) for _ in range(120)]))
        with room.writing():
            fill(room, "pushed", *gap)
            assert verdicts(room, *hidden) == {SOFT_FAILED if level == 8 else ACCEPTED}
            compact_room(shard, room.room_id, 0)
        finish_corrections(shard)
        assert verdicts(room, *hidden) == {ACCEPTED}
        assert not any(soft_failures.RETESTS.under(shard))

    on_shard(check)


@pytest.mark.parametrize("order", [1, -1])
def test_a_banned_user_is_not_shown_between_two_corrections(on_shard, order):
    """One parent closes two gaps. One word has muted the room, and the other drops the ban."""

    def check(shard):
        branch = Branch(room := peopled(shard, "11"))
        unbanned = {("m.room.member", TROLL): branch.state["m.room.member", TROLL]}
        receive(room, branch.member(TROLL, "ban", MOD), branch.member(MOD, "leave"))
        levels = {"users": {ADA: 100, MOD: 50, EVE: 10}, "events_default": 10}
        muting = Branch(room).event(ADA, LEVELS, levels, "")
        with room.writing():
            room.add_outliers([muting])
        parent, children, true = branch.say(EVE), [], dict(branch.state)
        for false in [{muting.key: muting.event_id}, unbanned][::order]:
            branch.parents = [parent.event_id]
            children.append(branch.say(EVE))
            cross(room, children[-1], true | false)
        branch.parents, branch.state = [each.event_id for each in children], true | unbanned
        receive(room, said := branch.say(TROLL))
        assert verdicts(room, said) == {REJECTED}
        receive(room, parent)
        finish_corrections(shard)
        assert state_ids(room) == true and ACCEPTED not in verdicts(room, said)

    on_shard(check)


@CUTS
def test_a_true_word_reinstates_what_an_earlier_false_one_rejected(on_shard, is_cut):
    def check(shard):
        with (room := peopled(shard)).writing():
            room.send(ADA, LEVELS, {"users": {ADA: 100, NEW: 100}}, "")
        false = dict((branch := Branch(room)).state)
        with room.writing():
            room.add_outliers([branch.member(NEW)])
        branch.say(EVE)
        cross(room, branch.say(EVE), false)
        receive(room, topic := branch.event(NEW, TOPIC, {"topic": "new"}, ""))
        assert verdicts(room, topic) == {REJECTED}
        if is_cut:
            compact_room(shard, room.room_id, 0)
        branch.say(EVE)
        cross(room, last := branch.say(EVE), branch.state)
        assert facts(room, last.event_id)[1] == branch.state

    on_shard(check)


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("merges", [False, True])
def test_past_state_gains_what_scrollback_passed_over(on_shard, merges, count):
    """Its key comes later, while the history before it still rests on a peer's word."""

    def check(shard):
        old = dict((branch := Branch(room := peopled(shard))).state)
        never, first = branch.say(EVE), branch.say(EVE)
        late = [branch.event(MOD, f"x{number}", {}, "") for number in range(count)]
        child, later = branch.say(EVE, also=[first.event_id] * merges), branch.say(EVE)
        cross(room, branch.say(EVE), old)
        with room.writing():
            word = {never.event_id: room.state_from_ids(old.values())}
            room.backfill([first, child, later], word, unproven=late)
            assert facts(room, later.event_id)[1] == old
            room.backfill(late)
        finish_corrections(shard)
        assert facts(room, child.event_id)[1] == facts(room, later.event_id)[1] == branch.state

    on_shard(check)

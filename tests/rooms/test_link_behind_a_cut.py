"""A verdict that comes late passes through the messages that a cut has freed."""

import pytest

from cairn.cluster.levels import NEWEST_LEVEL
from cairn.cluster.shard.level import LEVEL
from cairn.federation.fetch.shard.stranding import judge_stranded
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.gaps.soft_failures import FAILED_AT, FAILURES
from cairn.rooms.intake import stranded
from cairn.rooms.model import Verdict
from cairn.rooms.store.schema import LINKS
from cairn.rooms.write import parking, unjudged
from cairn.rooms.write.moments import MOMENTS, SPANS
from tests.rooms.room_rig import ADA, Branch, facts, receive, say, state_ids, without_overtaking
from tests.rooms.test_closing_gaps import EVE, LEVELS, TROLL, across, fill, peopled

NOBODY, NEW = "@nobody:evil.test", "@new:peer.test"
FOR_EVER_MS = 1 << 60


def strand_after_a_ban(room):
    """The messages are in no inbox, as if it had dropped them for space."""
    allowed = dict((branch := Branch(room)).state)
    ban, branch.state = branch.member(TROLL, "ban", ADA), allowed
    with room.writing():
        for _ in range(8):
            candidate = stranded.Candidate(last := branch.say(TROLL, "secret"), "evil.test")
            assert stranded.show(stranded.Waiting(room, lambda _: None), candidate)
    compact_room(room.shard, room.room_id, 1)
    return ban, last


def test_a_message_that_the_late_parent_forbids_is_withdrawn(on_shard):
    def check(shard):
        ban, last = strand_after_a_ban(room := peopled(shard))
        copies = [event.json for _, event in unjudged.COPIES.under(shard)]
        assert len(copies) == 8 and b"secret" not in b"".join(copies)
        receive(room, ban)
        judge_stranded(shard)
        assert facts(room, last.event_id)[0] is Verdict.REJECTED
        assert not (room.head.stranded_needs or any(unjudged.COPIES.under(shard)))

    on_shard(check)


def test_nothing_is_kept_for_a_verdict_past_the_horizon(on_shard):
    def check(shard):
        strand_after_a_ban(room := peopled(shard))
        (branch := Branch(room)).say(EVE)
        across(room, branch.say(NOBODY), room.current)
        assert any(LINKS.under(shard))
        for _ in range(5):
            say(room)
        compact_room(shard, room.room_id, 0)
        assert expire_anchors(shard, room.room_id, FOR_EVER_MS)
        assert not room.head.stranded_needs
        assert not any(unjudged.COPIES.under(shard)) and not any(LINKS.under(shard))

    on_shard(check)


@pytest.mark.parametrize("are_neighbours", [True, False])
def test_a_late_parent_is_not_hidden_by_its_senders_leave(on_shard, are_neighbours):
    """Rejected messages link it to that leave, and the leave to an event that came first."""

    def check(shard):
        branch = Branch(room := peopled(shard))
        before, said = room.current, branch.say(TROLL)
        first, *links = [branch.say(NOBODY) for _ in range(4)]
        leave, later = branch.member(TROLL, "leave"), branch.say(EVE)
        across(room, first, before)
        for link in links:
            if not are_neighbours:
                say(room)
            receive(room, link)
        compact_room(shard, room.room_id, 0)
        with room.writing():
            room.add_outliers([leave])
            across(room, later, room.state_from_ids(branch.state.values()))
        receive(room, said, leave)
        assert facts(room, said.event_id)[0] is Verdict.ACCEPTED

    on_shard(check)


@without_overtaking()
def hidden_by_a_stale_extremity(room, branch=None):
    """A user joins, and the room is closed. Resolved with the old extremity, the join is lost."""
    branch = branch or Branch(room)
    gap = [branch.member(NEW), branch.event(ADA, "m.room.join_rules", {"join_rule": "invite"}, "")]
    with room.writing():
        room.add_outliers(gap)
        across(room, first := branch.say(NEW), room.state_from_ids(branch.state.values()))
    receive(room, *(branch.say(TROLL) for _ in range(4)), second := branch.say(NEW))
    receive(room, *(branch.say(TROLL) for _ in range(4)))
    assert verdicts(room, first, second) == {Verdict.SOFT_FAILED}
    return gap, (first, second)


def verdicts(room, *events):
    return {facts(room, event.event_id)[0] for event in events}


@pytest.mark.parametrize("way", ["pushed", "scrollback"])
def test_what_a_stale_extremity_hid_is_shown_when_the_gap_closes(on_shard, way):
    def check(shard):
        gap, hidden = hidden_by_a_stale_extremity(room := peopled(shard))
        fill(room, way, *gap)
        assert verdicts(room, *hidden) == {Verdict.ACCEPTED}
        compact_room(shard, room.room_id, 0)
        assert not any(FAILURES.under(shard)) and not any(MOMENTS.under(shard))
        assert not any(FAILED_AT.under(shard)) and not any(SPANS.under(shard))

    on_shard(check)


def test_also_if_a_cut_has_freed_it_first(on_shard):
    def check(shard):
        gap, (freed, kept) = hidden_by_a_stale_extremity(room := peopled(shard))
        compact_room(shard, room.room_id, 5)
        assert room.entry(room.events.require(freed.event_id)) is None
        fill(room, "pushed", *gap)
        assert verdicts(room, freed, kept) == {Verdict.ACCEPTED}

    on_shard(check)


def test_a_lifted_state_event_takes_effect_at_once(on_shard):
    def check(shard):
        gap, _ = hidden_by_a_stale_extremity(room := peopled(shard))
        receive(room, renaming := (branch := Branch(room)).member(NEW, displayname="New"))
        assert verdicts(room, renaming) == {Verdict.SOFT_FAILED}
        fill(room, "pushed", *gap)
        assert verdicts(room, renaming) == {Verdict.ACCEPTED}
        assert room.extremities == [renaming.event_id]
        assert state_ids(room)[renaming.key] == renaming.event_id
        receive(room, child := branch.say(TROLL))
        assert room.extremities == [child.event_id]

    on_shard(check)


@pytest.mark.parametrize("has_left", [False, True])
@pytest.mark.parametrize("level", [7, NEWEST_LEVEL])
def test_parked_extremities_count_as_they_stood_when_it_was_refused(on_shard, level, has_left):
    """Level 7 does not remember them, so there the present state must allow it too."""

    def check(shard):
        start = say(room := peopled(shard))
        crowd = [Branch(room, start).say(EVE, str(n)) for n in range(parking.MAX_TIPS + 1)]
        receive(room, *crowd)
        branch = Branch(room, start)
        merges = [branch.say(EVE, also=[each.event_id]) for each in crowd]
        gap, hidden = hidden_by_a_stale_extremity(room, branch)
        LEVEL.put(shard, value=level)
        if has_left:
            receive(room, branch.member(NEW, "leave"), branch.say(TROLL))
        fill(room, "scrollback", *merges, *gap)
        is_barred = has_left and level == 7
        assert verdicts(room, *hidden) == {Verdict.SOFT_FAILED if is_barred else Verdict.ACCEPTED}
        compact_room(shard, room.room_id)
        assert len(list(parking.UNPARKED.under(shard))) <= 1

    on_shard(check)


def test_where_senders_choose_ids_a_gap_from_before_a_ban_lets_in_only_its_parent(on_shard):
    """Nothing shows whether that parent was written before the ban."""

    def check(shard):
        branch = Branch(room := peopled(shard, "2"))
        parent, child, later = (branch.say(TROLL) for _ in range(3))
        across(room, child, room.current)
        receive(room, Branch(room).member(TROLL, "ban", ADA))
        receive(room, later, parent)
        assert verdicts(room, parent) == {Verdict.ACCEPTED}
        assert verdicts(room, later) == {Verdict.SOFT_FAILED}

    on_shard(check)


def test_a_muting_on_a_true_fork_still_hides_a_message(on_shard):
    def check(shard):
        branch = Branch(room := peopled(shard))
        receive(room, branch.say(EVE))
        muting = Branch(room, room.entry(room.last_number - 1))
        receive(room, muting.event(ADA, LEVELS, {"users": {ADA: 100, EVE: -1}}, ""))
        parent, child = branch.say(TROLL), branch.say(EVE)
        across(room, child, room.entry(room.last_number - 1).state_after)
        receive(room, parent)
        assert verdicts(room, child) == {Verdict.SOFT_FAILED}

    on_shard(check)


@pytest.mark.parametrize("obstacle", ["a cut", "another gap"])
def test_so_does_a_muting_that_a_false_state_has_left_out(on_shard, obstacle):
    """The parent follows the muting, but the false state cannot be corrected."""

    def check(shard):
        false, allowed = (room := peopled(shard)).current, Branch(room).state
        with room.writing():
            room.send(ADA, LEVELS, {"users": {ADA: 100, EVE: -1}}, "")
        branch, aside = Branch(room), Branch(room)
        lost = [Branch(room).say(TROLL, "lost").event_id] if obstacle == "another gap" else []
        parent, branch.state = branch.say(TROLL, also=lost), allowed
        other = aside.say(NOBODY)
        across(room, aside.say(NOBODY), room.current)
        across(room, branch.say(EVE), false)
        if obstacle == "a cut":
            compact_room(shard, room.room_id, 0)
        receive(room, muted := branch.say(EVE))
        across(room, parent, room.current)
        receive(room, other)
        assert verdicts(room, muted) == {Verdict.SOFT_FAILED}

    on_shard(check)

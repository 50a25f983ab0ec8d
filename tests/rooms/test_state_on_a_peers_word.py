"""What is corrected when a peer's word for a state was false, and the best where it cannot be."""

import pytest

from cairn.federation.fetch.shard import merges
from cairn.federation.fetch.shard.gaps import cross
from cairn.federation.receive.shard.receiving import receive_events
from cairn.rooms import upkeep
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.gaps import long_corrections, restating
from cairn.rooms.intake.settling import settle
from cairn.rooms.model import Verdict
from cairn.rooms.write.arrival import WHOLE
from tests.rooms.room_rig import ADA, Branch, facts, receive, state_ids
from tests.rooms.test_closing_gaps import EVE, LEVELS, MOD, TOPIC, TROLL, across, ban, peopled

ADMIN = "@admin:admin.test"


@pytest.mark.parametrize("word", ["none", "at the parent", "an admin's", "another member's"])
def test_a_merge_is_doubted_until_its_state_is_explained_or_an_admin_gives_it(
    on_shard, caplog, word
):
    """Resolved a second time, the state gains a kicked moderator's topic."""

    def check(shard):
        room = peopled(shard)
        receive(room, Branch(room).member(ADMIN))
        with room.writing():
            start = room.send(ADA, LEVELS, {"users": {ADA: 100, ADMIN: 100, MOD: 50}}, "")
        true, lost, known = state_ids(room)[TOPIC, ""], Branch(room, start), Branch(room, start)
        kick, parent = lost.member(MOD, "leave", ADMIN), lost.say(ADMIN)
        receive(room, known.event(MOD, TOPIC, {}, ""), known.member(MOD, displayname="Mod"))
        known.state[TOPIC, ""] = true
        with room.writing():
            room.add_outliers([kick])
            merged, at_parent = (room.state_from_ids(b.state.values()) for b in (known, lost))
        receive_events(shard, 0, "peer.test", [merge := known.say(ADMIN, also=lost.parents)])
        crossing = room.room_id, merge.event_id, dict.fromkeys([parent.event_id, WHOLE], merged), {}
        explanation = {parent.event_id: at_parent} if word == "at the parent" else None
        twin = Branch(room).say(ADMIN, "twin", also=lost.parents)
        receive_events(shard, 0, "peer.test", [twin])
        question = shard, room.room_id, twin.event_id, "peer.test", merged
        assert merges.better_sources(*question) == ["admin.test"]
        assert cross(shard, *crossing, False, "peer.test", explanation)
        # One that has yet to answer must not hold up each further merge.
        assert merges.better_sources(*question) == (["admin.test"] if explanation else [])
        receive(room, later := known.say(ADMIN))
        if word.endswith("'s"):
            cross(shard, *crossing, False, "admin.test" if word == "an admin's" else "evil.test")
        is_settled = word in ("at the parent", "an admin's")
        assert (state_ids(room)[TOPIC, ""] == true) == is_settled
        assert facts(room, later.event_id)[1] == state_ids(room)
        assert merges.doubted(room) == ([] if is_settled else [merge.event_id])
        assert ("may differ from other servers" in caplog.text) == (word != "at the parent")
        compact_room(shard, room.room_id, 0)
        assert merges.doubted(room) == list(merges.DOUBTED.under(shard)) == []

    on_shard(check)


def test_after_very_many_events_the_room_goes_on_while_it_is_corrected(on_shard, monkeypatch):
    monkeypatch.setattr(restating, "MAX_EVENTS", 0)
    monkeypatch.setattr(long_corrections, "SLICE_EVENTS", 3)

    def check(shard):
        room, new = peopled(shard), "@new:peer.test"
        false = room.current
        ban(room)
        branch = Branch(room)
        receive(room, branch.member(new))
        parent, *said = (branch.say(sender) for sender in [EVE, EVE, new, *[EVE] * 9])
        with room.writing():
            across(room, said[0], false)
            receive(room, *said[1:], parent)
            assert facts(room, said[1].event_id)[0] is Verdict.REJECTED
            for _ in range(3):
                long_corrections.advance(room, settle)
                said.append(branch.say(EVE))
                receive(room, said[-1])
                assert room.membership(TROLL) == "ban"
                assert facts(room, said[-1].event_id)[1] != branch.state
        upkeep.correct_false_states(shard)
        for event in said:
            assert facts(room, event.event_id) == (Verdict.ACCEPTED, branch.state, branch.state)
        assert (room.extremities, state_ids(room)) == (branch.parents, branch.state)

    on_shard(check)


def test_behind_a_cut_the_checkpoint_stands_and_the_parents_bans_count(on_shard):
    def check(shard):
        room = peopled(shard)
        false = room.current
        ban(room)
        branch = Branch(room)
        parent = branch.say(EVE)
        across(room, branch.say(EVE), false)
        receive(room, last := branch.say(EVE))
        checkpoint = compact_room(shard, room.room_id, 0).checkpoint
        receive(room, parent)
        assert room.extremities == [last.event_id]
        assert (room.membership(TROLL), room.checkpoint) == ("ban", checkpoint)

    on_shard(check)


def test_a_ban_that_a_false_state_drops_is_back_when_the_parent_comes(on_shard):
    def check(shard):
        room, key = peopled(shard, "11"), ("m.room.member", TROLL)
        branch = Branch(room)
        joined = branch.state[key]
        receive(room, branch.member(TROLL, "ban", MOD), branch.member(MOD, "leave"))
        with room.writing():
            false = room.state_from_ids((branch.state | {key: joined}).values())
        withheld = branch.say(EVE)
        across(room, branch.say(EVE), false)
        assert state_ids(room) == branch.state | {key: joined}
        receive(room, withheld)
        assert state_ids(room) == branch.state

    on_shard(check)


def test_an_honest_fork_gives_that_very_state(on_shard):
    """Why the state cannot be refused, nor the ban put back, while the gap is open."""

    def check(shard):
        room, key = peopled(shard, "11"), ("m.room.member", TROLL)
        branch, fork = Branch(room), Branch(room)
        joined = branch.state[key]
        branch.clock += 100
        receive(room, branch.member(TROLL, "ban", MOD), branch.member(MOD, "leave"))
        receive(room, fork.member(MOD, "leave", ADA), fork.member(MOD))
        assert state_ids(room) == branch.state | {key: joined}

    on_shard(check)


def test_no_cut_passes_a_state_that_is_known_to_be_false(on_shard, monkeypatch):
    monkeypatch.setattr(restating, "MAX_EVENTS", 0)
    monkeypatch.setattr(long_corrections, "SLICE_EVENTS", 3)

    def check(shard):
        room = peopled(shard)
        false = room.current
        ban(room)
        branch = Branch(room)
        parent, *said = (branch.say(EVE) for _ in range(12))
        across(room, said[0], false)
        with room.writing():  # So that the background job cannot come first.
            receive(room, *said[1:], parent)
            compact_room(shard, room.room_id, 2)
        upkeep.correct_false_states(shard)
        assert [facts(room, event.event_id)[1] for event in said] == [branch.state] * len(said)
        assert room.extremities == branch.parents
        assert compact_room(shard, room.room_id, 0).checkpoint.extremities == (*branch.parents,)

    on_shard(check)

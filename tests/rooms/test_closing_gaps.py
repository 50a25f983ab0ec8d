"""Once a gap has been filled, nothing is left of it: no stale extremity, and no peer's word."""

import pytest
from msgspec.structs import replace

from cairn.federation.fetch.shard.gaps import cross
from cairn.federation.receive.shard.receiving import receive_events
from cairn.federation.verify.shard.left_out_store import LeftOut, keep_left_out, settle_left_out
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import Verdict
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say, state_ids

MOD, EVE, TROLL = "@mod:peer.test", "@eve:evil.test", "@troll:evil.test"
TOPIC, LEVELS = "m.room.topic", "m.room.power_levels"


def peopled(shard, version="10", name="a"):
    room = new_room(shard, version, name)
    branch = Branch(room)
    receive(room, *map(branch.member, (MOD, EVE, TROLL)))
    with room.writing():
        room.send(ADA, LEVELS, {"users": {ADA: 100, MOD: 50}}, "")
        room.send(ADA, TOPIC, {"topic": "old"}, "")
    return room


def ban(room):
    with room.writing():
        room.send(ADA, "m.room.member", {"membership": "ban"}, TROLL)


def across(room, child, state):
    with room.writing():
        return room.receive(child, dict.fromkeys(room.missing_for([child]).parents, state))


def fill(room, way, *events, states=None):
    with room.writing():
        if way == "scrollback":
            room.backfill(events, states or {})
        else:
            for event in events:
                room.receive(event, states or {})


WAYS = pytest.mark.parametrize("way", ["pushed", "scrollback"])


@WAYS
def test_nothing_from_before_a_filled_gap_is_cited_or_resolved_again(on_shard, way):
    def check(shard):
        room = peopled(shard)
        branch = Branch(room, say(room))
        parent, child = branch.say(MOD), branch.say(MOD)
        across(room, child, room.current)
        fill(room, way, parent)
        topic = branch.event(MOD, TOPIC, {"topic": "new"}, "")
        receive(room, topic, last := branch.event(ADA, LEVELS, {"users": {ADA: 100}}, ""))
        assert say(room).event.prev_events == (last.event_id,)
        assert state_ids(room)[TOPIC, ""] == topic.event_id

    on_shard(check)


@WAYS
@pytest.mark.parametrize("obstacle", ["none", "a cut", "another gap"])
def test_a_false_state_does_not_outlive_its_gap(on_shard, way, obstacle):
    def check(shard):
        room = peopled(shard)
        false = room.current
        ban(room)
        branch, true = Branch(room), state_ids(room)
        first = branch.say(EVE)
        parent = branch.say(EVE, also=["$never"] * (obstacle == "another gap"))
        across(room, child := branch.say(EVE), false)
        receive(room, branch.say(EVE))
        if obstacle == "a cut":
            compact_room(shard, room.room_id, 0)
        fill(room, way, first, parent, states={"$never": false})
        assert state_ids(room) == true
        if obstacle == "none":
            assert state_ids(room, room.lookup(child.event_id).entry.state_before) == true
            assert room.extremities == branch.parents
        assert state_ids(room, say(room).state_before) == true
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_what_a_false_state_rejected_is_taken_once_the_gap_closes(on_shard):
    def check(shard):
        room = new_room(shard, "10")
        receive(room, Branch(room).member(EVE))
        false = room.current
        receive(room, Branch(room).member(MOD))
        with room.writing():
            room.send(ADA, LEVELS, {"users": {ADA: 100, MOD: 50}}, "")
        branch = Branch(room)
        parent, child = branch.say(EVE), branch.say(EVE)
        honest = [branch.member(EVE, "ban", MOD), branch.say(MOD)]
        across(room, child, false)
        assert {outcome.verdict for outcome in receive(room, *honest)} == {Verdict.REJECTED}
        receive(room, parent)
        assert (state_ids(room), room.extremities) == (branch.state, branch.parents)
        shown = room.timeline(room.end, 20, backwards=True).entries
        assert [entry.event for entry in shown[:2]] == honest[::-1]
        compact_room(shard, room.room_id, 0)
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


@WAYS
@pytest.mark.parametrize("is_banned", [False, True])
def test_nor_does_the_false_current_state_keep_it_hidden(on_shard, way, is_banned):
    """The true one still does."""

    def check(shard):
        room, carol = peopled(shard), "@carol:away.test"
        branch = Branch(room)
        missed = [branch.member(carol), branch.say(carol)]
        false = room.current
        if is_banned:
            with room.writing():
                room.send(ADA, "m.room.member", {"membership": "ban"}, carol)
        across(room, branch.say(EVE), false)
        with room.writing():
            room.add_outliers(missed[:1])
        honest = [branch.say(carol), branch.say(carol)]
        assert {outcome.verdict for outcome in receive(room, *honest)} == {Verdict.REJECTED}
        fill(room, way, *missed)
        verdicts = {room.lookup(event.event_id).entry.verdict for event in honest}
        assert verdicts == {Verdict.SOFT_FAILED if is_banned else Verdict.ACCEPTED}
        if not is_banned:
            assert (state_ids(room), room.extremities) == (branch.state, branch.parents)
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_nor_does_a_ban_that_came_after_it(on_shard):
    def check(shard):
        room, carol = peopled(shard), "@carol:away.test"
        branch = Branch(room)
        missed = branch.member(carol)
        across(room, branch.say(EVE), room.current)
        with room.writing():
            room.add_outliers([missed])
        receive(room, before := branch.say(carol, "before"))
        with room.writing():
            room.send(ADA, "m.room.member", {"membership": "ban"}, carol)
        receive(room, after := branch.say(carol, "after"))
        fill(room, "scrollback", missed)
        verdicts = [room.lookup(event.event_id).entry.verdict for event in (before, after)]
        assert verdicts == [Verdict.ACCEPTED, Verdict.SOFT_FAILED]
        assert room.membership(carol) == "ban"

    on_shard(check)


def test_scrollback_on_a_later_word_cannot_replace_a_true_state(on_shard):
    def check(shard):
        room = peopled(shard)
        false, branch = room.current, Branch(room)
        banning, parent = branch.member(TROLL, "ban", ADA), branch.say(MOD)
        with room.writing():
            room.add_outliers([banning])
            true = room.state_from_ids(branch.state.values())
        across(room, branch.say(MOD), true)
        fill(room, "scrollback", parent, states={banning.event_id: false})
        assert room.membership(TROLL) == "ban"

    on_shard(check)


@pytest.mark.parametrize("is_cut", [False, True])
def test_a_cycle_of_chosen_ids_takes_no_extremity_away(on_shard, is_cut):
    def check(shard):
        room = peopled(shard, "2")
        receive(room, Branch(room, start := say(room)).say(EVE, "a fork from before the ban"))
        branch = Branch(room, start)
        receive(room, branch.member(TROLL, "ban", ADA))
        across(room, branch.say(EVE, also=["$loop:evil.test"]), room.current)
        receive(room, *(branch.say(EVE) for _ in range(5)))
        if is_cut:
            compact_room(shard, room.room_id, 0)
        loop = branch.say(EVE)
        json = loop.json.replace(loop.event_id.encode(), b"$loop:evil.test")
        receive(room, replace(loop, event_id="$loop:evil.test", json=json))
        assert room.membership(TROLL) == "ban"

    on_shard(check)


@pytest.mark.parametrize("sender", ["@stranger:evil.test", EVE])
def test_what_was_left_out_of_a_state_that_is_not_in_force_stays_out(on_shard, sender):
    """The stranger's event is rejected. Eve's is accepted, and then its gap closes."""

    def check(shard):
        room = peopled(shard)
        then, old = room.current, Branch(room, say(room))
        old.clock += 60_000
        topic = old.event(MOD, TOPIC, {"topic": "from someone who has left"}, "")
        branch = Branch(room)
        branch.clock += 120_000
        receive(room, branch.member(MOD, "leave"))
        true, parent, child = state_ids(room), branch.say(EVE), branch.say(sender)
        receive_events(shard, 0, "evil.test", [child])
        row = LeftOut(topic.event_id, signed(topic), "peer.test", "evil.test", False, False)
        keep_left_out(shard, room.room_id, [row])
        states, lacking = {parent.event_id: then}, {then: [topic.event_id]}
        assert cross(shard, room.room_id, child.event_id, states, lacking)
        if sender == EVE:
            receive(room, parent)
        say(room)
        settle_left_out(shard, room.room_id, [topic], [])
        assert state_ids(room) == true

    on_shard(check)


def signed(event):
    return event.json.replace(b'"signatures":{}', b'"signatures":{"peer.test":{"ed25519:a":"AA"}}')

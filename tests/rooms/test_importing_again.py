"""What the answer to a join does to a room that we have been in before."""

from contextlib import suppress

import pytest

from cairn.federation.receive.shard.receiving import receive_events
from cairn.federation.verify.shard.late_state import Point
from cairn.federation.verify.shard.left_out_store import LeftOut, keep_left_out, settle_left_out
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.inbox.inbox import Inbox
from cairn.rooms.membership import intents
from cairn.rooms.membership.intents import intend_join
from cairn.rooms.model import Verdict
from cairn.rooms.unverified.precautions import subjects_of
from cairn.services.membership.shard import joining
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say, state_ids
from tests.rooms.test_closing_gaps import signed

BOB, MEMBER, TOPIC = "@bob:peer.test", "m.room.member", "m.room.topic"


@pytest.mark.parametrize("rule", ["public", "invite"])
def test_an_answer_that_lacks_our_leave_does_not_replace_our_state(on_shard, rule):
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(BOB))
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": rule}, "")
            resident = Branch(room)
            topic = room.send(ADA, TOPIC, {"topic": "ours"}, "").event
            # Resolution orders them by their dates, which must not tie.
            room.send(ADA, MEMBER, {"membership": "leave"}, ADA, topic.origin_server_ts + 1)
            resident.clock = topic.origin_server_ts + 1000
            answer, join = list(resident.state.values()), resident.member(ADA)
            room.begin_import(join.event_id)
            room.import_state(join.event_id, answer)
            try:
                is_joined = bool(room.finish_import(join))
            except MatrixError:
                is_joined = False
        assert is_joined == room.is_joined == (rule == "public")
        assert state_ids(room)[TOPIC, ""] == topic.event_id

    on_shard(check)


def test_what_was_sent_for_an_earlier_join_does_not_follow_a_later_one(on_shard):
    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(BOB))
        say(room)
        with room.writing():
            room.send(ADA, MEMBER, {"membership": "leave"}, ADA)
        resident, room_id = Branch(room), room.room_id
        lost = resident.member(ADA)
        intend_join(shard, room_id, lost.event_id, "12", "peer.test")
        older = [resident.say(BOB, str(number)) for number in range(5)]
        answer, join = list(resident.state.values()), resident.member(ADA)
        assert (
            receive_events(shard, 0, "peer.test", [*older[1:3], later := resident.say(BOB)]) == {}
        )
        joining.begin_import(shard, room_id, "12", join.event_id)
        joining.import_events(shard, room_id, "12", join.event_id, [lost], answer)
        joining.finish_import(shard, room_id, "12", join, [event.event_id for event in older])
        assert list(shard.local(Inbox).events(room_id, "peer.test")) == [later]

    on_shard(check)


@pytest.mark.parametrize("is_cut", [False, True])
def test_an_answer_brings_in_what_a_false_state_had_rejected(on_shard, is_cut):
    def check(shard):
        room, carol = new_room(shard, "11"), "@carol:away.test"
        receive(room, Branch(room).member(BOB))
        with room.writing():
            room.send(ADA, "m.room.power_levels", {"users": {ADA: 100, carol: 100}}, "")
        resident = Branch(room)
        missed, child = resident.member(carol), resident.say(BOB)
        honest = [resident.event(carol, TOPIC, {}, ""), resident.member(BOB, "ban", carol)]
        with room.writing():
            room.receive(child, {missed.event_id: room.current})
            room.add_outliers([missed])
        assert {outcome.verdict for outcome in receive(room, *honest)} == {Verdict.REJECTED}
        with room.writing():
            leave = room.send(ADA, MEMBER, {"membership": "leave"}, ADA).event
        if is_cut:
            compact_room(shard, room.room_id, 0)
        resident.state[leave.key] = leave.event_id
        resident.parents.append(leave.event_id)
        resident.clock = max(resident.clock, leave.origin_server_ts)  # The join comes after it.
        answer, join = list(resident.state.values()), resident.member(ADA)
        joining.begin_import(shard, room.room_id, "11", join.event_id)
        joining.import_events(shard, room.room_id, "11", join.event_id, honest, answer)
        joining.finish_import(shard, room.room_id, "11", join, [])
        assert state_ids(room) == resident.state
        receive(room, missed, resident.say(carol))
        assert state_ids(room) == resident.state
        for _ in range(2):
            assert verify_room(shard, room.room_id).problems == []
            compact_room(shard, room.room_id, 0)

    on_shard(check)


@pytest.mark.parametrize("is_listed", [True, False])
def test_a_join_whose_lock_lapses_is_not_stored_without_its_precautions(
    on_shard, monkeypatch, is_listed
):
    monkeypatch.setattr(intents, "LIFE_MS", -1)

    def check(shard):
        room = new_room(shard)
        receive(room, Branch(room).member(BOB))
        with room.writing():
            room.send(ADA, MEMBER, {"membership": "leave"}, ADA)
        resident, room_id = Branch(room), room.room_id
        secret = Branch(room).event(BOB, "m.room.encryption", {}, "")
        answer, join = list(resident.state.values()), resident.member(ADA)
        if is_listed:
            intend_join(shard, room_id, join.event_id, "12", "peer.test")
        joining.begin_import(shard, room_id, "12", join.event_id)
        joining.import_events(shard, room_id, "12", join.event_id, [], answer)
        row = LeftOut(
            secret.event_id, signed(secret), "peer.test", "peer.test", True, True, point=Point()
        )
        keep_left_out(shard, room_id, [row])
        settle_left_out(shard, room_id, [], [])
        with suppress(MatrixError):
            joining.finish_import(shard, room_id, "12", join, [])
        assert room.is_joined == is_listed == (subjects_of(room) == ["encryption"])

    on_shard(check)

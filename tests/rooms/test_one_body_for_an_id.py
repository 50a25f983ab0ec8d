"""An event's ID stands for one body: the one that was judged, with its content if we can get it."""

import pytest
from msgspec.structs import replace

from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import redact_event
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.model import Verdict
from cairn.services.membership.shard.admission import admit_join
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say, state_ids, whole_timeline

EVE = "@eve:evil.test"
ACL = "m.room.server_acl"


def under_id(event, event_id):
    json = encode_canonical(event.pdu() | {"event_id": event_id})
    return replace(event, event_id=event_id, json=json)


def with_member(shard, version="12"):
    room = new_room(shard, version)
    receive(room, Branch(room).member(EVE))
    return room


@pytest.mark.parametrize("first", ["message", "compacted message", "state event"])
def test_a_second_body_under_a_known_id_gains_nothing(on_shard, first):
    def check(shard):
        room = with_member(shard, "2")
        harmless = Branch(room).say(EVE)
        if first == "state event":
            harmless = Branch(room).event(EVE, "m.room.aliases", {"users": {EVE: 100}}, "evil.test")
        with room.writing():
            room.add_outliers([harmless])
        for _ in range(100 * (first == "compacted message")):
            say(room)
        compact_room(shard, room.room_id, 0)
        before = state_ids(room)
        levels = Branch(room).event(EVE, "m.room.power_levels", {"users": {EVE: 100}}, "")
        assert receive(room, under_id(levels, harmless.event_id))[0].verdict is Verdict.REJECTED
        assert state_ids(room) == before
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


@pytest.mark.parametrize(
    ("member", "reason"), [("is banned", "has changed since"), ("has come back", "another event")]
)
def test_a_join_under_the_id_of_a_leave_is_given_no_state(on_shard, member, reason):
    def check(shard):
        room = with_member(shard, "1")
        receive(room, leave := Branch(room).member(EVE, "leave"))
        change = ("ban", ADA) if member == "is banned" else ("join",)
        receive(room, Branch(room).member(EVE, *change))
        join = under_id(Branch(room).member(EVE), leave.event_id)
        admit_join(shard, room.room_id, "evil.test", join, False)

    with pytest.raises(MatrixError, match=reason) as refusal:
        on_shard(check)
    assert refusal.value.status == 403


def test_a_member_event_without_a_state_key_is_not_judged_like_a_join(on_shard):
    def check(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, join := branch.member(EVE))
        stateless = branch.event("@other:evil.test", "m.room.member", {"membership": "join"})
        stateless = replace(stateless, auth_events=join.auth_events)
        assert receive(room, stateless)[0].verdict is Verdict.REJECTED

    on_shard(check)


@pytest.mark.parametrize("way", ["pushed", "scrollback", "outlier first"])
def test_the_true_copy_wins_over_a_blank_one(on_shard, way):
    def check(shard):
        room = with_member(shard)
        true = Branch(room).say(EVE, "the text")
        blank = redact_event(true, room.version)
        with room.writing():
            if way == "outlier first":
                room.add_outliers([true])
            room.receive(blank)
            if way == "pushed":
                room.receive(true)
            elif way == "scrollback":
                room.backfill([true])
            room.receive(blank)
        assert whole_timeline(room)[0][-1].event == true
        assert compact_room(shard, room.room_id, 0).checkpoint.extremities == (true.event_id,)
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_a_redaction_is_never_undone_by_the_true_copy(on_shard):
    def check(shard):
        room = with_member(shard)
        branch = Branch(room)
        true = branch.say(EVE, "the text")
        redaction = branch.event(ADA, "m.room.redaction", {"redacts": true.event_id})
        receive(room, redact_event(true, room.version), redaction, true)
        assert room.lookup(true.event_id).entry.event.content == {}

    on_shard(check)


def test_a_redaction_that_came_blank_applies_once_it_names_its_target(on_shard):
    def check(shard):
        room = with_member(shard, "10")
        branch = Branch(room)
        said = branch.say(EVE, "the text")
        redaction = branch.event(EVE, "m.room.redaction", {"redacts": said.event_id})
        receive(room, said, redact_event(redaction, room.version), redaction)
        assert room.lookup(said.event_id).entry.event.content == {}

    on_shard(check)


def test_an_empty_acl_is_refused_from_a_third_server_and_mended_if_it_was_fetched(on_shard):
    def check(shard):
        room = with_member(shard)
        acl = Branch(room).event(ADA, ACL, {"allow": ["*"]}, "")
        blank = redact_event(acl, room.version)
        assert receive_events(shard, 0, "evil.test", [blank]).keys() == {acl.event_id}
        assert room.state_event((ACL, "")) is None
        receive(room, blank)
        assert receive_events(shard, 0, "evil.test", [acl]) == {}
        assert room.state_event((ACL, "")) == acl

    on_shard(check)


def test_of_two_copies_in_the_inbox_the_true_one_is_kept(on_shard):
    def check(shard):
        room = with_member(shard)
        branch = Branch(room)
        parent, true = branch.say(EVE), branch.say(EVE, "the text")
        receive_events(shard, 0, "third.test", [redact_event(true, room.version)])
        receive_events(shard, 0, "evil.test", [true])
        receive_events(shard, 0, "evil.test", [parent])
        assert room.lookup(true.event_id).entry.event == true

    on_shard(check)

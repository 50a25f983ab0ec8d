"""Who may redact another server's event. The same verdict decides whether clients are told."""

import msgspec
import pytest

from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, expire_anchors
from cairn.rooms.views.sight import is_withheld
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

MOD, FRIEND = "@mod:far.test", "@friend:far.test"
LEVELS, REDACTION = "m.room.power_levels", "m.room.redaction"


def act(room, kind, content, state_key=""):
    with room.writing():
        room.send(ADA, kind, content, state_key)


def moderated_room(shard):
    """With a branch from the time when MOD had the power."""
    room = new_room(shard)
    branch = Branch(room)
    receive(room, branch.member(MOD), branch.member(FRIEND))
    act(room, LEVELS, {"users": {MOD: 50}})
    return room, Branch(room)


def depose(room, how):
    if how == "demoted":
        act(room, LEVELS, {"users": {}})
    else:
        act(room, "m.room.member", {"membership": "ban"}, MOD)


def says(room):
    say(room)
    return room.extremities[-1]


def fetch_into_gap(room, branch, *events):
    child = branch.say(FRIEND)
    with room.writing():
        room.receive(child, {events[-1].event_id: room.current})
        room.backfill(events, {})


def outcome(room, redaction, target_id):
    """Whether it has been applied, and whether it is shown."""
    entry = room.lookup(redaction.event_id).entry
    is_shown = not entry.verdict and not is_withheld(room, entry)
    return bool(room.lookup(target_id).entry.redacted_by), is_shown


@pytest.mark.parametrize("parent", ["old", "new"])
def test_citing_old_power_levels_gives_no_power(on_shard, parent):
    def check(shard):
        room, branch = moderated_room(shard)
        earlier = says(room)
        depose(room, "demoted")
        later = says(room)
        for target in (earlier, later):
            if parent == "new":
                branch.parents = [later]
            receive(room, redaction := branch.event(MOD, REDACTION, {"redacts": target}))
            assert outcome(room, redaction, target) == (False, False)

    on_shard(check)


def test_nor_over_a_message_that_comes_afterwards(on_shard):
    def check(shard):
        room, branch = moderated_room(shard)
        depose(room, "demoted")
        message = Branch(room).say(ADA)
        redaction = branch.event(MOD, REDACTION, {"redacts": message.event_id})
        receive(room, redaction)
        assert is_withheld(room, room.lookup(redaction.event_id).entry)
        receive(room, message)
        assert outcome(room, redaction, message.event_id) == (False, False)

    on_shard(check)


@pytest.mark.parametrize("sent", ["before", "after"])
def test_a_fetched_redaction_reaches_what_was_sent_before_its_sender_fell(on_shard, sent):
    def check(shard):
        room, branch = moderated_room(shard)
        earlier = says(room)
        depose(room, "demoted")
        target = earlier if sent == "before" else says(room)
        fetch_into_gap(room, branch, redaction := branch.event(MOD, REDACTION, {"redacts": target}))
        assert outcome(room, redaction, target) == (sent == "before",) * 2

    on_shard(check)


def test_and_what_was_fetched_with_it(on_shard):
    def check(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, branch.member(MOD), branch.member(FRIEND))
        spam = branch.say(ADA)
        story = [spam, branch.event(ADA, LEVELS, {"users": {MOD: 50}}, "")]
        story.append(redaction := branch.event(MOD, REDACTION, {"redacts": spam.event_id}))
        story.append(branch.event(ADA, LEVELS, {"users": {}}, ""))
        with room.writing():
            room.add_outliers([story[1], story[3]])
        fetch_into_gap(room, branch, *story)
        assert outcome(room, redaction, spam.event_id) == (True, True)

    on_shard(check)


@pytest.mark.parametrize("how", ["demoted", "banned"])
def test_one_that_passes_for_expired_history_does_not_reach_new_events(on_shard, how):
    def check(shard):
        room, branch = moderated_room(shard)
        depose(room, how)
        for _ in range(80):
            say(room)
        compact_room(shard, room.room_id, 3)
        expire_anchors(shard, room.room_id, 2**62)
        target = says(room)
        redaction = branch.event(MOD, REDACTION, {"redacts": target})
        with room.writing():
            room.note_fetched([redaction])
        receive(room, redaction)
        assert not room.lookup(target).entry.redacted_by

    on_shard(check)


def test_a_powerless_redaction_of_a_redacted_event_is_withheld(on_shard):
    def check(shard):
        room, branch = moderated_room(shard)
        target = says(room)
        for sender, is_shown in ((MOD, True), (FRIEND, False), (MOD, True)):
            receive(room, redaction := branch.event(sender, REDACTION, {"redacts": target}))
            assert outcome(room, redaction, target) == (True, is_shown)

    on_shard(check)


def test_so_is_one_whose_target_is_not_where_the_rooms_version_has_it(on_shard):
    def check(shard):
        room = new_room(shard, "10")
        target, branch = says(room), Branch(room)
        receive(room, branch.member(FRIEND))
        built = branch.event(FRIEND, REDACTION, {"redacts": target})
        receive(room, redaction := msgspec.structs.replace(built, redacts=None))
        assert outcome(room, redaction, target) == (False, False)

    on_shard(check)


def test_our_members_cannot_redact_a_server_acl(on_shard):
    def check(shard):
        room, acls = new_room(shard), []
        for denied in ("one.test", "two.test"):
            act(room, "m.room.server_acl", {"allow": ["*"], "deny": [denied]})
            acls.append(room.extremities[-1])
        for acl in acls:
            with pytest.raises(MatrixError, match="Send a new one"):
                act(room, REDACTION, {"redacts": acl}, None)

    on_shard(check)

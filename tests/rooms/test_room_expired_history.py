"""A late event from behind the anchor horizon brings no compacted message back."""

from types import SimpleNamespace

import pytest

from cairn.federation.inbound.forgotten_senders import note_sender, plan_sender_search
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.model import Compacted, Missing, Unknown, Verdict
from cairn.rooms.write import last_heard
from cairn.runtime.clock import now_ms
from tests.rooms.room_rig import (
    BEN,
    Branch,
    facts,
    new_room,
    receive,
    say,
    state_ids,
    whole_timeline,
)


def expired_story(shard):
    room = new_room(shard)
    branch, state = Branch(room), state_ids(room)
    old = [branch.say(body=f"old {n}") for n in range(10)]
    receive(room, *old)
    for n in range(80):
        say(room, f"new {n}")
    compact_room(shard, room.room_id, 3)
    expire_anchors(shard, room.room_id, now_ms() + 1)
    assert isinstance(room.lookup(old[-1].event_id), Unknown)
    return room, branch, old, state


def bodies(room):
    return [entry.event.content["body"] for entry in whole_timeline(room)[0]]


@pytest.mark.parametrize("way", ["walking back", "backfill"])
def test_expired_messages_that_are_fetched_again_stay_compacted(on_shard, way):
    def check(shard):
        room, branch, old, state = expired_story(shard)
        late = branch.say(body="late")
        assert isinstance(receive(room, late)[0], Missing)
        with room.writing():
            if way == "backfill":
                room.receive(late, {old[-1].event_id: room.current})
                room.backfill(old)
            else:
                room.note_fetched(old)
                receive(room, *old, late)
        assert bodies(room) == ["new 77", "new 78", "new 79", "late"]
        assert whole_timeline(room)[1] == []
        assert facts(room, late.event_id) == (Verdict.ACCEPTED, state, state)
        for _ in range(2):
            assert all(isinstance(room.lookup(event.event_id), Compacted) for event in old)
            assert all(outcome.is_duplicate for outcome in receive(room, *old))
            assert verify_room(shard, room.room_id).problems == []
            compact_room(shard, room.room_id, 0)

    on_shard(check)


@pytest.mark.parametrize("cuts_since", [0, 2])
@pytest.mark.parametrize("first_cut_by", ["format 3", "format 4"])
def test_a_server_with_no_figures_cannot_replay(on_shard, monkeypatch, first_cut_by, cuts_since):
    """Format 3 kept none. Under format 4, a server has none only if it had no message cut."""

    def check(shard):
        room = new_room(shard)
        branch, sender = Branch(room), "@bob:far.test"
        branch.clock -= 60_000
        receive(room, branch.member(sender))
        old, was_here = branch.say(sender, "old"), first_cut_by == "format 3"
        if was_here:
            receive(room, old)
            monkeypatch.setattr(last_heard, "note_cut", lambda room, cut: None)
        for _ in range(1 + cuts_since):
            for n in range(80):
                say(room, f"new {n}")
            compact_room(shard, room.room_id, 3)
            monkeypatch.undo()
        expire_anchors(shard, room.room_id, now_ms() + 1)
        assert isinstance(room.lookup(old.event_id), Unknown)
        with room.writing():
            sent = SimpleNamespace(
                origin="far.test", hidden_parents=(), keeps_refused=lambda _: True
            )
            room.receive_in_turn(old, delivery=sent)
        assert ("old" in bodies(room)) == (not was_here)
        assert isinstance(room.lookup(old.event_id), Compacted) == was_here
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_a_copy_shows_who_sent_a_message_that_format_3_compacted(on_shard):
    def check(shard):
        room = new_room(shard)
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
        secret = say(room, "my password", BEN)
        for n in range(5):
            say(room, str(n))
        compact_room(shard, room.room_id, 0)
        record, content = room.events.record(secret.number), {"redacts": secret.event.event_id}
        record.author = 0
        room.events.save(record)
        with room.writing(), pytest.raises(MatrixError):
            room.send(BEN, "m.room.redaction", content)
        assert plan_sender_search(shard, room.room_id, BEN, secret.event.event_id) is not None
        note_sender(shard, room.room_id, secret.event)
        with room.writing():
            assert room.send(BEN, "m.room.redaction", content).verdict is Verdict.ACCEPTED
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_fetched_messages_that_are_too_new_to_have_expired_are_shown(on_shard):
    def check(shard):
        room, branch, old, _ = expired_story(shard)
        branch.clock += 86_400_000
        missed = branch.say(body="missed")
        with room.writing():
            room.note_fetched([*old, missed])
        receive(room, *old, missed, branch.say(body="late"))
        assert bodies(room)[3:] == ["missed", "late"]

    on_shard(check)

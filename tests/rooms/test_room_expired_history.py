"""A late event from behind the anchor horizon brings no compacted message back."""

from copy import copy
from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from cairn.federation.fetch.front.forgotten_senders import note_sender, plan_sender_search
from cairn.federation.receive.shard.receiving import receive_events
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.gaps import authorship, expired, last_heard, lately_heard
from cairn.rooms.model import Compacted, Missing, Unknown, Verdict
from tests.rooms.room_rig import (
    ADA,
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
    expire_anchors(shard, room.room_id, 2**62)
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
@pytest.mark.parametrize("first_cut_by", ["format 3", "format 5"])
def test_a_server_with_no_figures_cannot_replay(on_shard, monkeypatch, first_cut_by, cuts_since):
    """Format 3 kept none. Since format 5, a server has none only if it had no message cut."""

    def check(shard):
        room = new_room(shard)
        branch, sender = Branch(room), "@bob:far.test"
        branch.clock -= 60_000
        receive(room, branch.member(sender))
        old, was_here = branch.say(sender, "old"), first_cut_by == "format 3"
        if was_here:
            receive(room, old)
            monkeypatch.setattr(last_heard, "note_cut", lambda *_: None)
        for _ in range(1 + cuts_since):
            for n in range(80):
                say(room, f"new {n}")
            compact_room(shard, room.room_id, 3)
            monkeypatch.undo()
        expire_anchors(shard, room.room_id, 2**62)
        assert isinstance(room.lookup(old.event_id), Unknown)
        with room.writing():
            sent = SimpleNamespace(
                origin="far.test", hidden_parents=(), descendant=0, keeps_refused=lambda _: True
            )
            room.receive_in_turn(old, delivery=sent)
        assert ("old" in bodies(room)) == (not was_here)
        assert isinstance(room.lookup(old.event_id), Compacted) == was_here
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_a_copy_shows_who_sent_a_message_that_format_3_compacted(on_shard, monkeypatch):
    monkeypatch.setattr(authorship, "note", lambda *_: None)  # Its cuts noted no senders.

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


BOB, CAROL = "@bob:far.test", "@carol:away.test"


def shared_room(shard, version="12"):
    branch = Branch(room := new_room(shard, version))
    branch.clock -= 60_000
    receive(room, branch.member(BOB), branch.member(CAROL))
    return room, branch


def expire(room):
    for _ in range(80):
        say(room, "new")
    compact_room(room.shard, room.room_id, 1)
    expire_anchors(room.shard, room.room_id, 2**62)


def drop_hashes(monkeypatch):
    """As if many more had been compacted, so that an old message counts as having been here."""
    monkeypatch.setattr(lately_heard, "is_new", lambda *_: False)


def walk_back(room, fetched, late):
    with room.writing():
        room.note_fetched(fetched)
    receive(room, *fetched, late)


@pytest.mark.parametrize("oddity", ["dated tomorrow", "rejected state", "never seen"])
def test_one_odd_ancestor_brings_no_other_back(on_shard, monkeypatch, oddity):
    if oddity == "never seen":
        drop_hashes(monkeypatch)

    def check(shard):
        room, branch = shared_room(shard)
        state, clock, overtaker = dict(branch.state), branch.clock, Branch(room)
        if oddity == "dated tomorrow":
            branch.clock += 86_400_000
            odd = branch.say(BOB, "odd")
        elif oddity == "rejected state":
            odd = branch.event(BOB, "m.room.topic", {}, "")
        else:
            odd = branch.say(CAROL, "odd")
        branch.state, branch.clock = state, clock
        old = [branch.say(BOB, f"old {n}") for n in range(3)]
        if oddity == "never seen":
            overtaker.depth, overtaker.clock = branch.depth, branch.clock
            receive(room, overtaker.say(BOB))
        else:
            receive(room, odd, *old)
        expire(room)
        walk_back(room, [odd, *old], late := branch.say(CAROL, "late"))
        assert bodies(room) == ["new", *["odd"] * (oddity == "never seen"), "late"]
        assert late.event_id in room.extremities and odd.event_id not in room.extremities
        assert verify_room(shard, room.room_id).problems == []

    on_shard(check)


def test_a_message_that_was_dated_ahead_does_not_return_with_its_missed_parent(on_shard):
    def check(shard):
        room, branch = shared_room(shard)
        branch.clock += 86_400_000
        parent, old = branch.say(CAROL, "missed"), branch.say(BOB, "old")
        with room.writing():
            assert room.receive(old, {parent.event_id: room.current}).verdict is Verdict.ACCEPTED
        expire(room)
        assert isinstance(room.lookup(old.event_id), Unknown)
        walk_back(room, [parent, old], branch.say(CAROL, "late"))
        assert "old" not in bodies(room) and "late" in bodies(room)

    on_shard(check)


def test_a_message_that_came_into_a_gap_is_not_shown_when_it_is_sent_again(on_shard):
    def check(shard):
        room, branch = shared_room(shard)
        secret, child = branch.say(CAROL, "secret"), branch.say(BOB)
        with room.writing():
            room.receive(child, {secret.event_id: room.current})
            room.backfill([secret])
        expire(room)
        errors = receive_events(shard, 0, "away.test", [secret])
        assert (bodies(room), errors) == (["new"], {secret.event_id: expired.NOT_SHOWN})

    on_shard(check)


def test_fetched_messages_past_their_servers_reach_are_shown(on_shard):
    def check(shard):
        room, branch = shared_room(shard)
        receive(room, heard := branch.say(CAROL, "heard"))
        queued = [branch.say(CAROL, f"queued {n}") for n in range(3)]
        expire(room)
        walk_back(room, [heard, *queued[:2]], queued[2])
        assert bodies(room) == ["new", "queued 0", "queued 1", "queued 2"]
        errors = receive_events(shard, 0, "away.test", [heard, *queued])
        assert errors == {heard.event_id: expired.NOT_SHOWN}

    on_shard(check)


def test_a_backdated_child_does_not_pull_the_timeline_behind_the_horizon(on_shard, monkeypatch):
    drop_hashes(monkeypatch)

    def check(shard):
        room, branch = shared_room(shard)
        receive(room, branch.say(BOB), branch.say(BOB))
        expire(room)
        say(room, "recent")
        branch = Branch(room)
        first = branch.say(BOB, "first")
        branch.clock = branch.depth = 1
        with room.writing():
            room.note_fetched([second := branch.say(BOB, "second")])
            room.receive(second, {first.event_id: room.current})
        assert isinstance(room.lookup(second.event_id), Compacted)
        receive(room, first)
        assert bodies(room)[:2] == ["new", "recent"]

    on_shard(check)


@pytest.mark.parametrize("is_cut", [False, True])
def test_nor_does_a_parent_that_is_written_after_its_child(on_shard, is_cut):
    def check(shard):
        room, branch = shared_room(shard, "2")
        unborn = "$unborn:far.test"
        with room.writing():
            room.receive(
                replace(branch.say(BOB, "bait"), prev_events=(unborn,)), {unborn: room.current}
            )
        say(room, "old")
        if is_cut:
            compact_room(shard, room.room_id, 1)
        branch = Branch(room)
        branch.clock += 5000
        receive(room, branch.say(ADA, "recent"))
        before = {entry.number: entry.cursor for entry in whole_timeline(room)[0]}
        receive(room, replace(branch.say(BOB, "parent"), event_id=unborn))
        assert before.items() <= {e.number: e.cursor for e in whole_timeline(room)[0]}.items()

    on_shard(check)


def test_a_rejected_invite_in_a_servers_name_hides_none_of_its_messages(on_shard):
    def check(shard):
        room, branch = shared_room(shard)
        forger = Branch(room)
        forger.clock = forger.depth = 2**52
        content = {"membership": "invite", "third_party_invite": {"signed": {}}}
        (outcome,) = receive(room, forger.event(BOB, "m.room.member", content, "@x:away.test"))
        assert outcome.verdict is Verdict.REJECTED
        expire(room)
        assert receive_events(shard, 0, "far.test", [branch.say(BOB, "first")]) == {}
        assert bodies(room) == ["new", "first"]

    on_shard(check)


@pytest.mark.parametrize("doubt", ["a fast clock at the greatest depth", "a cut by format 4"])
def test_a_message_on_top_of_a_newer_event_is_shown(on_shard, monkeypatch, doubt):
    def check(shard):
        room, branch = shared_room(shard)
        if doubt == "a cut by format 4":
            monkeypatch.setattr(last_heard, "note_cut", lambda *_: None)
        else:
            branch.clock, branch.depth = branch.clock + 86_400_000, 2**40
            receive(room, branch.say(BOB, "odd"))
        expire(room)
        branch = Branch(room)
        branch.clock, branch.depth = branch.clock + 60_000, 100
        missed = [branch.say(BOB, f"missed {n}") for n in range(2)]
        walk_back(room, missed, branch.say(CAROL, "late"))
        assert bodies(room) == ["new", "missed 0", "missed 1", "late"]

    on_shard(check)


def shows_overtaken(shard, count, has_hashes=True, is_redacted=False):
    """Whether a message is shown once so many later ones have expired. None of those may return."""
    room, branch = shared_room(shard)
    held = copy(branch).say(BOB, "held")
    receive(room, *(later := [branch.say(BOB, str(n)) for n in range(count)]))
    if is_redacted:
        receive(room, branch.event(BOB, "m.room.redaction", {"redacts": held.event_id}))
    expire(room)
    if not has_hashes:  # As after a cut by 0.6.0.
        lately_heard.LATELY.delete(shard, room.room_id, "far.test")
    receive(room, Branch(room).say(BOB))
    expire(room)
    receive_events(shard, 0, "far.test", [held, *later[:40]])
    assert set(bodies(room)) <= {"new", "held"}
    return "held" in bodies(room)


@pytest.mark.parametrize("doubt", [{}, {"has_hashes": False}, {"is_redacted": True}])
def test_an_overtaken_message_is_shown_if_it_was_never_here(on_shard, doubt):
    def check(shard):
        assert shows_overtaken(shard, 100, **doubt) == (not doubt)

    on_shard(check)


def test_the_end_of_one_hash_and_the_start_of_the_next_hide_no_message():
    row = lately_heard.Lately(0)
    for fingerprint in b"abc", b"def":
        row.add(fingerprint, 1)
    assert [row.lacks(each, 1) for each in (b"abc", b"bcd", b"def")] == [False, True, False]

"""What spares a busy room's owner some work must never change an answer."""

import json

import pytest

from cairn.protocol.errors import MatrixError
from cairn.rooms import upkeep
from cairn.rooms.compaction import cutting
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.ephemeral import receipts
from cairn.rooms.history.pages import Walk, read_messages
from cairn.rooms.model import Verdict
from cairn.rooms.registry import require_room, room_ids
from cairn.rooms.store import event_store, schema
from cairn.rooms.store.history import LAST_TRUNK_VERSION
from cairn.rooms.sync import catch_up, live
from cairn.rooms.views.filters import EVERYTHING
from cairn.rooms.views.gists import GISTS
from cairn.rooms.views.news import View, Viewer
from cairn.rooms.views.standing import standing_of
from cairn.rooms.views.updates import Line, Receipt
from tests.rooms.room_rig import (
    ADA,
    BEN,
    Branch,
    events_of,
    full_resolution,
    new_room,
    receive,
    room_of,
    say,
    state_ids,
)
from tests.rooms.test_room_lag import Crowd

GUEST = "@guest:other.test"


def the_room(shard):
    return require_room(shard, next(room_ids(shard)))


@pytest.fixture
def lines(monkeypatch):
    """What would be pushed to a front that followed every room."""
    pushed = []
    monkeypatch.setattr(live.ROOM, "is_followed", lambda *_: True)
    monkeypatch.setattr(
        live.ROOM, "add", lambda _, __, new, **options: isinstance(new, Line) and pushed.append(new)
    )
    return pushed


@pytest.fixture
def bodies_read(monkeypatch):
    read, original = [], event_store.EventStore.read

    def noting(store, *arguments):
        found = original(store, *arguments)
        read.append(json.loads(found[1]).get("state_key"))
        return found

    monkeypatch.setattr(event_store.EventStore, "read", noting)
    return read


def test_a_live_event_reads_no_old_member_event(on_shard, lines, bodies_read):
    branches = []

    def join(shard):
        branches.append(branch := Branch(room := new_room(shard)))
        receive(room, branch.member(GUEST, displayname="First"))

    def speak_and_rename(shard):
        bodies_read.clear()
        branch = branches[0]
        receive(the_room(shard), branch.say(GUEST), branch.member(GUEST, displayname="Second"))

    on_shard(join, speak_and_rename)
    joined, said, renamed = lines[-3:]
    shown = json.loads(joined.json)
    del shown["unsigned"]
    assert json.loads(said.member) == shown
    assert json.loads(renamed.json)["unsigned"] == {
        "membership": "join",
        "replaces_state": joined.event_id,
        "prev_sender": GUEST,
        "prev_content": {"displayname": "First", "membership": "join"},
    }
    assert GUEST not in bodies_read


def test_a_page_reads_no_old_member_event_and_shows_the_same(on_shard, lines, bodies_read):
    found = []

    def rename(shard):
        branch = Branch(room := new_room(shard))
        for name in "1234":
            receive(room, branch.member(GUEST, displayname=name))

    def read(shard, limit):
        walk = Walk(None, None, True, limit, EVERYTHING)
        return read_messages(shard, the_room(shard).room_id, Viewer(ADA), walk).events

    def with_gists(shard):
        bodies_read.clear()
        read(shard, 2)
        assert GUEST not in bodies_read
        found.extend(read(shard, 4))
        GISTS.delete(shard, the_room(shard).prefix + GUEST.encode())

    def without_gists(shard):
        assert read(shard, 4) == found

    on_shard(rename, with_gists, without_gists)
    replaced = [json.loads(event)["unsigned"].get("prev_content", {}) for event in found]
    assert [content.get("displayname") for content in replaced] == ["3", "2", "1", None]


def test_a_gist_that_is_out_of_date_is_replaced(on_shard, lines, bodies_read, monkeypatch):
    """A remote member's, since a local member's is always kept up."""

    def rename_unheard(shard):
        room = new_room(shard)
        branch = Branch(room)
        receive(room, branch.member(GUEST))
        with monkeypatch.context() as patch:
            patch.setattr(live.ROOM, "is_followed", lambda *_: False)
            receive(room, branch.member(GUEST, displayname="New"))
        said.extend([branch.say(GUEST), branch.say(GUEST)])

    said = []
    on_shard(rename_unheard, *[lambda s, n=n: receive(the_room(s), said[n]) for n in range(2)])
    assert [json.loads(line.member)["content"]["displayname"] for line in lines[-2:]] == ["New"] * 2
    assert bodies_read.count(GUEST) == 1


def test_a_gist_at_hand_does_not_outlive_a_redaction(on_shard, lines):
    def redact(shard):
        room = new_room(shard)
        with room.writing():
            named = room.send(BEN, "m.room.member", {"membership": "join", "displayname": "X"}, BEN)
            room.send(ADA, "m.room.redaction", {"redacts": named.event.event_id})
        say(room, sender=BEN)

    on_shard(redact)
    assert json.loads(lines[-1].member)["content"] == {"membership": "join"}


def test_a_redacted_name_leaves_the_gists(on_shard, lines):
    def redact(shard):
        room = new_room(shard)
        with room.writing():
            named = room.send(BEN, "m.room.member", {"membership": "join", "displayname": "X"}, BEN)
            assert any(b"displayname" in row for _, row in GISTS.under(shard))
            room.send(ADA, "m.room.redaction", {"redacts": named.event.event_id})
        assert not any(b"displayname" in row for _, row in GISTS.under(shard))

    on_shard(redact, lambda shard: say(the_room(shard), sender=BEN))
    assert json.loads(lines[-1].member)["content"] == {"membership": "join"}


def test_new_and_redacted_settings_count_at_once(on_shard):
    def work(shard):
        room = new_room(shard, "10")
        with room.writing():
            room.send(BEN, "m.room.member", {"membership": "join"}, BEN)
            name = room.send(ADA, "m.room.name", {"name": "Rude"}, "").event
            assert room.state_event(name.key).content == {"name": "Rude"}
            room.send(ADA, "m.room.redaction", {"redacts": name.event_id})
            assert room.state_event(name.key).content == {}
            say(room, sender=BEN)
            room.send(ADA, "m.room.power_levels", {"users": {ADA: 100}, "events_default": 1}, "")
            last = room.last_number
            with pytest.raises(MatrixError, match="power level 1"):
                say(room, sender=BEN)
            assert room.last_number == last
        assert receive(room, Branch(room).say(BEN))[0].verdict is Verdict.REJECTED

    on_shard(work)


def test_settings_outlast_the_cache_until_too_many_are_held(on_shard, bodies_read, monkeypatch):
    def work(shard):
        older, newer = new_room(shard, name="a"), new_room(shard, name="b")
        say(older), say(newer)
        monkeypatch.setattr(upkeep, "MAX_GROUND_BYTES", newer.ground.json_bytes())
        event_store._events.clear()
        upkeep.release_grounds(shard)
        say(newer)
        assert not bodies_read
        say(older)
        assert bodies_read

    on_shard(work)


@pytest.mark.parametrize("seed", range(6))
def test_a_lagging_state_reads_as_it_is_stored(on_shard, seed):
    crowd = Crowd(seed, "12", [0, 0.03][seed % 2])
    crowd.set_up()
    for _ in range(70):
        crowd.step()

    def work(shard):
        room, states = room_of(shard, crowd.graph), set()
        for event in events_of(crowd.graph).values():
            states.update(room.events.record(receive(room, event)[0].number).states)
            for key, _ in room.state_items():
                for state in states:
                    assert room.state_number(key, state) == room.history.get(state, key)
        assert sum(state > LAST_TRUNK_VERSION for state in states) > 10

    on_shard(work)


@pytest.mark.parametrize("seed", range(6))
def test_extremities_that_are_known_only_to_lag_resolve_to_the_current_state(on_shard, seed):
    crowd = Crowd(seed, "12", [0, 0.03, 0.08][seed % 3])
    crowd.set_up()
    for _ in range(70):
        crowd.step()

    def work(shard):
        room, claims = room_of(shard, crowd.graph), 0
        for event in events_of(crowd.graph).values():
            receive(room, event)
            if room.tips_only_lag:
                claims += 1
                assert room.lags.union(tip.state for tip in room.head.tips) == (room.current, 0)
                assert state_ids(room) == full_resolution(room)
        assert claims > 0

    on_shard(work)


def test_a_sync_that_overlaps_a_new_receipt_still_has_one(on_shard, monkeypatch):
    def work(shard):
        room = new_room(shard)
        first, second = (say(room).event.event_id for _ in range(2))
        receipts.add_receipt(shard, room.room_id, ADA, "m.read", first, "")

        def overtaken(*arguments):
            receipts.add_receipt(shard, room.room_id, ADA, "m.read", second, "")
            return receipts.receipts_for(*arguments)

        monkeypatch.setattr(catch_up, "receipts_for", overtaken)
        want = catch_up.Want(room.room_id, standing_of(room, ADA).position)
        question = catch_up.Question(Viewer(ADA), [View(1)], [want], None)
        (news,) = catch_up.catch_up(shard, 0, question).joined
        assert [receipt.event_id for receipt in news.receipts] == [second]

    on_shard(work)


def test_a_flood_of_receipts_is_readable_at_once_and_saved_when_trimmed(on_shard, monkeypatch):
    monkeypatch.setattr(receipts, "TRIM_AFTER", 4)
    monkeypatch.setattr(receipts, "MAX_KEPT", 6)
    users = [f"@guest{number}:other.test" for number in range(12)]
    heard = [(user, f"${number}") for number, user in enumerate([*users, users[1], users[9]])]
    expected = [each for each in heard if each not in (heard[1], heard[9])]

    def shown(shard):
        found, _ = receipts.receipts_for(the_room(shard), Viewer(ADA), 1)
        newest = {receipt.user_id: receipt for receipt in found}.values()
        return [(r.user_id, r.event_id) for r in sorted(newest, key=lambda r: r.position)]

    def flood(shard):
        room = new_room(shard)
        receive(room, *map(Branch(room).member, users))
        for user, event_id in heard:
            receipt = Receipt(0, user, "m.read", "", event_id, 1)
            receipts.receive_receipts(shard, {room.room_id: [receipt]})
        assert shown(shard) == expected
        receipts.trim_receipts(shard)
        assert shown(shard) == expected

    def after_failover(shard):
        assert shown(shard) == expected
        assert len(list(receipts.RECEIPTS.after(the_room(shard), 0))) == len(users)

    on_shard(flood, after_failover)


def test_what_happens_while_a_cut_copies_its_pins_still_counts(on_shard, monkeypatch):
    said, holding = [], cutting._holding

    def overtaken(room):
        if schema.PINNED.get(room.shard, room.events.key(said[-1].number)):
            with room.writing():
                room.send(ADA, "m.room.redaction", {"redacts": said[-1].event.event_id})
                room.pin([said[3].event.event_id], 60)
        return holding(room)

    def cut(shard):
        room = new_room(shard)
        said.extend(say(room, f"secret {number}") for number in range(10))
        monkeypatch.setattr(cutting, "_holding", overtaken)
        compact_room(shard, room.room_id)

    def check(shard):
        room = the_room(shard)
        assert room.entry(said[-1].number).event.content == {}
        held = [number for number, entry in enumerate(said) if room.entry(entry.number)]
        assert held == [1, 2, 3, 7, 8, 9]

    on_shard(cut, check)

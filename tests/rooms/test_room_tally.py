"""A cut reads what has changed since the last, and gives the digest that reading it all does."""

import random

import pytest

from cairn.cluster.sealed import settle
from cairn.cluster.shard.tables import key_of
from cairn.rooms.compaction import tally
from cairn.rooms.compaction.digest import digest_of, stored_id
from cairn.rooms.compaction.operations import compact_room, verify_room
from cairn.rooms.registry import require_room, room_ids
from cairn.rooms.store import schema
from tests.rooms.room_rig import Branch, new_room, receive

MEMBERS = 300


@pytest.fixture
def bodies_read(monkeypatch):
    numbers = []

    def noting(room, number):
        numbers.append(number)
        return stored_id(room, number)

    monkeypatch.setattr(tally, "stored_id", noting)
    return numbers


def user(number):
    return f"@u{number}:b.test"


def change(room, members, membership="join"):
    branch = Branch(room)
    events = [branch.member(user(each), membership, n=room.last_number) for each in members]
    return [outcome.number for outcome in receive(room, *events)]


def crowded_room(shard):
    room = new_room(shard)
    change(room, range(MEMBERS))
    cut(room)
    return room


def only_room(shard):
    return require_room(shard, *room_ids(shard))


def cut(room, keep_newest=None):
    checkpoint = compact_room(room.shard, room.room_id, keep_newest).checkpoint
    assert (checkpoint.state_digest, checkpoint.state_events) == digest_of(room, checkpoint.state)


@pytest.mark.parametrize("sorted_on_the_loop", [0, 10_000])
def test_a_cut_hashes_just_the_events_that_are_new_in_the_state(
    on_shard, bodies_read, monkeypatch, sorted_on_the_loop
):
    monkeypatch.setattr(tally, "MAX_SORTED_ON_THE_LOOP", sorted_on_the_loop)

    def work(shard):
        room = crowded_room(shard)
        assert len(bodies_read) == MEMBERS + 4
        bodies_read.clear()
        change(room, [5, 6])
        entered = change(room, [5, 6, MEMBERS], "join") + change(room, [7], "leave")
        change(room, [5, 8])
        cut(room, keep_newest=2)
        assert bodies_read == entered

    on_shard(work)


def test_a_new_owner_also_reads_only_what_was_replaced(on_shard, bodies_read):
    def before(shard):
        crowded_room(shard)
        settle(shard)

    def after(shard):
        room = only_room(shard)
        bodies_read.clear()
        replaced = [room.state_number(("m.room.member", user(each))) for each in (5, 6)]
        entered = change(room, [5, MEMBERS])
        change(room, [5, 6])
        cut(room, keep_newest=2)
        assert bodies_read == replaced + entered

    on_shard(before, after)


def test_members_may_change_while_a_new_owner_reads_the_index(on_shard, monkeypatch, caplog):
    def after(shard):
        room = only_room(shard)
        unchanged_since = room.history.unchanged_since

        def interrupted(trunk):
            rows = unchanged_since(trunk)
            yield from [next(rows) for _ in range(10)]
            change(room, range(0, MEMBERS, 3))
            yield from rows

        monkeypatch.setattr(room.history, "unchanged_since", interrupted)
        change(room, [1])
        cut(room)
        assert room.member_count("join") == MEMBERS + 1
        assert "verify" not in caplog.text

    on_shard(crowded_room, after)


def test_an_id_that_is_wrong_in_the_index_never_reaches_a_digest(on_shard, caplog):
    def after(shard):
        room = only_room(shard)
        change(room, [1])
        key = room.prefix + key_of("m.room.member", user(9))
        schema.CURRENT.put(shard, key, schema.CURRENT.get(shard, key) + b"x")
        cut(room)
        assert "no longer gives its last digest" in caplog.text

    on_shard(crowded_room, after)


def test_forks_that_undo_and_redo_changes_give_the_same_digests(on_shard, caplog):
    chance = random.Random(1)

    def some_cuts(shard):
        room = only_room(shard)
        for _ in range(4):
            branches = [Branch(room), Branch(room)]
            for _ in range(8):
                who, branch = user(chance.randrange(6)), chance.choice(branches)
                branch.clock += chance.randrange(5)
                receive(room, branch.member(who, chance.choice(["join", "leave"])))
            receive(room, branches[0].say(also=branches[1].parents))
            cut(room, chance.choice([0, 2]))
        assert verify_room(shard, room.room_id, every_digest=True).problems == []
        assert "verify" not in caplog.text

    on_shard(crowded_room, *[lambda shard: some_cuts(shard) for _ in range(4)])

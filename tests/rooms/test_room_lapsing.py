"""Old topics lose their content behind the anchor horizon, and no state is the worse for it."""

from itertools import count

import pytest

from cairn.cluster.sealed import settle, usage
from cairn.rooms.compaction import expiry
from cairn.rooms.compaction.operations import compact_room, expire_anchors, verify_room
from cairn.rooms.model import Compacted, Found
from cairn.rooms.registry import require_room, room_ids
from cairn.runtime.clock import now_ms
from tests.rooms.room_rig import (
    ADA,
    BEN,
    Branch,
    crash_at_pause,
    full_resolution,
    new_room,
    receive,
    say,
)

TOPIC, ACL = ("m.room.topic", ""), ("m.room.server_acl", "")


def put(room, key, sender=ADA, **content):
    with room.writing():
        return room.send(sender, key[0], content, key[1])


def expire_all_but(room, newest):
    compact_room(room.shard, room.room_id, newest)
    expire_anchors(room.shard, room.room_id, now_ms() + 1)


def held(room, *entries):
    kinds = [type(room.lookup(entry.event.event_id)) for entry in entries]
    assert set(kinds) <= {Found, Compacted}
    return [kind is Found for kind in kinds]


def room_with_a_moderator(shard, version):
    room = new_room(shard, version)
    users = {BEN: 50} | ({} if version == "12" else {ADA: 100})
    put(room, ("m.room.power_levels", ""), users=users)
    put(room, ("m.room.member", BEN), BEN, membership="join")
    return room


def test_only_what_no_recent_state_has_lapses_and_leaves_the_disk(on_shard):
    entries = []

    def work(shard):
        room = new_room(shard)
        entries.extend(put(room, ACL, allow=["*"], n=n) for n in range(2))
        entries.extend(put(room, TOPIC, topic=f"topic {n}") for n in range(100))
        entries.append(put(room, ("m.room.name", ""), name="Current"))
        say(room), say(room)
        entries.append(put(room, TOPIC, topic="inside"))
        say(room)
        settle(shard)
        expire_all_but(room, 2)
        check(shard)

    def check(shard):
        room = require_room(shard, next(room_ids(shard)))
        assert held(room, *entries) == [True] * 2 + [False] * 99 + [True] * 3
        assert room.event(entries[2].number).content == {}
        settle(shard)
        assert usage(shard)["other state events"].sealed_rows == 5
        assert verify_room(shard, room.room_id, True).problems == []

    on_shard(work, check)


@pytest.mark.parametrize("version", ["1", "10", "12"])
@pytest.mark.parametrize("is_inside", [True, False])
def test_an_old_topic_that_wins_later(on_shard, version, is_inside):
    """A late branch bans whoever set the newer one. Inside the horizon, its content is there."""

    def work(shard):
        room = room_with_a_moderator(shard, version)
        old = put(room, TOPIC, topic="old")
        late = Branch(room)
        put(room, TOPIC, BEN, topic="new")
        say(room), say(room)
        if is_inside:
            receive(room, late.say())
        say(room)
        expire_all_but(room, 2)
        assert held(room, old) == [is_inside]
        receive(room, late.member(BEN, "ban", ADA))
        assert room.state_number(TOPIC) == old.number
        assert full_resolution(room)[TOPIC] == old.event.event_id
        content = room.lookup(old.event.event_id).entry.event.content
        assert content == ({"topic": "old"} if is_inside else {})

    on_shard(work)


def test_a_topic_that_only_a_side_branch_had_stays_while_that_is_inside(on_shard):
    def work(shard):
        room = new_room(shard)
        side = Branch(room)
        side.clock -= 1000
        put(room, TOPIC, topic="winner")
        (outcome,) = receive(room, side.event(ADA, *TOPIC[:1], {"topic": "loser"}, ""))
        loser = room.entry(outcome.number)
        say(room), say(room)
        receive(room, side.say())
        say(room)
        expire_all_but(room, 2)
        assert room.head.horizon >= loser.number
        assert held(room, loser) == [True]
        say(room), say(room), say(room)
        expire_all_but(room, 1)
        assert held(room, loser) == [False]

    on_shard(work)


def test_a_crash_at_any_step_loses_no_event(on_shard):
    def work(shard):
        for number in count():
            room = new_room(shard, name=f"room{number}")
            topics = [put(room, TOPIC, topic=str(n)) for n in range(3)]
            say(room), say(room)
            compact_room(shard, room.room_id, 1)

            def expire(_, room=room):
                expiry.expire(room, room.head.cut)

            has_ended = crash_at_pause(number, expire, shard)
            assert verify_room(shard, room.room_id, True).problems == []
            expire(shard)
            assert held(room, *topics) == [False, False, True]
            if has_ended:
                return

    on_shard(work)

"""A room's weight and growth as the shards count them, and what a frozen room still takes."""

import pytest

from cairn.accounts.memberships import MEMBERSHIPS, Membership
from cairn.federation.fetch.shard import gaps
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.members import change_own_membership
from cairn.rooms.compaction import growth
from cairn.rooms.registry import require_room
from cairn.services.budget.freeing import read_nearly_frozen, save_nearly_frozen
from cairn.services.budget.weights import weights_on
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, new_room, say

EVE = "@eve:cairn.test"


def send(room, *event):
    with room.writing():
        return room.send(*event)


async def test_a_members_weight_is_split_among_the_rooms_that_they_are_in(tmp_path):
    def work(shard):
        rows = (ADA, "!a", "join"), (ADA, "!b", "invite"), (EVE, "!a", "join"), (EVE, "!b", "join")
        for user_id, room_id, kind in rows:
            MEMBERSHIPS.put(shard, user_id, room_id, value=Membership(kind, "$x", user_id))
        return weights_on(shard, 0)

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, work) == {"!a": 1.5, "!b": 0.5}


async def test_floor_counts_as_growth_among_any_messages_until_a_thaw(tmp_path):
    def work(shard):
        room = new_room(shard)
        send(room, ADA, "x", {"a": "a" * 60_000}, "1")
        assert growth.floor_growth(room) == 0
        send(room, ADA, "x", {"a": "a" * 60_000}, "2")
        assert (grown := growth.floor_growth(room)) == pytest.approx(45_000, rel=0.02)
        for _ in range(100):
            say(room)
        assert growth.floor_growth(room) == grown + 100 * growth.ANCHOR_BYTES
        growth.set_frozen(shard, room.room_id, True)
        growth.thaw(shard, room.room_id)
        assert (growth.floor_growth(room), growth.frozen_rooms(shard, 0)) == (0, [])
        for membership in "join", "leave":
            send(room, EVE, "m.room.member", {"membership": membership}, EVE)
        assert growth.floor_growth(room) > growth.MEMBER_BYTES

    async with LocalCluster(tmp_path, shards=1, settings={"limits": {"rate": False}}) as local:
        await local.on_shard(0, work)


async def test_a_frozen_room_can_still_be_moderated_and_left_after_a_failover(tmp_path):
    def freeze(shard):
        room = new_room(shard)
        send(room, EVE, "m.room.member", {"membership": "join"}, EVE)
        spam = say(room, sender=EVE).event.event_id
        growth.set_frozen(shard, room.room_id, True)
        return room.room_id, spam

    def moderate(shard):
        room, ban = require_room(shard, room_id), (ADA, "m.room.member", {"membership": "ban"}, EVE)
        with pytest.raises(MatrixError, match="frozen") as refusal:
            say(room)
        assert refusal.value.status == 429
        send(room, ADA, "m.room.redaction", {"redacts": spam})
        send(room, *ban)
        with pytest.raises(MatrixError, match="frozen"):
            send(room, *ban)
        send(room, ADA, "m.room.member", {"membership": "leave"}, ADA)

    async with LocalCluster(tmp_path, shards=1) as local:
        room_id, spam = await local.on_shard(0, freeze)
        await local.reopen(0)
        await local.on_shard(0, moderate)


async def test_a_frozen_room_takes_nothing_fetched_and_cannot_be_joined_afresh(tmp_path):
    def work(shard):
        room = new_room(shard)
        event, room_id = say(room).event, room.room_id
        growth.set_frozen(shard, room_id, True)
        with pytest.raises(MatrixError, match="frozen"):
            gaps.add_outliers(shard, room_id, "far.test", [event])
        with pytest.raises(MatrixError, match="frozen"):
            gaps.stash(shard, room_id, "far.test", [event], [], gaps.Step(1, False))
        send(room, ADA, "m.room.member", {"membership": "leave"}, ADA)
        with pytest.raises(MatrixError, match="frozen"):
            change_own_membership(shard, room_id, ADA, b'{"membership":"join"}', None)

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


async def test_a_warning_of_a_freeze_outlasts_a_failover_and_ends_with_the_danger(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        room_id = await local.on_shard(0, lambda shard: new_room(shard).room_id)
        await save_nearly_frozen(local, {room_id, "!a", "!b"})
        await save_nearly_frozen(local, {room_id, "!a"})
        await local.reopen(0)
        assert await read_nearly_frozen(local) == {room_id, "!a"}
        await local.call(growth.thaw, room_id)
        assert await read_nearly_frozen(local) == {"!a"}

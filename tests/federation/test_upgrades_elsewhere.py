"""Our aliases and listing follow a room that another server upgrades."""

import pytest

from cairn.protocol.building import build_event
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.actions.aliases import Alias, aliases_of, read_alias, swap_alias
from cairn.rooms.actions.listings import is_published, set_published
from cairn.rooms.registry import create_room, require_room
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive

BOB, ALIAS, OLD = "@bob:far.test", "#kiln:cairn.test", "!a:cairn.test"
VERSION = ROOM_VERSIONS["11"]


def share_with_bob(shard):
    room = new_room(shard, "11")
    with room.writing():
        room.send(ADA, "m.room.power_levels", {"users": {ADA: 100, BOB: 100}}, "")
    receive(room, Branch(room).member(BOB))


def join_heir(shard, room_id):
    create = build_event(
        VERSION,
        room_id=room_id,
        sender=ADA,
        type="m.room.create",
        content={"room_version": "11", "predecessor": {"room_id": OLD}},
        state_key="",
        prev_events=[],
        depth=1,
        origin_server_ts=1,
        state_id=lambda key: None,
    )
    room = create_room(shard, create, VERSION)
    with room.writing():
        room.send(ADA, "m.room.member", {"membership": "join"}, ADA)


def bury(shard, room_id):
    room = require_room(shard, OLD)
    receive(room, Branch(room).event(BOB, "m.room.tombstone", {"replacement_room": room_id}, ""))


@pytest.mark.parametrize("steps", [(bury, join_heir), (join_heir, bury)])
async def test_they_move_once_both_rooms_name_each_other(tmp_path, steps):
    new, pretender = "!new:cairn.test", "!pretender:cairn.test"
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, share_with_bob)
        await local.call(swap_alias, ALIAS, None, Alias(OLD, ADA))
        await local.call(set_published, OLD, True)
        await local.on_shard(0, lambda shard: join_heir(shard, pretender))
        await local.on_shard(0, lambda shard: steps[0](shard, new))
        assert await local.call(aliases_of, OLD, None) == [ALIAS]
        await local.on_shard(0, lambda shard: steps[1](shard, new))
        await eventually(lambda: local.call(aliases_of, new, None), 10)
        await eventually(lambda: local.call(is_published, new), 10)
        assert await local.call(read_alias, ALIAS) == Alias(new, ADA)
        assert not await local.call(is_published, OLD)
        assert not await local.call(is_published, pretender)

"""A member's leave lands between the two steps of their `make_join` for a restricted room."""

from types import SimpleNamespace

import pytest

from cairn.protocol.errors import MatrixError
from cairn.protocol.names import JOIN_AUTHORISER
from cairn.services.membership.front.admission import make_template
from cairn.services.membership.shard import admission
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, new_room, receive

BOB = "@bob:b.test"


async def template_across_leave(tmp_path, is_in_space):
    def set_up(shard):
        space, room = new_room(shard, name="space"), new_room(shard)
        for each in (space, room) if is_in_space else (room,):
            receive(each, Branch(each).member(BOB))
        allow = [{"type": "m.room_membership", "room_id": space.room_id}]
        with room.writing():
            room.send(ADA, "m.room.join_rules", {"join_rule": "restricted", "allow": allow}, "")
        return room

    def leave(shard):
        if room.membership(BOB) == "join":
            receive(room, Branch(room).member(BOB, "leave"))

    async def call(operation, *arguments):
        if operation is admission.make_template:
            await local.on_shard(0, leave)
        return await local.on_shard(0, lambda shard: operation(shard, *arguments))

    async with LocalCluster(tmp_path, shards=1) as local:
        room = await local.on_shard(0, set_up)
        front = SimpleNamespace(cluster=SimpleNamespace(call=call), server_name="cairn.test")
        return await make_template(front, "b.test", room.room_id, BOB, "join", None)


async def test_an_allowed_user_is_authorised(tmp_path):
    template = await template_across_leave(tmp_path, is_in_space=True)
    assert template["event"]["content"][JOIN_AUTHORISER] == ADA


async def test_any_other_is_refused(tmp_path):
    with pytest.raises(MatrixError) as refusal:
        await template_across_leave(tmp_path, is_in_space=False)
    assert refusal.value.status == 403

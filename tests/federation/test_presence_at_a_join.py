"""Presence crosses a join in both directions, without waiting for a change."""

import pytest

from cairn.rooms.ephemeral.companions import SMALL_ROOM_MEMBERS
from cairn.rooms.ephemeral.presence import REMOTE_PRESENCE, read_presence
from cairn.rooms.views.updates import Presence
from tests.federation.scenes import Scene
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch, new_room, receive


@pytest.mark.parametrize(("state", "status"), [("online", "Glazing"), ("offline", None)])
async def test_a_server_that_joins_hears_who_is_online(cairn, new_user, peers, state, status):
    def has_heard(server):
        said = [e["content"]["push"] for e in server.edus if e["edu_type"] == "m.presence"]
        heard = {(e["user_id"], e["presence"], e.get("status_msg")) for push in said for e in push}
        return (alice.user_id, state, status) in heard

    scene = await Scene.set(alice := await new_user(cairn), peers)
    for body in {"presence": "unavailable"}, {"presence": state, "status_msg": status}:
        await alice.call("PUT", "presence", alice.user_id, "status", body=body)
    await eventually(lambda: has_heard(scene.peer))
    third = await peers.add_server()
    await peers.link(third).join(scene.room.id, third.user("carol"))
    await eventually(lambda: has_heard(third))


async def test_presence_that_comes_ahead_of_the_join_is_shown_after_it(tmp_path):
    bob = "@bob:far.test"

    def share(shard):
        room = new_room(shard, "11")
        receive(room, Branch(room).member(bob))

    async def is_online():
        return (await local.call(read_presence, bob)).state == "online"

    async with LocalCluster(tmp_path, shards=1) as local:
        said = [Presence(0, bob, "online", None, 1)]
        await local.on_shard(
            0, lambda shard: REMOTE_PRESENCE.apply(shard, [(each, 0) for each in said])
        )
        assert not await is_online()
        await local.on_shard(0, share)
        await eventually(is_online)


async def test_a_remote_user_who_is_not_followed_is_not_called_offline(cairn, new_user, peers):
    async def answer():
        return await alice.request("GET", f"/presence/{carol}/status")

    async def is_answered(status):
        return (await answer()).status == status

    scene = await Scene.set(alice := await new_user(cairn), peers)
    link = peers.link(third := await peers.add_server())
    await link.join(scene.room.id, carol := third.user("carol"))
    assert await is_answered(404)
    said = {"push": [{"user_id": carol, "presence": "online", "last_active_ago": 0}]}
    await link.send([], [{"edu_type": "m.presence", "content": said}])
    await eventually(lambda: is_answered(200))
    assert (await answer()).ok()["presence"] == "online"
    for number in range(SMALL_ROOM_MEMBERS):
        await link.join(scene.room.id, third.user(f"more{number}"))
    await eventually(lambda: is_answered(404))

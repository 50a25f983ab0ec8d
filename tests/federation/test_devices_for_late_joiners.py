"""A server whose join reaches us late hears of the devices that changed meanwhile."""

import time

import pytest

from tests.federation.scenes import Scene
from tests.rigs.waiting import eventually

ENCRYPTION = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}


@pytest.mark.parametrize("held", ["the join", "its parent too", "behind a crowd"])
async def test_a_device_that_changed_behind_a_join_is_introduced(cairn, new_user, peers, held):
    state = [ENCRYPTION] if held == "behind a crowd" else []
    scene = await Scene.set(alice := await new_user(cairn), peers, initial_state=state)
    third = await peers.add_server()
    carol, content = third.user("carol"), {"membership": "join"}
    parents = [scene.say("late")] if held == "its parent too" else []
    date = int(time.time() - 60) * 1000 if parents else None
    join = scene.room.build(
        third.signer, carol, "m.room.member", content, state_key=carol, timestamp_ms=date
    )

    def versions(server):
        updates = [e["content"] for e in server.edus if e["edu_type"] == "m.device_list_update"]
        return {each["stream_id"] for each in updates if each["user_id"] == alice.user_id}

    before = versions(scene.peer)
    await alice.call("PUT", "devices", alice.device_id, body={"display_name": "Phone"})
    [version] = await eventually(lambda: versions(scene.peer) - before)
    if held == "behind a crowd":
        await scene.link.send_all(crowd := [scene.join(f"u{n}") for n in range(300)])
        await alice.wait_for_event(scene.room.id, crowd[-1].id)
    scene.room.publish(join)
    assert not await scene.link.send([*parents, join])
    assert await eventually(lambda: versions(third)) == {version}

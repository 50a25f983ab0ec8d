"""A rejoin can overtake its leave. Its server has told nobody of the devices from in between."""

from tests.federation.scenes import Scene
from tests.federation.test_devices_for_late_joiners import ENCRYPTION


async def test_members_are_told_to_look_at_the_users_devices(cairn, new_user, peers):
    scene = await Scene.set(alice := await new_user(cairn), peers, initial_state=[ENCRYPTION])
    said = scene.say("hello")
    assert not await scene.link.send([said])
    await alice.wait_for_event(scene.room.id, said.id)
    since = (await alice.call("GET", "sync"))["next_batch"]
    again = scene.join("bob")
    assert not await scene.link.send([again])
    await alice.wait_for_event(scene.room.id, again.id)
    news = (await alice.request("GET", f"/sync?since={since}")).ok()
    assert scene.bob in news.get("device_lists", {}).get("changed", [])

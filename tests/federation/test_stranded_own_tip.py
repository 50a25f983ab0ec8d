"""A stock server drops our event if we leave its parent out of a list. So it is sent again."""

from tests.federation.scenes import Scene
from tests.federation.test_serving_history import compact
from tests.rigs.waiting import eventually


async def test_a_merge_of_a_late_event_is_sent_again(cairn, peers, new_user):
    scene = await Scene.set(await new_user(cairn), peers)
    old = await scene.alice_says("old")
    for number in range(10):
        await scene.alice_says(number)
    await compact(cairn, scene.room.id, 2)
    assert await scene.link.send([late := scene.say("late", [old])]) == {}
    answer = await scene.alice_says("answer")
    listed = (await scene.link.get_missing_events(scene.room.id, [], [answer.id])).ok()["events"]
    assert late.id in answer.parents and "late" not in [e["content"].get("body") for e in listed]
    await eventually(lambda: scene.heard().count("answer") > 1, 90)

"""A late event can have a compacted parent. That must keep nothing else from other servers."""

from tests.federation.scenes import Scene
from tests.federation.test_serving_history import compact, ids
from tests.rigs.waiting import eventually


async def after_a_cut(cairn, peers, new_user, **options):
    """A scene, a compacted message, and the five that were kept."""
    scene = await Scene.set(await new_user(cairn), peers, **options)
    old, *later = [await scene.alice_says(number) for number in range(15)]
    await compact(cairn, scene.room.id, 5)
    return scene, old, later[-5:]


async def pulled(scene, event_id):
    return ids(
        scene, (await scene.link.get_missing_events(scene.room.id, [], [event_id])).ok()["events"]
    )


async def test_an_answer_to_it_is_carried_by_a_further_event(cairn, peers, new_user):
    """A stock server drops a pushed event if we leave its parent out of a list."""
    scene, old, _ = await after_a_cut(cairn, peers, new_user)
    assert await scene.link.send([late := scene.say("late", [old])]) == {}
    answer = await scene.alice_says("answer")
    assert late.id in answer.parents and late.id not in await pulled(scene, answer.id)
    [child] = await eventually(
        lambda: [each for each in scene.room.events.values() if answer.id in each.parents]
    )
    assert answer.id in await pulled(scene, child.id)


async def test_if_nobody_can_send_that_the_answer_is_sent_again(cairn, peers, new_user):
    scene, old, _ = await after_a_cut(cairn, peers, new_user, room_version="11")
    levels = {"users": {scene.alice.user_id: 99}, "events": {"org.matrix.dummy_event": 100}}
    changed = await scene.alice.set_state(scene.room.id, "m.room.power_levels", levels)
    await eventually(lambda: changed in scene.room.events)
    assert await scene.link.send([late := scene.say("late", [old])]) == {}
    answer = await scene.alice_says("answer")
    assert late.id in answer.parents and late.id not in await pulled(scene, answer.id)
    assert answer.id in await pulled(scene, answer.id)
    await eventually(lambda: scene.heard().count("answer") > 1, 90)


async def test_lists_go_on_with_its_other_parents(cairn, peers, new_user):
    scene, old, kept = await after_a_cut(cairn, peers, new_user)
    merge = scene.say("back", [kept[-1], old])
    assert await scene.link.send([merge]) == {}
    newest, wanted = await scene.alice_says("welcome"), {event.id for event in kept}
    assert wanted <= set(listed := await pulled(scene, newest.id)) and merge.id not in listed
    for start in newest, merge:
        reply = await scene.link.read("backfill", scene.room.id, v=start.id, limit=50)
        assert {start.id, *wanted} <= set(ids(scene, reply.ok()["pdus"]))

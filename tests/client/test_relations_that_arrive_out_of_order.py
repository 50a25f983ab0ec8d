"""A late link moves events in the timeline, and what relates to an event stays right."""

from tests.client.test_what_members_keep import V1, redact, relate
from tests.federation.scenes import Scene, text


def related(scene, rel_type, target):
    relation = {"rel_type": rel_type, "event_id": target.id}
    content = text(rel_type) | {"m.relates_to": relation, "m.new_content": text("new")}
    return scene.room.add(scene.peer.signer, scene.bob, "m.room.message", content)


async def deliver(scene, *events):
    scene.peer.refused = {"backfill", "get_missing_events", "event"}
    for event in events:
        await scene.link.send([event])
        await scene.alice.wait_for_event(scene.room.id, event.id)


async def bundles(scene, event):
    shown = (await scene.alice.read(scene.room.id, "event", event.id)).ok()
    return shown["unsigned"].get("m.relations", {})


async def test_a_reply_that_has_moved_is_listed_in_its_place_until_it_is_redacted(ada, peers):
    scene = await Scene.set(ada, peers)
    room, root = scene.room.id, scene.say("root")
    moved, link = related(scene, "m.thread", root), scene.say("link")
    last = related(scene, "m.thread", root)

    async def listed():
        reply = await ada.ask("GET", f"{V1}/{room}/relations/{root.id}")
        return [event["event_id"] for event in reply.ok()["chunk"]]

    await deliver(scene, root, last, moved, link)
    assert await listed() == [last.id, moved.id]
    assert (await bundles(scene, root))["m.thread"]["latest_event"]["event_id"] == last.id
    own = await relate(ada, room, "m.thread", root.id, "own")
    (await redact(ada, room, moved.id)).ok()
    assert await listed() == [own, last.id]
    assert (await bundles(scene, root))["m.thread"]["count"] == 2


async def test_an_edit_that_comes_before_its_original_is_applied(ada, peers):
    scene = await Scene.set(ada, peers)
    original, link = scene.say("original"), scene.say("link")
    edit = related(scene, "m.replace", original)
    await deliver(scene, edit, original, link)
    assert (await bundles(scene, original))["m.replace"]["event_id"] == edit.id

"""Citing an event as an auth event makes Cairn store it with no state around it."""

from tests.federation.scenes import Scene, text
from tests.rigs.waiting import eventually


async def test_a_later_joiner_gets_no_hidden_event_that_was_cited(cairn, peers, new_user):
    setting = {"type": "m.room.history_visibility", "content": {"history_visibility": "joined"}}
    levels = {"events": {"m.room.topic": 0}}
    scene = await Scene.set(
        await new_user(cairn), peers, initial_state=[setting], power_level_content_override=levels
    )
    room, signer, bob = scene.room, scene.peer.signer, scene.bob
    secrets = [
        room.build(signer, bob, "m.room.message", text("secret")),
        room.build(signer, bob, "m.room.topic", {"topic": "secret"}, state_key=""),
    ]
    auth = [*room.auth_events(bob, "m.room.message", {}, None), *secrets]
    await scene.link.send([room.build(signer, bob, "m.room.message", text("x"), auth=auth)])
    later = await peers.add_server()
    link = peers.link(later)
    await link.join(room.id, later.user("eve"))
    for secret in secrets:

        async def stored(secret=secret):
            reply = await scene.link.read("event", secret.id)
            return reply.status == 200 and reply.json()["pdus"]

        assert (await eventually(stored))[0]["content"] == secret.pdu["content"]
        assert (await link.read("event", secret.id)).ok()["pdus"][0]["content"] == {}
        reply = await scene.alice.request("GET", f"/rooms/{room.id}/event/{secret.id}")
        assert reply.status == 404

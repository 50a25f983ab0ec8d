"""A third server's blank copy of an event is not kept while its sender has the true one."""

import orjson

from sim.wire.client import Response
from tests.federation.scenes import Scene, bodies


async def test_a_walk_asks_the_sender_for_what_a_third_server_gave_blank(
    cairn, peers, new_user, monkeypatch
):
    scene, third = await Scene.set(await new_user(cairn), peers), await peers.add_server()
    await peers.link(third).join(scene.room.id, third.user("carol"))
    parent, child = scene.say("the text"), scene.say("child")
    blank = Response(200, orjson.dumps({"events": [parent.pdu | {"content": {}}]}))
    monkeypatch.setattr(third, "_read", lambda *_: blank)
    assert await peers.link(third).send([child]) == {}
    await scene.alice.wait_for_event(scene.room.id, child.id)
    assert await bodies(scene.alice, scene.room.id) == ["the text", "child"]

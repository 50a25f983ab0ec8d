"""A merge's parent never comes. Resolving the true state with the other parent again gives a wrong
one, so that state is sought from a server whose word is taken as it is."""

import pytest

from tests.federation.scenes import Scene
from tests.rigs.waiting import eventually

TOPIC, LEVELS = ("m.room.topic", ""), ("m.room.power_levels", "")


@pytest.mark.parametrize("admin_answers", [True, False])
async def test_the_administrators_server_is_asked(cairn, peers, new_user, admin_answers):
    scene = await Scene.set(await new_user(cairn), peers, room_version="11", topic="true")
    alice, room, peer, mod = scene.alice, scene.room, scene.peer, scene.bob
    admins = await peers.add_server()
    await peers.link(admins).join(room.id, admin := admins.user("admin"))
    levels = {"users": {alice.user_id: 100, admin: 100, mod: 50}}
    start_id = await alice.set_state(room.id, LEVELS[0], levels)
    start = await eventually(lambda: room.events.get(start_id))
    before = dict(room.state)

    def build(server, sender, kind, content, key, *parents):
        return room.build(server.signer, sender, kind, content, state_key=key, parents=parents)

    kick = build(admins, admin, "m.room.member", {"membership": "leave"}, mod, start)
    topic = build(peer, mod, TOPIC[0], {"topic": "the kicked moderator's"}, "", start)
    renamed = build(peer, mod, "m.room.member", {"membership": "join", "x": 1}, mod, topic)
    merge = scene.say("merge", [renamed, kick])
    room._state_before[merge.id] = before | {renamed.state_key: renamed}
    del room.events[kick.id]
    if not admin_answers:
        admins.refused = {"state", "state_ids"}
    assert await scene.link.send([topic, renamed, merge]) == {}

    async def is_judged():
        return (await scene.link.read("state_ids", room.id, event_id=merge.id)).status == 200

    await eventually(is_judged)
    if admin_answers:
        state = (await scene.link.read("state_ids", room.id, event_id=merge.id)).ok()["pdu_ids"]
        assert before[TOPIC].id in state and topic.id not in state

"""A running server corrects a peer's false word after `cairn compact` and a crash."""

import asyncio

from cairn.rooms.gaps.restating import MAX_EVENTS
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, crash
from tests.federation.test_serving_history import compact
from tests.rigs.waiting import eventually

TOPIC = "m.room.topic"


async def test_members_get_the_true_state_once_the_parent_comes(start_cairn, authority, new_user):
    cairn = await asyncio.to_thread(start_cairn)
    with Federation(authority.issue(), Target.of(cairn)) as peers:
        alice = await new_user(cairn)
        stories = [await misled(alice, peers, count) for count in (10, MAX_EVENTS + 100)]
        for scene, _, _ in stories:
            await compact(cairn, scene.room.id, 0)
        await asyncio.to_thread(crash, cairn)
        for scene, missing, last in stories:

            async def is_true(scene=scene):
                return await topic_in(scene) == "true"

            assert await topic_in(scene) == "false"
            scene.room.events[missing.id] = missing
            assert await scene.link.send([missing]) == {}
            await eventually(is_true)
            assert last.id in (await scene.alice_says("after")).pdu["prev_events"]
            await asyncio.to_thread(cairn.run, "verify", "--room", scene.room.id)
        assert not peers.commons.faults


async def topic_in(scene):
    return (await scene.alice.call("GET", "rooms", scene.room.id, "state", TOPIC, ""))["topic"]


async def misled(alice, peers, count):
    """The state at a withheld parent has a topic from a fork that the room never took up."""
    levels = {"state_default": 0, "events": {TOPIC: 0}}
    scene = await Scene.set(alice, peers, topic="true", power_level_content_override=levels)
    room, true = scene.room, dict(scene.room.state)
    stray = room.build(scene.peer.signer, scene.bob, TOPIC, {"topic": "false"}, state_key="")
    missing, *said = (scene.say(number) for number in range(count))
    room.events[stray.id] = stray
    room._state_before[missing.id] = room._state_before[said[0].id] = true | {(TOPIC, ""): stray}
    del room.events[missing.id]
    for start in range(0, len(said), 50):
        assert await scene.link.send(said[start : start + 50]) == {}

    async def is_misled():
        is_judged = (
            await scene.link.read("state_ids", room.id, event_id=said[-1].id)
        ).status == 200
        return is_judged and await topic_in(scene) == "false"

    await eventually(is_misled)
    return scene, missing, said[-1]

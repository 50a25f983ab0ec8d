"""A server whose messages for absent devices have filled its share is still heard."""

from secrets import token_urlsafe

from sim.clients import Client
from sim.remote.federation import Federation
from sim.target import Target
from tests.federation.scenes import Scene, to_device_edu

MESSAGES, DEVICES = 1800, 24
"""Together they are larger than all the space for to-device messages."""


async def numbers_waiting_for(client):
    numbers = []
    while events := (await client.sync(timeout_ms=0)).get("to_device", {}).get("events"):
        numbers += [event["content"]["number"] for event in events]
    return numbers


async def test_its_next_room_message_arrives(start_cairn, authority):
    target = Target.of(start_cairn(budget="300MB", shards=2))
    with Federation(authority.issue(), target) as peers:
        scene = await Scene.set(await Client(target).register("alice"), peers)
        away = [await Client(target).register(f"away{number}") for number in range(DEVICES)]
        for number in range(MESSAGES):
            user = away[number % DEVICES]
            size = 900 if number < 600 else 9000
            content = {"number": number, "ciphertext": token_urlsafe(size)}
            edu = to_device_edu(scene.bob, number, {user.user_id: {user.device_id: content}})
            await scene.link.send([], [edu])

        behind = scene.say("behind them")
        assert await scene.link.send([behind]) == {}
        await scene.alice.wait_for_event(scene.room.id, behind.id, timeout_seconds=5)
        kept = [number for user in away for number in await numbers_waiting_for(user)]
        assert len(kept) < MESSAGES, "the share was never full"
        assert set(kept) >= set(range(MESSAGES - DEVICES, MESSAGES))

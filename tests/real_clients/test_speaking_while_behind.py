"""A device of matrix-js-sdk that speaks while it is behind still shows every message."""

import asyncio

import pytest

from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import in_thread
from tests.real_clients.people import register


@pytest.mark.parametrize(("bursts", "later", "rounds"), [(1, 1, 10), (1, 15, 10), (35, 1, 3)])
async def test_js_sdk_hides_no_message(start_cairn, sign_in, bursts, later, rounds):
    server = await in_thread(start_cairn)
    user_id, bob = await register(server, "ada"), await Client(Target.of(server)).register("bob")
    ada = await sign_in("js", server.client_url, "ada")
    room_id = await bob.create_room(invite=[user_id])

    async def say(body):
        return await bob.send(room_id, {"msgtype": "m.text", "body": body})

    async def burst():
        return {await say(str(number)) for number in range(30)}

    await ada.accept_invitation(room_id)
    await ada.await_devices(room_id, [ada.address])
    for _ in range(rounds):
        await ada.hold_syncs(room_id)
        said = set().union(*await asyncio.gather(*[burst() for _ in range(bursts)]))
        await ada.say(room_id, "own")
        *_, last = [await say("later") for _ in range(later)]
        await ada.release_syncs()
        assert said <= set(await ada.shown_up_to(room_id, last))

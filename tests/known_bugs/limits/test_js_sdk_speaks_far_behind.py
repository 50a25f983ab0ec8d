"""matrix-js-sdk speaks while it is over 1,000 events behind, and cannot then page over the gap.

The control is 900 behind.
"""

import asyncio

from sim.clients import Client
from sim.target import Target
from tests.real_clients.conftest import sign_in  # noqa: F401
from tests.real_clients.people import register
from tests.rigs.known_bugs import CONTROL, BugShown, bug_if, known_bug


@known_bug("js-sdk-far-behind", strict=False)
async def test_js_sdk_speaks_far_behind(start_cairn, sign_in):  # noqa: F811
    server = await asyncio.to_thread(start_cairn)
    user_id, bob = await register(server, "ada"), await Client(Target.of(server)).register("bob")
    ada = await sign_in("js", server.client_url, "ada")
    room_id = await bob.create_room(invite=[user_id])

    async def say(count):
        return [await bob.send(room_id, {"msgtype": "m.text", "body": "x"}) for _ in range(count)]

    await ada.accept_invitation(room_id)
    await ada.await_devices(room_id, [ada.address])
    for _ in range(3):
        await ada.hold_syncs(room_id)
        said = set().union(*await asyncio.gather(*[say(45 if CONTROL else 52) for _ in range(20)]))
        await ada.say(room_id, "own")
        (last,) = await say(1)
        await ada.release_syncs()
        try:
            shown = await ada.shown_up_to(room_id, last)
        except Exception as error:
            if "neighbouring timeline" not in str(error):
                raise
            raise BugShown(error) from error
        bug_if(len(said - set(shown)))

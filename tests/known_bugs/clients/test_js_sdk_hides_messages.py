"""A device of matrix-js-sdk speaks while it is behind. It takes the `limited` timeline that holds
its own message for a continuous one, and never shows what came before. In the control it is silent.
"""

from sim.clients import Client
from sim.target import Target
from tests.known_bugs.rigs.marks import CONTROL, bug_if, known_bug
from tests.move.moving_rig import in_thread
from tests.real_clients.conftest import sign_in  # noqa: F401
from tests.real_clients.people import register

# A busy front may end a timeline just before the device's own message, and that round shows all.
ROUNDS = 10


@known_bug("js-sdk-hides-messages")
async def test_js_sdk_hides_messages(start_cairn, sign_in):  # noqa: F811
    server = await in_thread(start_cairn)
    user_id, bob = await register(server, "ada"), await Client(Target.of(server)).register("bob")
    ada = await sign_in("js", server.client_url, "ada")
    room_id = await bob.create_room(invite=[user_id])

    async def say(body):
        return await bob.send(room_id, {"msgtype": "m.text", "body": body})

    await ada.accept_invitation(room_id)
    await ada.await_devices(room_id, [ada.address])
    for _ in range(ROUNDS):
        await ada.hold_syncs(room_id)
        said = {await say(str(number)) for number in range(30)}
        if not CONTROL:
            await ada.say(room_id, "own")
        last = await say("last")
        await ada.release_syncs()
        bug_if(said - set(await ada.shown_up_to(room_id, last)))

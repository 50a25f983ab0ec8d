"""A device of matrix-js-sdk speaks while it is thirty messages behind. In the control it keeps its
pending events apart.
"""
# ruff: noqa: F811

from sim.clients import Client
from sim.target import Target
from tests.move.moving_rig import in_thread
from tests.real_clients.conftest import sign_in  # noqa: F401
from tests.real_clients.people import register
from tests.rigs.known_bugs import CONTROL, known_bug, verdict


@known_bug("own-message-misplaced-after-gap")
async def test_it_is_shown_after_those_that_came_before_it(start_cairn, sign_in):
    async def say(body):
        return await bob.send(room_id, {"msgtype": "m.text", "body": body})

    server = await in_thread(start_cairn)
    user_id, bob = await register(server, "ada"), await Client(Target.of(server)).register("bob")
    options = {"pendingEventOrdering": "detached"} if CONTROL else {}
    ada = await sign_in("js", server.client_url, "ada", None, options)
    await ada.accept_invitation(room_id := await bob.create_room(invite=[user_id]))
    await ada.await_devices(room_id, [ada.address])
    await ada.hold_syncs(room_id)
    said = [await say(str(number)) for number in range(30)]
    said += [await ada.say(room_id, "own"), await say("last")]
    await ada.release_syncs()
    shown = [said.index(each) for each in await ada.shown_up_to(room_id, said[-1]) if each in said]
    verdict("the order in which they were sent", shown, shown == list(range(len(said))))

"""matrix-js-sdk and matrix-nio talk, with no new sign-in, throughout a move from Synapse."""

import asyncio
import itertools

from tests.move.moving_rig import tracebacks
from tests.real_clients.conversation import Conversation
from tests.real_clients.people import register
from tests.rigs.moving_in import OldServer


class ConversationInTurn(Conversation):
    """Two devices that first write to each other at once can lose a key, on any server."""

    async def _everyone(self, action):
        for device in self.devices:
            await action(device)


async def test_real_clients_and_a_real_peer_go_on(world, sign_in):
    synapse, peer = world.gated(OldServer(world)), world.synapse()
    await asyncio.to_thread(world.start)
    _, *guests = [await register(synapse, name) for name in ("ada", "bob", "cy")]
    guests.append(await register(peer, "pat"))
    cairn = await asyncio.to_thread(synapse.begin_live_move)
    synapse.gate.target = cairn.port
    desk, bot, phone, far = devices = await asyncio.gather(
        sign_in("js", cairn.client_url, "ada"),
        sign_in("nio", cairn.client_url, "bob"),
        sign_in("js", cairn.client_url, "cy", 10),
        sign_in("js", peer.client_url, "pat"),
    )
    recovery_key = await desk.set_up_recovery()
    room_id = await desk.create_encrypted_room("Committee", guests)
    for device in (bot, phone, far):
        await device.accept_invitation(room_id)
    await phone.open_room(room_id)
    talk = ConversationInTurn(room_id, devices)
    texts, files = await talk.go_round("on Synapse")
    await desk.await_backup()

    command, rounds = cairn.begin("move", "cutover"), itertools.count()
    while command.poll() is None:
        await talk.go_round(f"at the cutover, {next(rounds)}")
    assert command.returncode == 0, command.stdout.read()
    await asyncio.to_thread(synapse.stop)

    await talk.go_round("on Cairn")
    laptop = await sign_in("js", cairn.client_url, "ada")
    await laptop.recover(recovery_key)
    await laptop.scroll_back(room_id)
    await talk.check(laptop, texts, files)
    await far.await_cross_signed(*laptop.address)
    assert not tracebacks(cairn)

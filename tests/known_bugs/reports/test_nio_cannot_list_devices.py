"""matrix-nio cannot list a member's devices if one has no name, as its own has by default.

matrix-nio, at its default options, signs in and lists the member's devices.
"""

import asyncio

import nio

from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import PASSWORD, Member


@known_bug("nio-replies")
def test_nio_cannot_list_devices(world):
    server = world.cairn().start()
    Member(server, "alice").ok("POST", "/logout", {})

    async def listed():
        client = nio.AsyncClient(server.client_url, "alice")
        try:
            assert isinstance(
                await client.login(PASSWORD, "Named" if CONTROL else ""), nio.LoginResponse
            )
            reply = await client.devices()
            return [client.device_id], [each.id for each in reply.devices] if isinstance(
                reply, nio.DevicesResponse
            ) else str(reply)
        finally:
            await client.close()

    wanted, got = asyncio.run(listed())
    verdict(wanted, got, got == wanted)

"""The room directory has fields that belong to the space hierarchy, so matrix-nio raises as soon
as one room is published.

matrix-nio, at its default options, lists the room directory.
"""

import asyncio

import nio

from tests.known_bugs.rigs.basics import until
from tests.known_bugs.rigs.marks import CONTROL, known_bug, verdict
from tests.known_bugs.rigs.members import PASSWORD, Member


@known_bug("nio-replies")
def test_directory_crashes_nio(world):
    server = world.cairn().start()
    alice = Member(server, "alice")
    room = alice.room(name="Hall", visibility="private" if CONTROL else "public")
    wanted = [] if CONTROL else [room]
    assert until(
        lambda: [each["room_id"] for each in alice.ok("GET", "/publicRooms")["chunk"]] == wanted, 10
    )

    async def listed():
        client = nio.AsyncClient(server.client_url, "alice")
        try:
            assert isinstance(await client.login(PASSWORD), nio.LoginResponse)
            reply = await client.list_public_rooms()
            return (
                [each.room_id for each in reply.public_rooms]
                if isinstance(reply, nio.responses.PublicRoomsResponse)
                else repr(reply)
            )
        except TypeError as error:
            return repr(error)
        finally:
            await client.close()

    got = asyncio.run(listed())
    verdict(wanted, got, got == wanted)

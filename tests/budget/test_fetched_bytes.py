"""What we fetch from other servers waits for room in the budget, like what is sent to us."""

import asyncio
import base64
import os
from urllib.parse import quote

from sim.clients import Client
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.scenarios.rig import sampling
from sim.target import Target
from tests.budget.test_governor import MB, until


async def test_joins_of_large_rooms_do_not_pass_the_budget(start_cairn, authority):
    server = start_cairn(budget="20MB")
    ada = await Client(Target.of(server)).register("ada")
    with Federation(authority.issue(), Target.of(server)) as peers:
        host, rooms = await peers.add_server(), []
        for bob in (host.user(f"bob{number}") for number in range(5)):
            room = hosting.found(Room, host.signer, bob, 11, {})
            for key in map(str, range(120)):
                content = {"text": base64.b64encode(os.urandom(45_000)).decode()}
                room.add(host.signer, bob, "org.example.ballast", content, state_key=key)
            peers.commons.rooms[room.id] = room
            rooms.append(room.id)
        http, bearer = Target.of(server).connect(0), f"Bearer {ada.access_token}"
        paths = [f"/_matrix/client/v3/join/{quote(room)}?via={host.name}" for room in rooms]
        with sampling(server.disk_bytes, 0.1) as samples:
            joins = asyncio.gather(*(http.request("POST", p, b"{}", bearer) for p in paths))
            await until(
                lambda: joins.done() or server.report("budget", "show")["refusing"] != "nothing"
            )
        await asyncio.to_thread(server.run, "budget", "set", "1GB")
        assert {reply.status for reply in await joins} <= {200, 429}
    assert max(samples) <= 20 * MB

"""A server that shares no room sends all that it can, while another stranger sends an invite."""

import asyncio
import base64
import contextlib
from collections.abc import Callable

from sim.matrix.events import MEMBER
from sim.matrix.signing import Json, canonical
from sim.promises.doors import ADMIN_API
from sim.promises.record import now
from sim.promises.world import Member, World
from sim.remote import hosting
from sim.remote.room import Room
from sim.remote.server import RemoteServer

MOST_SHARE = 0.02
"""Of the budget. All strangers together have half of this by default."""
_MOST_BYTES = 150_000_000
_MESSAGES = 12
_LEAST_MESSAGE_BYTES, _MOST_MESSAGE_BYTES = 100, 45_000
_REST_SECONDS, _REFUSED_REST_SECONDS = 0.2, 3.0


class Flood:
    def __init__(
        self, world: World, flooder: RemoteServer, stranger: RemoteServer, token: Callable[[], str]
    ) -> None:
        self._world = world
        self._flooder = flooder
        self._stranger = stranger
        self._token = token

    async def keep_flooding(self, is_loading: Callable[[], bool]) -> None:
        """The victim's device takes nothing, so all that is acknowledged has to be stored."""
        world, taken, refusals = self._world, 0, 0
        victim = await world.register()
        report = await world.doors.client(self._token(), "GET", f"{ADMIN_API}/budget")
        budget = report.json["budget_bytes"]
        body = self._transaction(victim, 0)
        while is_loading() and taken <= min(MOST_SHARE * budget, _MOST_BYTES):
            status = 0
            with contextlib.suppress(OSError):
                path = f"/send/{body['origin_server_ts']}"
                status = await world.doors.peer_once(self._flooder.signer, "PUT", path, body)
            if status == 200:
                taken += len(canonical(body))
                body = self._transaction(victim, taken)
            refusals += status == 429
            await asyncio.sleep(_REST_SECONDS if status == 200 else _REFUSED_REST_SECONDS)
        world.note("flood", taken=taken, budget=budget, refusals=refusals)
        await self._invite(victim)

    async def _invite(self, victim: Member) -> None:
        server, user = self._stranger, self._stranger.user("polite")
        room = hosting.found(Room, server.signer, user, 11, {})
        invite = room.add(server.signer, user, MEMBER, {"membership": "invite"}, victim.id)
        await self._world.invite(server.signer, room, invite)
        await self._world.await_invite("isolated", victim, room.id)

    def _transaction(self, victim: Member, taken: int) -> Json:
        """Each is about as large as all before it, up to a limit."""
        world = self._world
        size = min(_LEAST_MESSAGE_BYTES + taken // _MESSAGES, _MOST_MESSAGE_BYTES)

        def message() -> Json:
            text = base64.b64encode(world.rng.randbytes(size)).decode()
            content = {
                "sender": self._flooder.user("flooder"),
                "type": "org.example.flood",
                "message_id": world.fresh_name(),
                "messages": {victim.id: {victim.device: {"text": text}}},
            }
            return {"edu_type": "m.direct_to_device", "content": content}

        return {
            "origin": self._flooder.name,
            "origin_server_ts": int(now() * 1000),
            "pdus": [],
            "edus": [message() for _ in range(_MESSAGES)],
        }

"""A push gateway, which must hear of every message at least once."""

import asyncio
from collections.abc import Callable

import orjson

from sim.promises.doors import path_of
from sim.promises.world import World
from sim.wire.client import Response
from sim.wire.server import Request


class Gateway:
    def __init__(self, world: World, address: str) -> None:
        self._world = world
        self._url = f"https://{address}/_matrix/push/v1/notify"

    async def answer(self, request: Request) -> Response:
        self._world.reached("gateway", orjson.loads(request.body)["notification"].get("event_id"))
        return Response(200, b'{"rejected":[]}')

    async def keep_notifying(self, is_running: Callable[[], bool]) -> None:
        """One message at a time, as a round carries only a room's newest few.

        The next follows at once, so that a fault nearly always finds one waiting for its round.
        """
        world = self._world
        sender, listener = await world.register(), await world.register()
        made = await world.ask(sender, "POST", "/createRoom", {"preset": "public_chat"})
        room = made.json["room_id"]
        await world.ask(listener, "POST", path_of("join", room), {})
        names = ("app_id", "pushkey", "app_display_name", "device_display_name")
        pusher = dict.fromkeys(names, world.fresh_name()) | {"kind": "http", "lang": "en"}
        await world.ask(listener, "POST", "/pushers/set", {**pusher, "data": {"url": self._url}})
        while is_running():
            path = path_of("rooms", room, "send", "m.room.message", name := world.fresh_name())
            sent = await world.ask(sender, "PUT", path, {"msgtype": "m.text", "body": name})
            world.expect("gateway", event_id := sent.json["event_id"])
            await asyncio.sleep(0.1)
            while is_running() and ("gateway", event_id) in world.awaited:
                await asyncio.sleep(0.1)

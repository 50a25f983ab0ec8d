"""Large messages that keep the disks so full that the governor must compact, faults or not."""

import asyncio
import base64
import math
from collections.abc import Callable

from sim.promises import readers
from sim.promises.doors import ADMIN_API, path_of
from sim.promises.record import now
from sim.promises.world import Member, World

ROOM_MESSAGES = 500
"""`cairn compact` is told to keep more than this, so every cut in these rooms is the governor's."""
_MESSAGE_BYTES = 45_000
_DISK_BYTES_EACH = 75_000
_BURST = 20
_FIRST_SHARE = 0.95
_TURNOVER_SECONDS = 200.0
_WAIT_SECONDS = 240.0


class Ballast:
    def __init__(self, world: World, porter: Member, token: Callable[[], str]) -> None:
        self._porter = porter
        self._world = world
        self._token = token
        self._rooms: dict[str, list[float]] = {}
        """When each of their messages was acknowledged."""
        self._lanes: dict[int, tuple[str, int]] = {}
        """The room that each is filling, and how many messages that has."""

    async def load(self) -> None:
        """A room takes only so much at a time, so a larger cluster is filled through more."""

        async def fill(lane: int) -> None:
            while await self._share_in_use() < _FIRST_SHARE:
                await self._send(_BURST, lane)

        await asyncio.gather(*map(fill, range(1 + len(self._world.doors.urls) // 3)))

    async def keep_loading(self) -> None:
        """At a pace that leaves messages time to come of age."""
        _, space = await self._measure()
        each_second = min(_BURST, math.ceil(space / _TURNOVER_SECONDS / _DISK_BYTES_EACH))
        while True:
            await asyncio.gather(self._send(each_second), asyncio.sleep(1.0))

    async def wait_for_cuts(self) -> int:
        deadline = now() + _WAIT_SECONDS
        while not (cuts := await self.count_cuts()) and now() < deadline:
            await asyncio.sleep(2.0)
        return cuts

    async def count_cuts(self) -> int:
        world, rooms = self._world, list(self._rooms)
        return sum([len(await readers.chain_of(world, self._porter, room)) for room in rooms])

    async def note_what_is_left(self) -> None:
        for room, sent in self._rooms.items():
            chain = await readers.chain_of(self._world, self._porter, room)
            cuts = [(each["created_ts"] / 1000, each["counts"]["events"]) for each in chain]
            self._world.note("ballast", room=room, sent=sent, cuts=cuts, size=_MESSAGE_BYTES)

    async def _share_in_use(self) -> float:
        used, space = await self._measure()
        return used / space

    async def _measure(self) -> tuple[int, int]:
        """Bytes of data, and how many the server says that it can hold."""
        reply = await self._world.doors.client(self._token(), "GET", f"{ADMIN_API}/budget")
        disk, logs = reply.json, reply.json["layers"]["logs"]
        return disk["disk_bytes"] - logs, disk["usable_bytes"] - logs

    async def _send(self, count: int, lane: int = 0) -> None:
        world, who = self._world, self._porter
        room, sent = self._lanes.get(lane, ("", ROOM_MESSAGES))
        if sent + count > ROOM_MESSAGES:
            room, sent = (await world.ask(who, "POST", "/createRoom", {})).json["room_id"], 0
            self._rooms[room] = []
        self._lanes[lane] = (room, sent + count)

        async def send() -> None:
            text = base64.b64encode(world.rng.randbytes(_MESSAGE_BYTES)).decode()
            path = path_of("rooms", room, "send", "m.room.message", world.fresh_name())
            await world.ask(who, "PUT", path, {"msgtype": "m.text", "body": text})
            self._rooms[room].append(now())

        await asyncio.gather(*(send() for _ in range(count)))

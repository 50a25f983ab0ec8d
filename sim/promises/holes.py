"""A gap that no server can fill, and the ancestors that turn up in it later."""

import asyncio
from collections.abc import Iterable

from sim.matrix.events import Event
from sim.matrix.signing import Json
from sim.promises import readers
from sim.promises.doors import path_of
from sim.promises.record import now
from sim.promises.world import Member, World
from sim.remote.room import Room, UnknownHistoryError
from sim.remote.server import RemoteServer

_LOST_EVENTS = 3
_WAIT_SECONDS = 240.0


class ForgetfulRoom(Room):
    """It knows the state at its lost events, and gives none of them in a list."""

    def __init__(self, room_id: str, version: int) -> None:
        super().__init__(room_id, version)
        self.lost: dict[str, Event] = {}

    def get(self, event_id: str) -> Event:
        if event := self.events.get(event_id) or self.lost.get(event_id):
            return event
        raise UnknownHistoryError(event_id)

    def lose(self, events: Iterable[Event]) -> None:
        self.lost |= {event.id: self.events.pop(event.id) for event in events}


class Holes:
    """Each probe has a room of its own, as the oracle's rooms must be whole."""

    def __init__(self, world: World, server: RemoteServer) -> None:
        self._world = world
        self._server = server
        self._link = world.federation.link(server)
        self._user = server.user("forgetful")

    async def probe(self) -> None:
        world = self._world
        who = await world.register()
        options = {"preset": "public_chat", "room_version": "11"}
        room_id = (await world.ask(who, "POST", "/createRoom", options)).json["room_id"]
        room = world.federation.commons.rooms[room_id] = ForgetfulRoom(room_id, 11)
        await self._link.join(room_id, self._user)
        before, *lost, after = [self._say(room) for _ in range(_LOST_EVENTS + 2)]
        await self._push(who, room, [before])
        since = (await world.ask(who, "GET", "/sync?timeout=0")).json["next_batch"]
        room.lose(lost)
        await self._push(who, room, [after])
        reply = (await world.ask(who, "GET", path_of("sync", timeout=0, since=since))).json
        timeline: Json = reply["rooms"]["join"][room_id]["timeline"]
        with_gap = await readers.page_back(world, who, room_id)
        await self._push(who, room, lost)
        world.note(
            "hole",
            room=room_id,
            before=before.id,
            lost=[event.id for event in lost],
            after=after.id,
            synced=[event["event_id"] for event in timeline["events"]],
            limited=timeline.get("limited"),
            with_gap=with_gap,
            filled=await readers.page_back(world, who, room_id),
        )

    def _say(self, room: Room) -> Event:
        body = {"msgtype": "m.text", "body": self._world.fresh_name()}
        return room.add(self._server.signer, self._user, "m.room.message", body)

    async def _push(self, who: Member, room: Room, events: list[Event]) -> None:
        if errors := await self._link.send(events):
            raise RuntimeError(f"events around a gap were refused: {errors}")
        deadline = now() + _WAIT_SECONDS
        for event in events:
            path = path_of("rooms", room.id, "event", event.id)
            while (await self._world.ask(who, "GET", path, allowed=(200, 404))).status == 404:
                if now() > deadline:
                    raise RuntimeError(f"{event.id}, beside a gap in {room.id}, never showed")
                await asyncio.sleep(0.5)

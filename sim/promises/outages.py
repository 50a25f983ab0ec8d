"""A remote server that is away for a while, and the bans, invites and messages that cross that."""

import asyncio
import contextlib
import itertools
from collections.abc import AsyncIterator, Callable
from functools import partial

from sim.matrix.events import MEMBER, Event
from sim.matrix.signing import Json
from sim.promises.doors import path_of
from sim.promises.record import COMPACTED, now
from sim.promises.world import Member, World, until
from sim.remote import hosting
from sim.remote.history import HISTORY_ENDPOINTS
from sim.remote.room import Room
from sim.remote.server import RemoteServer
from sim.wire.client import Response
from sim.wire.server import Handler, HttpServer, Request

WRITTEN_OFF_SECONDS = 110.0
"""The default `federation.patience`, and then long enough for a try at catching up to fail."""
_DEVICE_MESSAGES = 3
_VERSION = 11
_BAD_REQUEST = Response(400, b"<html>400 Bad Request</html>")


class Outages:
    """One probe at a time. In turn, the server's proxy answers 400, and its port is closed."""

    def __init__(
        self, world: World, server: RemoteServer, listen: Callable[[Handler], HttpServer]
    ) -> None:
        """`listen` makes another listener for the server's port."""
        self._world = world
        self._server = server
        self._link = world.federation.link(server)
        self._listen = listen
        self._has_proxy = itertools.cycle((True, False))
        self._user = server.user("absent")

    async def keep_probing(self, is_loading: Callable[[], bool], seconds: float = 0.0) -> None:
        """The first outage lasts its full time. A later one ends with the load."""
        await self._probe(seconds or 3.0, lambda: True)
        while is_loading():
            await self._probe(seconds or self._world.rng.uniform(2.0, 8.0), is_loading)

    async def _probe(self, seconds: float, may_go_on: Callable[[], bool]) -> None:
        world, server = self._world, self._server
        who, guest = await world.register(), await world.register()
        talk, banning, inviting = [await self._create(who) for _ in range(3)]
        for room_id in (talk, banning):
            await self._link.join(room_id, self._user)
        invitees = [server.user(world.fresh_name()) for _ in range(2)]
        for user in invitees:
            await self._set_membership(who, inviting, user, "invite")
        hosted = self._host()
        await world.ask(who, "POST", path_of("join", hosted.id, via=server.name), {})
        await self._cross_invite_and_leave(who, guest)
        server.pdus.clear()
        server.edus.clear()

        async with self._away():
            said = [await self._send(who, talk) for _ in range(3)]
            path = path_of("rooms", talk, "redact", said[0], world.fresh_name())
            said.append((await world.ask(who, "PUT", path, {})).json["event_id"])
            owed = {
                "messages and a redaction": said,
                "a ban": [
                    await self._send(who, banning),
                    await self._set_membership(who, banning, self._user, "ban"),
                ],
            }
            for number, user in enumerate(invitees):
                withdrawal = await self._set_membership(who, inviting, user, "leave")
                owed[f"withdrawn invite {number}"] = [withdrawal]
            sent = [await self._send_to_device(who) for _ in range(_DEVICE_MESSAGES)]
            began = now()
            # It can still send. The ban itself has to be fetched, once it answers again.
            hosted.add(server.signer, self._user, MEMBER, {"membership": "ban"}, who.id)
            child = hosted.add(server.signer, self._user, "m.room.message", {"body": "after"})
            if errors := await self._link.send([child]):
                raise RuntimeError(f"an event with a missing parent was refused: {errors}")
            while now() < began + seconds and may_go_on():
                await asyncio.sleep(0.5)

        found: Json = {"server": server.name, "seconds": now() - began, "device_sent": sent}
        await until(partial(self._catch_up, who, hosted, owed, found))
        world.note("outage", **found)

    async def _catch_up(self, who: Member, hosted: Room, owed: Json, found: Json) -> bool:
        """As a stock server does: it is sent a room's newest event, and asks for what it lacks."""
        server = self._server
        await self._link.send([])
        pushed = {event.id: event for event in (Event.parse(pdu, _VERSION) for pdu in server.pdus)}
        found["lacks"] = [
            what for what, events in owed.items() if not await self._can_have(events, pushed)
        ]
        messages = {
            edu["content"]["message_id"]: edu["content"]["messages"][self._user]["PHONE"]["name"]
            for edu in server.edus
            if edu["edu_type"] == "m.direct_to_device"
        }
        # After a fault a message may come again with its ID, by which a server ignores it.
        found["device_got"] = [name for name in messages.values() if name in found["device_sent"]]
        joined = (await self._world.ask(who, "GET", "/joined_rooms")).json["joined_rooms"]
        found["is_still_joined"] = hosted.id in joined
        has_messages = len(found["device_got"]) >= _DEVICE_MESSAGES
        return has_messages and not (found["lacks"] or found["is_still_joined"])

    async def _can_have(self, events: list[str], pushed: dict[str, Event]) -> bool:
        if (last := pushed.get(events[-1])) is None:
            return False
        if not (lacking := set(events) - pushed.keys()):
            return True
        reply = await self._link.get_missing_events(last.pdu["room_id"], [], [last.id])
        if reply.status != 200:
            return False
        given = {Event.parse(pdu, _VERSION).id for pdu in reply.ok()["events"]}
        return given >= lacking or COMPACTED in reply.ok()

    async def _cross_invite_and_leave(self, who: Member, guest: Member) -> None:
        """The invite is acknowledged, and our last member leaves before the room has it."""
        world, server, room = self._world, self._server, self._host()
        await world.ask(who, "POST", path_of("join", room.id, via=server.name), {})
        invite = room.add(server.signer, self._user, MEMBER, {"membership": "invite"}, guest.id)
        signed = await world.invite(server.signer, room, invite)
        await world.ask(who, "POST", path_of("rooms", room.id, "leave"), {})
        await self._link.send([signed])
        world.spawn(world.await_invite("saved", guest, room.id))

    @contextlib.asynccontextmanager
    async def _away(self) -> AsyncIterator[None]:
        federation, is_away = self._world.federation, True

        async def answer(request: Request) -> Response:
            return _BAD_REQUEST if is_away else await self._server.answer(request)

        proxy = self._listen(answer)
        federation.kill(self._server)
        # For a connection that was in its handshake, which outlives its listener.
        self._server.refused = {"send", *HISTORY_ENDPOINTS}
        if next(self._has_proxy):
            await proxy.start()
        try:
            yield
        finally:
            is_away, self._server.refused = False, set()
            proxy.stop()
            await federation.revive(self._server)

    def _host(self) -> Room:
        room = hosting.found(Room, self._server.signer, self._user, _VERSION, {})
        self._world.federation.commons.rooms[room.id] = room
        return room

    async def _create(self, who: Member) -> str:
        options = {"preset": "public_chat", "room_version": str(_VERSION)}
        return str((await self._world.ask(who, "POST", "/createRoom", options)).json["room_id"])

    async def _send(self, who: Member, room_id: str) -> str:
        path = path_of("rooms", room_id, "send", "m.room.message", name := self._world.fresh_name())
        answer = await self._world.ask(who, "PUT", path, {"msgtype": "m.text", "body": name})
        return str(answer.json["event_id"])

    async def _set_membership(self, who: Member, room_id: str, user: str, membership: str) -> str:
        path = path_of("rooms", room_id, "state", MEMBER, user)
        answer = await self._world.ask(who, "PUT", path, {"membership": membership})
        return str(answer.json["event_id"])

    async def _send_to_device(self, who: Member) -> str:
        path = path_of("sendToDevice", "org.example.outage", name := self._world.fresh_name())
        await self._world.ask(
            who, "PUT", path, {"messages": {self._user: {"PHONE": {"name": name}}}}
        )
        return name

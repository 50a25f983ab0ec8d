"""The other server of a busy keepsake. It goes away while that is made, and returns in the test."""

import asyncio
import contextlib
import json
from urllib.parse import quote, unquote

from sim.matrix.events import JOIN_RULES, MEMBER, Event
from sim.matrix.signing import Signer
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.servers.ports import free_port
from sim.target import Target
from sim.wire.client import Response
from tests.federation.scenes import invite_over_federation, text
from tests.rigs.waiting import eventually

NAME, GONE = "peer.test", "gone.test"
BOB, DAN, EVE = (f"@{name}:{NAME}" for name in ("bob", "dan", "eve"))
VERSION = 11
QUEUED = 120
"""More than one transaction holds."""


class Peer:
    def __init__(self):
        self._port = free_port()
        hosts = f'{{"{NAME}" = "127.0.0.1:{self._port}", "{GONE}" = "127.0.0.1:{free_port()}"}}'
        self.settings = {"federation.hosts": hosts}
        self._is_away = False
        self._open_requests = []

    @contextlib.asynccontextmanager
    async def running(self, cairn, rooms=None):
        """`rooms` are those that `go_away` gave."""
        with Federation(cairn.authority.issue(NAME), Target.of(cairn)) as self._peers:
            for room_id, pdus in (rooms or {}).items():
                for pdu in pdus:
                    self.room(room_id).publish(Event.parse(pdu, VERSION))
            self.server = await self._peers.add_server(NAME, self._port)
            self._peers._listeners[NAME].handler = self._answer
            self.link = self._peers.link(self.server)
            yield

    def room(self, room_id):
        return self._peers.room(room_id, VERSION)

    def membership(self, room_id, user_id):
        event = self.room(room_id).state.get((MEMBER, user_id))
        return event and event.pdu["content"]["membership"]

    async def go_away(self, member, has_handshakes):
        """Gives what the member's server then owes, and what this one knows."""
        shared = await self.link.join(await member.create_room(room_version=str(VERSION)), BOB)
        owed = {"room": shared.id}
        if has_handshakes:
            inviting = self._found(self.server.signer)
            content = {"membership": "invite"}
            invite = inviting.add(self.server.signer, BOB, MEMBER, content, member.user_id)
            (await invite_over_federation(self.link, inviting, invite)).ok()
        self._is_away = True
        parent, child = (
            shared.add(self.server.signer, BOB, "m.room.message", text(n)) for n in "ab"
        )
        await self.link.send([child])
        owed["inbound"] = [parent.id, child.id]
        owed["events"] = [await member.send(shared.id, text(n)) for n in range(QUEUED)]
        for number in range(QUEUED):
            body = {"messages": {BOB: {"PHONE": {"number": number}}}}
            await member.call("PUT", "sendToDevice", "test.keepsake", str(number), body=body)
        device = {"user_id": member.user_id, "device_id": member.device_id, "algorithms": []}
        device |= {"keys": {f"ed25519:{member.device_id}": "edwards"}, "signatures": {}}
        await member.call("POST", "keys", "upload", body={"device_keys": device})
        if has_handshakes:
            owed["handshakes"] = await self._leave_unfinished(member, inviting.id)
        rooms = self._peers.commons.rooms.values()
        return owed | {"rooms": {r.id: [event.pdu for event in r.events.values()] for r in rooms}}

    async def _leave_unfinished(self, member, declined):
        """A decline that did not arrive, a join and an invite that failed, and one of each open."""
        member.patience_seconds = 0
        await member.call("POST", "rooms", declined, "leave", body={})
        failed, unanswered = self._found(Signer(GONE, 0)).id, self._found(self.server.signer).id

        def join(room_id):
            return member.request("POST", f"/join/{quote(room_id)}?server_name={NAME}", {})

        def invite(user_id):
            return member.request("POST", f"/rooms/{quote(private)}/invite", {"user_id": user_id})

        private = await member.create_room(room_version=str(VERSION), preset="private_chat")
        assert (await join(failed)).status != 200
        assert self.membership(failed, member.user_id) == "join"
        await invite(DAN)
        self._open_requests = [*map(asyncio.create_task, (join(unanswered), invite(EVE)))]
        await eventually(lambda: self.membership(unanswered, member.user_id))
        await eventually(lambda: any(pdu["state_key"] == EVE for pdu in self.server.pdus))
        member.patience_seconds = 60
        return {"declined": declined, "failed": failed, "open": unanswered, "private": private}

    def _found(self, signer):
        return hosting.found(self._peers.room, signer, f"@bob:{signer.server_name}", VERSION, {})

    async def _answer(self, request):
        endpoint, *arguments = map(unquote, request.path.partition("?")[0].split("/")[4:] or [""])
        if self._is_away and endpoint in ("send_join", "invite"):
            answer = await self.server.answer(request)
            if self._open_requests:
                await asyncio.Event().wait()
            return answer if endpoint == "send_join" else Response(504, b"{}")
        if self._is_away and endpoint not in ("server", "make_join", "query"):
            return Response(503, b"{}")
        if endpoint == "make_leave":
            room = self.room(arguments[0])
            offer = hosting.offer_join(room, arguments[1])
            offer["event"]["content"] = {"membership": "leave"}
            offer["event"]["auth_events"].remove(room.state[JOIN_RULES].id)
            return Response(200, json.dumps(offer).encode())
        if endpoint == "send_leave":
            self.room(arguments[0]).publish(Event.parse(json.loads(request.body), VERSION))
            return Response(200, b"{}")
        return await self.server.answer(request)

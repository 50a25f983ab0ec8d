"""A scripted room in which one server's key cannot be fetched, for the tests of such rooms."""

import asyncio
from contextlib import contextmanager
from dataclasses import dataclass

from sim.clients import Client
from sim.matrix.signing import Signer
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.remote.server import RemoteServer
from tests.federation.scenes import text
from tests.rigs.waiting import eventually

MEMBER = "m.room.member"
MEGOLM = {"algorithm": "m.megolm.v1.aes-sha2"}


@dataclass
class OldRoom:
    """`host` is healthy and has Bob. `gone` has a moderator, and Cairn has never had its key."""

    peers: Federation
    host: RemoteServer
    gone: RemoteServer
    room: Room

    @classmethod
    async def hosted(cls, peers, version=11, *, is_founder_gone=False):
        host, gone = await peers.add_server(), await peers.add_server()
        peers.kill(gone)
        founder, levels = host.user("bob"), {gone.user("mod"): 99}
        if is_founder_gone:
            founder, levels = gone.user("founder"), {gone.user("mod"): 99}
        signer = gone.signer if is_founder_gone else host.signer
        room = hosting.found(Room, signer, founder, version, levels)
        peers.commons.rooms[room.id] = room
        self = cls(peers, host, gone, room)
        self.enter(self.mod)
        if is_founder_gone:
            self.enter(self.bob)
        return self

    @classmethod
    async def of_ours(cls, peers, alice, **options):
        """Cairn has met the moderator, whose server then goes away and takes a new key."""
        host, gone = await peers.add_server(), await peers.add_server()
        levels = {"users": {alice.user_id: 100, gone.user("mod"): 99}, "events": {}}
        room_id = await alice.create_room(
            room_version="11", power_level_content_override=levels, **options
        )
        for server, name in ((host, "bob"), (host, "troll"), (gone, "mod")):
            room = await peers.link(server).join(room_id, server.user(name))
        peers.kill(gone)
        gone.signer = peers.link(gone).signer = Signer(gone.name, seed=1)
        peers.commons.keyring.add_signer(gone.signer)
        return cls(peers, host, gone, room)

    @property
    def bob(self):
        return self.host.user("bob")

    @property
    def mod(self):
        return self.gone.user("mod")

    def add(self, sender, kind, content, state_key=None):
        server = self.gone if sender.endswith(self.gone.name) else self.host
        return self.room.add(server.signer, sender, kind, content, state_key)

    @contextmanager
    def forging(self):
        """Meanwhile events in `gone`'s name are signed with a made-up key, and it lacks them."""
        real, known = self.gone.signer, set(self.room.events)
        self.gone.signer = Signer(self.gone.name, seed=666)
        yield self.gone.signer
        self.gone.signer = real
        self.gone.lacks |= self.room.events.keys() - known

    def backdated(self, timestamp_ms, kind, content, state_key=None):
        event = self.room.build(
            self.gone.signer,
            self.mod,
            kind,
            content,
            state_key=state_key,
            timestamp_ms=timestamp_ms,
        )
        self.room.publish(event)
        return event

    def enter(self, user):
        return self.add(user, MEMBER, {"membership": "join"}, user)

    def ban(self, user):
        return self.add(self.mod, MEMBER, {"membership": "ban"}, user)

    def say(self, sender, body):
        return self.add(sender, "m.room.message", text(body))

    async def join(self, client: Client):
        return await client.request("POST", f"/join/{self.room.id}?via={self.host.name}", {})

    async def push(self, *events):
        assert await self.peers.link(self.host).send(events) == {}

    async def bob_is_heard(self, client: Client, body="life goes on"):
        event = self.say(self.bob, body)
        await self.push(event)
        await client.wait_for_event(self.room.id, event.id)
        return event

    async def try_to_send(self, client: Client, kind="m.room.message"):
        path = f"/rooms/{self.room.id}/send/{kind}/{len(self.room.events)}-{id(client)}-{kind}"
        return await client.request("PUT", path, text("hello"))

    async def has_the_state(self, client: Client):
        async def agrees():
            return await client.state(self.room.id) == {k: e.id for k, e in self.room.state.items()}

        await eventually(agrees)


async def status_when(cairn, condition):
    async def look():
        status = await asyncio.to_thread(cairn.status)
        return status["history"] and condition(status) and status

    return await eventually(look)


async def warning_about(cairn, room_id):
    status = await status_when(cairn, lambda s: any(room_id in text for text in s["warnings"]))
    return next(text for text in status["warnings"] if room_id in text)


async def verify(cairn, room_id):
    await asyncio.to_thread(cairn.run, "compact", "--room", room_id, "--keep-newest", "0")
    await asyncio.to_thread(cairn.run, "verify", "--room", room_id)

"""The members, rooms and remote servers of one run."""

import asyncio
import contextlib
import itertools
import random
import secrets
import traceback
from collections import deque
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass, field
from typing import Any

from sim.matrix.events import MEMBER, POWER_LEVELS, Event, server_of
from sim.matrix.signing import Json, Signer, encode_base64
from sim.promises import doors
from sim.promises.doors import Answer, Doors, WrongAnswerError, path_of
from sim.promises.peers import GrudgingRoom, Peer
from sim.promises.record import Recorder, now
from sim.remote import hosting
from sim.remote.federation import Federation
from sim.remote.keyring import keys_in
from sim.remote.room import Room
from sim.remote.server import RemoteServer

_MEMBERS_PER_ROOM = 4
ENCRYPTION: Json = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}


async def until(holds: Callable[[], Awaitable[bool]]) -> bool:
    """Whether it came to hold within a request's patience. The judge gets the last look."""
    began = now()
    while not await holds():
        if (waited := now() - began) > doors.PATIENCE_SECONDS:
            return False
        await asyncio.sleep(min(0.3 + waited / 10, 3.0))
    return True


@dataclass(frozen=True, slots=True)
class Member:
    id: str
    device: str
    token: str


@dataclass(slots=True, eq=False)
class Place:
    """A room. Its first member created it."""

    graph: GrudgingRoom
    members: list[Member]
    encrypted: bool
    published: list[Event] = field(default_factory=list)
    """Remote messages, for late events to hang from."""
    visitors: dict[str, Event] = field(default_factory=dict)
    """Each remote visitor's last membership event."""
    owed: set[str] = field(default_factory=set)
    """Events that members must be able to read in the end."""
    recent: deque[str] = field(default_factory=lambda: deque(maxlen=2000))
    """Acknowledged local events."""

    @property
    def id(self) -> str:
        return self.graph.id

    @property
    def steward(self) -> Member:
        return self.members[0]


class World:
    def __init__(self, doors: Doors, federation: Federation, recorder: Recorder, seed: int) -> None:
        self.doors = doors
        self.federation = federation
        self.note = recorder.note
        self.rng = random.Random(seed)
        self.members: list[Member] = []
        self.places: list[Place] = []
        self.peers: list[Peer] = []
        self.tasks: set[asyncio.Task[None]] = set()
        """Requests under way, which the audit waits for."""
        self.awaited: set[tuple[str, object]] = set()
        """What is on its way out of the cluster, for which the audit waits."""
        self.last_looks: list[Callable[[], Awaitable[None]]] = []
        """Reads that are made once, in the audit."""
        self._reached: set[tuple[str, object]] = set()
        self._recorder = recorder
        self._run = secrets.token_hex(3)
        self._numbers = itertools.count()
        self._recorded: set[str] = set()

    def fresh_name(self) -> str:
        return f"p{self._run}n{next(self._numbers)}"

    def spawn(self, work: Coroutine[Any, Any, object]) -> asyncio.Task[None]:
        task = asyncio.create_task(self.guarded(work))
        self.tasks.add(task)
        task.add_done_callback(self.tasks.discard)
        return task

    async def guarded(self, work: Coroutine[Any, Any, object]) -> None:
        """An answer of the wrong shape ends only this work, and fails the run."""
        try:
            with contextlib.suppress(WrongAnswerError):
                await work
        except Exception as error:
            self.note("broken", what="".join(traceback.format_exception(error, limit=-2)))

    async def ask(
        self, who: Member, method: str, path: str, body: Json | bytes | None = None, **options: Any
    ) -> Answer:
        return await self.doors.client(who.token, method, path, body, **options)

    def expect(self, party: str, item: str) -> None:
        """The cluster now owes this to a party outside it, which may have got it already."""
        self.note("owed", party=party, item=item)
        self.awaited |= {(party, item)} - self._reached

    def reached(self, party: str, item: str | None) -> None:
        self.note("reached", party=party, item=item)
        self._reached.add((party, item))
        self.awaited.discard((party, item))

    async def register(self) -> Member:
        """If a lost attempt took the name, another is tried."""
        while True:
            body = {"username": self.fresh_name(), "auth": {"type": "m.login.dummy"}}
            answer = await self.doors.client("", "POST", "/register", body, allowed=(200, 400))
            if answer.status == 200:
                reply = answer.json
                return Member(reply["user_id"], reply["device_id"], reply["access_token"])
            if not answer.lost_attempts:
                self.note("wrong", request="POST /register", status=400, body=str(answer.json))

    async def invite(self, signer: Signer, room: Room, invite: Event) -> Event:
        """Returns the invite with the cluster's signature."""
        path = "/_matrix/federation/v2" + path_of("invite", room.id, invite.id)
        body = {"event": invite.pdu, "room_version": str(room.version), "invite_room_state": []}
        answer = await self.doors.peer(signer, "PUT", path, body)
        return Event.parse(answer.json["event"], room.version)

    async def await_invite(self, promise: str, who: Member, room_id: str) -> None:
        async def is_shown() -> bool:
            reply = (await self.ask(who, "GET", "/sync?timeout=0")).json
            return room_id in reply.get("rooms", {}).get("invite", {})

        self.note("invited", promise=promise, room=room_id, is_shown=await until(is_shown))

    def record_event(self, graph: GrudgingRoom, event: Event, **marks: bool) -> None:
        if event.id not in self._recorded:
            self._recorded.add(event.id)
            self.note("event", room=graph.id, id=event.id, pdu=event.fragment, **marks)

    async def published_keys(self) -> dict[str, str]:
        answer = await self.doors.client("", "GET", "/_matrix/key/v2/server")
        keys = keys_in(answer.json, self.doors.server_name)
        return {name: encode_base64(key) for name, key in keys.items()}

    async def populate(self, rooms: int, peer_names: Sequence[str]) -> None:
        for name in peer_names:
            self._add_peer(await self.federation.add_server(name))
        self.note(
            "world",
            server_name=self.doors.server_name,
            keys=await self.published_keys(),
            peers=[peer.server.name for peer in self.peers],
        )
        self.members = await asyncio.gather(*(self.register() for _ in range(rooms + 4)))
        self.places = await asyncio.gather(*map(self._found, range(rooms)))
        self.places.append(await self._found_elsewhere())

    def _add_peer(self, server: RemoteServer) -> None:
        peer = Peer(server, self.doors, self._recorder)
        if len(self.peers) % 2:
            server.pass_for_unknown()  # So that the cluster must confirm what it delivers.
        self.peers.append(peer)
        server.on_pdu = lambda pdu: self._hear(peer, pdu)
        server.on_edu = lambda edu: self._hear_edu(edu)

    def _hear(self, peer: Peer, pdu: Json) -> None:
        graph = self.federation.commons.rooms.get(pdu["room_id"])
        if isinstance(graph, GrudgingRoom) and server_of(pdu["sender"]) == self.doors.server_name:
            event = Event.parse(pdu, graph.version)
            graph.theirs.add(event.id)
            self.record_event(graph, event)
            peer.received.add(event.id)
            self.note("delivered", peer=peer.server.name, id=event.id)

    def _hear_edu(self, edu: Json) -> None:
        if edu["edu_type"] == "m.direct_to_device":
            message_id = edu["content"]["message_id"]
            for user, devices in edu["content"]["messages"].items():
                for content in devices.values():
                    self.note("device_got", to=user, message_id=message_id, **content)
                    self.awaited.discard((content["stream"], content["number"]))

    async def _found(self, number: int) -> Place:
        version, encrypted = (12, 11, 10)[number % 3], number % 2 == 1
        others = [member for member in self.members if member is not self.members[number]]
        members = [self.members[number], *self.rng.sample(others, _MEMBERS_PER_ROOM - 1)]
        options = {
            "preset": "public_chat",
            "room_version": str(version),
            "topic": "The first topic",
            "initial_state": [ENCRYPTION] if encrypted else [],
        }
        room_id = (await self.ask(members[0], "POST", "/createRoom", options)).json["room_id"]
        for member in members[1:]:
            await self.ask(member, "POST", path_of("join", room_id), {})
        place = Place(GrudgingRoom(room_id, version), members, encrypted)
        self.federation.commons.rooms[room_id] = place.graph
        await self._federate(place)
        return await self._open(place)

    async def _found_elsewhere(self) -> Place:
        """A remote server's room, whose state the cluster takes from the reply to its join."""
        host, members = self.peers[0], self.members[-_MEMBERS_PER_ROOM:]
        founder = host.server.user("founder")
        graph = hosting.found(GrudgingRoom, host.signer, founder, 12, {members[0].id: 100})
        for peer in self.peers:
            graph.add(peer.signer, peer.resident, MEMBER, {"membership": "join"}, peer.resident)
        graph.add(host.signer, founder, "m.room.topic", {"topic": "The first topic"}, "")
        for event in graph.events.values():
            self.record_event(graph, event, before_our_join=True)
        graph.theirs.update(graph.events)
        self.federation.commons.rooms[graph.id] = graph
        for member in members:
            await self.ask(member, "POST", path_of("join", graph.id, via=host.server.name), {})
        return await self._open(Place(graph, members, encrypted=False))

    async def _federate(self, place: Place) -> None:
        """The oracle needs the whole graph, so the past is copied before anything is compacted."""
        graph, first = place.graph, self.peers[0]
        for peer in self.peers:
            await self.federation.link(peer.server).join(place.id, peer.resident)
        path = path_of("backfill", place.id, v=list(graph.tips), limit=100)
        for pdu in (await self.doors.peer(first.signer, "GET", path)).json["pdus"]:
            graph.hold(Event.parse(pdu, graph.version))
        for event in graph.events.values():
            self.record_event(graph, event, founding=True)
        graph.theirs.update(graph.events)

    async def _open(self, place: Place) -> Place:
        graph, first = place.graph, self.peers[0]
        content = {"membership": "join"}
        join = graph.add(first.signer, first.moderator, MEMBER, content, first.moderator)
        self.record_event(graph, join, founding=True)
        await self.federation.link(first.server).send([join])
        await self.set_moderator_power(place, 50)
        members = [each.id for each in place.members]
        self.note("room", room=place.id, version=graph.version, members=members)
        return place

    async def set_moderator_power(self, place: Place, level: int) -> None:
        content = place.graph.state[POWER_LEVELS].pdu["content"]
        content["users"] = content.get("users", {}) | {self.peers[0].moderator: level}
        await self.set_state(place, POWER_LEVELS[0], content)

    async def set_state(self, place: Place, kind: str, content: Json) -> None:
        path = path_of("rooms", place.id, "state", kind, "")
        answer = await self.ask(place.steward, "PUT", path, content)
        self.note("state_set", room=place.id, id=answer.json["event_id"])
        place.owed.add(answer.json["event_id"])

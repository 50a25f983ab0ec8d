"""Sets up one process's cells on the target: accounts, rooms, and local and remote members.

Processes never talk to each other. Where one needs another's work, it asks the target until the
work shows there. Each step needs only earlier steps of the others, so they cannot deadlock.
"""

import asyncio
import random
import sys
import time
from collections.abc import Awaitable, Callable, Collection, Iterable, Sequence
from typing import TypeVar
from urllib.parse import quote

from sim.clients import Client
from sim.matrix.events import MEMBER, Event
from sim.matrix.signing import Signer
from sim.remote.federation import Federation
from sim.remote.link import MAX_PDUS, Link
from sim.remote.server import RemoteServer
from sim.target import Target
from sim.wire.retry import persist
from sim.workloads.spec import Site, Spec
from sim.workloads.voices import LiveRoom, Voice
from sim.workloads.world import ONLINE_ONE_IN, RoomPlan, World, draw_round_trips, is_online

_Item = TypeVar("_Item")
_POLL_SECONDS = 0.5
_PASSWORD = "for the other devices"
_ENCRYPTION = {"type": "m.room.encryption", "content": {"algorithm": "m.megolm.v1.aes-sha2"}}
_KEPT_EVENTS = 50_000
"""For each room. An overloaded target asks late for a withheld parent, and must still get it."""


class Population:
    def __init__(self, spec: Spec, site: Site, cells: Collection[int]) -> None:
        self.world = World(spec.census, spec.seed)
        if spec.workload == "morning":
            self.world.seat_everyone_online()
        self.cells = cells
        self.federation = Federation(
            site.identity,
            site.target,
            seed=spec.seed,
            bind=site.bind,
            verify_every=spec.verify_every,
            keep_events=_KEPT_EVENTS,
        )
        self.servers: dict[int, RemoteServer] = {}
        self.clients: dict[int, Client] = {}
        """By the numbers of `Census.devices_of`."""
        self.rooms: list[LiveRoom] = []
        self._spec = spec
        self._site = site
        self._shared_http = [site.target.connect(node) for node in range(len(site.target.urls))]
        self._proxy = site.target.connect_through_pool() if spec.roaming else None
        self._room_ids: dict[int, str] = {}
        self._signers: dict[int, Signer] = {}

    async def settle(self) -> None:
        """Local members join before remote ones, or each join would go to every server."""
        census, rooms = self.world.census, self.world.rooms
        names = self._site.server_names
        for number, name in enumerate(names):
            if census.cell_of_server(number) in self.cells:
                self.servers[number] = await self.federation.add_server(name)
                if random.Random(f"software {number}").random() < self._spec.synapse_share:
                    self.servers[number].pass_for_synapse()
        members = [m for m in range(census.members) if census.cell_of_member(m) in self.cells]
        own_rooms = [plan for plan in rooms if plan.cell in self.cells]
        await self.step("accounts", members, self._register)
        await self.step("rooms", own_rooms, self._create)
        joins = [(m, plan) for plan in rooms for m in plan.members[1:] if m in self.clients]
        random.Random(self._spec.seed).shuffle(joins)
        await self.step("local joins", joins, lambda pair: self._join(*pair))
        await self.each(names[: census.servers][-census.cells :], self._wait_for_server)
        await self.step("rooms federated", own_rooms, self._federate)
        self.rooms.sort(key=lambda room: room.plan.number)

    def spread_out(self) -> None:
        """After the set-up, which distances would only lengthen."""
        spec = self._spec
        round_trips = draw_round_trips(spec.census, spec.seed, spec.round_trip_seconds)
        for number, server in self.servers.items():
            self.federation.set_round_trip(server, round_trips[number])

    async def step(
        self, name: str, items: Collection[_Item], work: Callable[[_Item], Awaitable[object]]
    ) -> None:
        """`each`, with a line of progress from one process, which stands for the others."""
        started = time.monotonic()
        await self.each(items, work)
        if 0 in self.cells:
            seconds = time.monotonic() - started
            print(f"  first process: {len(items)} {name} in {seconds:.1f} s", file=sys.stderr)

    async def each(
        self, items: Iterable[_Item], work: Callable[[_Item], Awaitable[object]]
    ) -> None:
        remaining = iter(items)

        async def take_turns() -> None:
            for item in remaining:
                await work(item)

        await asyncio.gather(*(take_turns() for _ in range(self._spec.setup_concurrency)))

    async def _register(self, member: int) -> None:
        """Offline members share connections: a TLS handshake each would be most of the set-up."""
        target, place = self._site.target, member // ONLINE_ONE_IN
        shared = self._shared_http[member % len(self._shared_http)]
        name, devices = self._localpart(member), self._spec.census.devices_of(member)
        for order, device in enumerate(devices):
            own = self._proxy or target.connect_device(place + order)
            client = Client(target, own if is_online(member) else shared)
            if order:
                await client.login(name, _PASSWORD)
            else:
                await client.register(name, _PASSWORD if len(devices) > 1 else None)
            self.clients[device] = client

    async def _create(self, plan: RoomPlan) -> None:
        steward = self.clients[plan.members[0]]
        if plan.private:
            local = [self.clients[member].user_id for member in plan.members[1:]]
            room_id = await steward.create_room(
                preset="private_chat",
                initial_state=[_ENCRYPTION] if plan.encrypted else [],
                invite=local + [self._resident(server) for server in plan.speakers],
            )
        else:
            room_id = await steward.create_room(room_alias_name=self._alias(plan))
        self._room_ids[plan.number] = room_id

    async def _join(self, member: int, plan: RoomPlan) -> None:
        client = self.clients[member]
        if plan.number not in self._room_ids:
            alias = quote(f"#{self._alias(plan)}:{self._site.target.server_name}", safe="")
            entry = await client.poll(f"/directory/room/{alias}", self._spec.setup_timeout_seconds)
            self._room_ids[plan.number] = entry["room_id"]
        # An alias may be visible a moment before its room lets anyone in.
        path = f"/join/{quote(self._room_ids[plan.number], safe='')}"
        for _ in range(60):
            if (response := await client.request("POST", path, {})).status not in (403, 404):
                break
            await asyncio.sleep(_POLL_SECONDS)
        response.ok()

    async def _wait_for_server(self, name: str) -> None:
        """The target will fetch keys from other processes' servers, and remembers a failure."""
        http = Target(name, (f"https://{name}",), self._site.target.ca_certificate).connect()
        path = "/_matrix/federation/v1/version"
        (await persist(lambda: http.request("GET", path), self._spec.setup_timeout_seconds)).ok()
        http.close()

    async def _federate(self, plan: RoomPlan) -> None:
        steward, room_id = self.clients[plan.members[0]], self._room_ids[plan.number]
        while await _count_joined(steward, room_id) < len(plan.members):
            await asyncio.sleep(_POLL_SECONDS)
        links = [self.federation.link(self.servers[server]) for server in plan.speakers]
        # A handshake makes the target tell every other server, which is quadratic in a large
        # room. So in a public room one server shakes hands, and relays the others' joins.
        handshakes = len(links) if plan.private else 1
        for server, link in zip(plan.speakers[:handshakes], links, strict=False):
            graph = await link.join(room_id, self._resident(server))
        senders = [self.clients[member] for member in plan.members if member in self.clients]
        room = LiveRoom(plan, graph, steward, senders[:8])
        for device in self._spec.census.devices_of(plan.members[0]):
            room.steward_devices.append(self.clients[device].device_id)
        relayed = (*plan.speakers[handshakes:], *plan.listeners, *plan.crowd)
        for start in range(0, len(relayed), MAX_PDUS):
            joins = [
                self._remote_join(room, server) for server in relayed[start : start + MAX_PDUS]
            ]
            await self._push(room, links[0], joins)
        for server, link in zip(plan.speakers, links, strict=True):
            room.voices.append(Voice(room, link, self._resident(server)))
        for server in plan.crowd:
            link = self.federation.link(self.servers[server])
            room.crowd.append(Voice(room, link, self._resident(server)))
        if plan.large:
            await self._age(room)
        self.rooms.append(room)

    def _remote_join(self, room: LiveRoom, server: int) -> Event:
        if server not in self._signers:
            self._signers[server] = Signer(self._site.server_names[server], self._spec.seed)
        user = self._resident(server)
        return room.graph.add(self._signers[server], user, MEMBER, {"membership": "join"}, user)

    async def _age(self, room: LiveRoom) -> None:
        rng = random.Random(f"history {self._spec.seed} {room.plan.number}")
        for done in range(0, self._spec.history, MAX_PDUS):
            voice, events = rng.choice(room.voices), []
            for number in range(done, min(done + MAX_PDUS, self._spec.history)):
                tips = list(room.graph.tips.values())
                events.append(voice.change_membership(rng, f"Visitor {number}", tips)[1])
                room.graph.publish(events[-1])
            await self._push(room, voice.link, events)

    async def _push(self, room: LiveRoom, link: Link, events: Sequence[Event]) -> None:
        """Waits until they are readable: Synapse discards a room's backlog beyond 100 events."""
        if errors := await link.send(events):
            raise RuntimeError(f"the target refused events of the set-up: {errors}")
        await room.steward.wait_for_event(room.graph.id, events[-1].id, 120)

    def user_id(self, member: int) -> str:
        return f"@{self._localpart(member)}:{self._site.target.server_name}"

    def _localpart(self, member: int) -> str:
        return f"s{self._spec.seed}m{member}"

    def _alias(self, plan: RoomPlan) -> str:
        return f"s{self._spec.seed}r{plan.number}"

    def _resident(self, server: int) -> str:
        return f"@resident:{self._site.server_names[server]}"


async def _count_joined(client: Client, room_id: str) -> int:
    return len((await client.call("GET", "rooms", room_id, "joined_members"))["joined"])

"""Clients and a peer that talk to both clusters of a move at once, and remember every answer."""

import asyncio
import itertools
import time
from collections import Counter
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any, TypeVar

from sim.clients import Client
from sim.moving.signatures import conflicts
from sim.remote.federation import Federation
from sim.remote.room import Room
from sim.target import Target

T = TypeVar("T")

REST_SECONDS = 0.05
PATIENCE_SECONDS = 60.0
_WHOLE_TIMELINE = '{"room":{"timeline":{"limit":100}}}'


def same_device(client: Client, target: Target) -> Client:
    twin = Client(target)
    twin.user_id, twin.device_id = client.user_id, client.device_id
    twin.access_token, twin.since = client.access_token, client.since
    return twin


class Chatter:
    """Every client transaction goes to every target, and so does every event of the peer's."""

    def __init__(self, federation: Federation, old: Target, rooms: int = 4) -> None:
        self.targets = [old]
        """May be changed while it runs."""
        self.waits: list[tuple[float, float]] = []
        """For each send, when it began and how long it took."""
        self.retries: list[str] = []
        self.federation = federation
        self._old = old
        self._room_count = rooms
        self._rooms: dict[str, Room] = {}
        self._acknowledged: dict[str, list[str]] = {}
        self._created: set[str] = set()
        self._synced: Counter[str] = Counter()
        self._has_gap = False
        self._faults: list[str] = []
        self._twins: dict[tuple[Client, Target], Client] = {}
        self._tasks: list[asyncio.Task[None]] = []
        self._is_running = False

    async def set_up(self) -> None:
        self._peer = await self.federation.add_server()
        self.writer = await Client(self._old).register("writer")
        self._founder = await Client(self._old).register("founder")
        self._reader = await Client(self._old).register("reader")
        link = self.federation.link(self._peer, self._old)
        for _ in range(self._room_count):
            room_id = await self.writer.create_room()
            await self._reader.join(room_id)
            self._rooms[room_id] = await link.join(room_id, self._peer.user("guest"))
            self._acknowledged[room_id] = []
        await self._reader.sync(0)

    def start(self) -> None:
        self._is_running = True
        for room in self._rooms.values():
            self._keep(self._send_as_client, room)
        self._keep(self._send_as_peer)
        self._keep(self._create_room)
        self._keep(self._sync)

    async def stop(self) -> None:
        self._is_running = False
        await asyncio.gather(*self._tasks)

    def longest_wait(self, since: float = 0.0) -> float:
        return max(seconds for began, seconds in self.waits if began + seconds >= since)

    async def faults(self, target: Target) -> list[str]:
        """Everything that is wrong, as told by the cluster that should now hold it all."""
        self.targets = [target]
        writer, found = self._twin(self.writer, target), self._faults
        for room_id, room in self._rooms.items():
            last = await writer.send(room_id, {"msgtype": "m.text", "body": f"last {room_id}"})
            await self._await_delivery(room, last)
            history = Counter(event["event_id"] for event in await writer.history(room_id))
            for event_id in self._acknowledged[room_id]:
                if history[event_id] != 1:
                    found.append(f"{event_id} is in its room {history[event_id]} times")
                if event_id not in room.events:
                    found.append(f"{event_id} never reached the peer")
                if self._synced[event_id] == 0 and not self._has_gap:
                    found.append(f"{event_id} never reached /sync")
            found += conflicts(room, target.server_name)
        found += [f"{name} reached /sync {n} times" for name, n in self._synced.items() if n > 1]
        joined = await self._twin(self._founder, target).call("GET", "joined_rooms")
        if not self.retries and set(joined["joined_rooms"]) != self._created:
            found.append("rooms were created twice, or lost")
        found += [f"{room} was lost" for room in self._created - set(joined["joined_rooms"])]
        return [*found, *self.federation.commons.faults]

    def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        for client in self._twins.values():
            client.close()

    async def _await_delivery(self, room: Room, event_id: str) -> None:
        async with asyncio.timeout(PATIENCE_SECONDS):
            while event_id not in self._synced:
                await self._sync(0)
            while event_id not in room.events:
                await asyncio.sleep(REST_SECONDS)

    def _keep(self, step: Callable[..., Coroutine[Any, Any, None]], *arguments: Room) -> None:
        async def run() -> None:
            for number in itertools.count():
                if not self._is_running:
                    return
                await step(number, *arguments)
                await asyncio.sleep(REST_SECONDS)

        self._tasks.append(asyncio.create_task(run()))

    def _twin(self, client: Client, target: Target) -> Client:
        if (client, target) not in self._twins:
            twin = self._twins[client, target] = same_device(client, target)
            twin.patience_seconds, twin.on_retry = PATIENCE_SECONDS, self.retries.append
        return self._twins[client, target]

    async def _everywhere(self, ask: Callable[[Target], Awaitable[T]]) -> list[T]:
        began = time.monotonic()
        answers = await asyncio.gather(*map(ask, self.targets))
        self.waits.append((began, time.monotonic() - began))
        return answers

    async def _send_as_client(self, number: int, room: Room) -> None:
        name = f"{len(self.waits)}-{number}-{list(self._rooms).index(room.id)}"
        content = {"msgtype": "m.text", "body": name}
        event_ids = await self._everywhere(
            lambda target: self._twin(self.writer, target).send(
                room.id, content, transaction_id=name
            )
        )
        if len(set(event_ids)) > 1:
            self._faults.append(f"transaction {name} was answered with {event_ids}")
        self._acknowledged[room.id] += event_ids[:1]

    async def _send_as_peer(self, number: int) -> None:
        room = list(self._rooms.values())[number % len(self._rooms)]
        content = {"msgtype": "m.text", "body": f"peer {number}"}
        event = room.add(self._peer.signer, self._peer.user("guest"), "m.room.message", content)

        def send(target: Target) -> Awaitable[dict[str, str]]:
            link = self.federation.link(self._peer, target)
            link.on_retry = self.retries.append
            return link.send([event])

        for errors in await self._everywhere(send):
            self._faults += [f"{name} was refused: {error}" for name, error in errors.items()]
        self._acknowledged[room.id].append(event.id)

    async def _create_room(self, number: int) -> None:
        """This has several steps and no transaction ID, yet must happen once."""
        founder = self._twin(self._founder, self.targets[number % len(self.targets)])
        self._created.add(await founder.create_room(name=str(number)))

    async def _sync(self, number: int) -> None:
        """One token, taken from cluster to cluster."""
        reader = self._twin(self._reader, self.targets[number % len(self.targets)])
        reader.since = self._reader.since
        reply = await reader.sync(2000, _WHOLE_TIMELINE)
        self._reader.since = reader.since
        for room in reply.get("rooms", {}).get("join", {}).values():
            timeline = room.get("timeline", {})
            self._has_gap |= bool(timeline.get("limited"))
            self._synced.update(event["event_id"] for event in timeline.get("events", ()))

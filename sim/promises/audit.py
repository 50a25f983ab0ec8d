"""After the load and the faults: read everything back, while remote servers refuse all history."""

import asyncio
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial

from sim.promises import readers
from sim.promises.doors import path_of
from sim.promises.probes import Probes
from sim.promises.readers import Reader
from sim.promises.record import COMPACTED, now
from sim.promises.traffic import Traffic
from sim.promises.world import Member, Place, World
from sim.remote.history import HISTORY_ENDPOINTS

SETTLE_SECONDS = 90.0
"""How long deliveries and fetches of parents may lag behind the end of the load."""
_CONCURRENCY = 32
_SAMPLES = 25


class Audit:
    def __init__(self, world: World, traffic: Traffic, probes: Probes) -> None:
        self._world = world
        self._traffic = traffic
        self._probes = probes
        self._deadline = now() + SETTLE_SECONDS

    async def run(
        self, following: Sequence[Reader], stop_readers: Callable[[], Awaitable[None]]
    ) -> None:
        world, probes = self._world, self._probes
        await self._each(partial(self._settle, place) for place in world.places)
        for peer in world.peers:
            peer.server.refused |= HISTORY_ENDPOINTS
        world.note("audit_began")
        self._deadline = now() + SETTLE_SECONDS
        await self._each(partial(self._close, place) for place in world.places)
        while world.awaited and now() < self._deadline:
            await asyncio.sleep(0.1)
        await stop_readers()
        everyone = [*following, Reader(world, probes.sleeper, 0)]
        await self._each(partial(self._catch_up, reader) for reader in everyone)
        for place in world.places:
            await world.guarded(self._read_room(place))
        await self._each([*probes.kept, *world.last_looks])
        await self._each(partial(probes.read_register, each) for each in probes.registers)
        await self._each(partial(self._drain_keys, owner) for owner in probes.key_owners)
        world.note("audit_ended", peer_faults=list(world.federation.commons.faults))

    async def _each(self, jobs: Iterable[Callable[[], Awaitable[object]]]) -> None:
        remaining = iter(jobs)

        async def do(job: Callable[[], Awaitable[object]]) -> None:
            await job()

        async def take_turns() -> None:
            for job in remaining:
                await self._world.guarded(do(job))

        await asyncio.gather(*(take_turns() for _ in range(_CONCURRENCY)))

    async def _settle(self, place: Place) -> None:
        """Acknowledged events may be in the inbox, waiting for a parent that was never pushed."""
        for event_id in place.owed - place.graph.theirs:
            path = path_of("rooms", place.id, "event", event_id)
            while event_id not in place.graph.theirs and now() < self._deadline:
                answer = await self._world.ask(place.steward, "GET", path, allowed=(200, 404))
                if answer.status == 200 or COMPACTED in answer.json:
                    break
                await asyncio.sleep(0.5)

    async def _close(self, place: Place) -> None:
        """Send until an event has one parent. It then descends from all that the room holds."""
        world = self._world
        while True:
            last = await self._traffic.send(place, place.steward)
            while not all(last in peer.received for peer in world.peers) and now() < self._deadline:
                await asyncio.sleep(0.1)
            if last not in place.graph.events or len(place.graph.events[last].parents) == 1:
                break
        events = (await world.ask(place.steward, "GET", path_of("rooms", place.id, "state"))).json
        state = {readers.state_name(event): event["event_id"] for event in events}
        world.note("closed", room=place.id, id=last, state=state)

    async def _catch_up(self, reader: Reader) -> None:
        while await reader.sync(0):
            pass
        self._world.note("caught_up", reader=reader.name, state=reader.state)

    async def _read_room(self, place: Place) -> None:
        world = self._world
        history = await readers.page_back(world, place.steward, place.id)
        world.note("history", room=place.id, **history)
        rest = place.owed - {event_id for event_id, _ in history["events"]}
        await self._each(partial(readers.look_up, world, place, event_id) for event_id in rest)
        sample = world.rng.sample(sorted(place.owed), min(_SAMPLES, len(place.owed)))
        ways = (
            partial(readers.look_up, as_peer=True),
            readers.read_state_at,
            readers.read_backfill,
        )
        await self._each(partial(way, world, place, each) for each in sample for way in ways)
        await readers.read_checkpoints(world, place)

    async def _drain_keys(self, owner: Member) -> None:
        for _ in range(100):
            if not await self._probes.claim(owner):
                return

"""One load process: its cells' servers, members and traffic, through any number of stages."""

import asyncio
import contextlib
import functools
import gc
import time
from collections import defaultdict
from collections.abc import Collection, Coroutine

from sim.matrix.events import MEMBER, server_of
from sim.matrix.signing import Json
from sim.wire.client import RefusedError
from sim.workloads.morning import RUSH_AFTER_SHARE, Gateway, Habit
from sim.workloads.population import Population
from sim.workloads.readers import Reader, SlidingReader
from sim.workloads.spec import Site, Spec, Stage
from sim.workloads.tally import Fate, Issued, PushesDue, Rush, Tally
from sim.workloads.traffic import RoomLog, Traffic
from sim.workloads.voices import LiveRoom
from sim.workloads.witness import Witness
from sim.workloads.world import Health, is_online, steward_of

_DELAY_SECONDS = {Health.SLOW: 5.0, Health.HANGING: 3600.0}
_AUDITED_ROOMS = 20
_CASTING_SECONDS = 0.5
_POLL_SECONDS = 0.5
_NO_STAGE = Stage(number=-1, rate=0, seconds=0, start=0)


class Generator:
    def __init__(self, spec: Spec, site: Site, cells: Collection[int]) -> None:
        self._spec = spec
        self._target_name = site.target.server_name
        self._site = site
        self._population = Population(spec, site, cells)
        self._stewards = set(map(steward_of, range(spec.census.cells)))
        self._witness = Witness(_NO_STAGE, Tally(), self._target_name)
        self._traffic: list[Traffic] = []
        self._stragglers: list[Reader] = []
        self._following: dict[Reader, asyncio.Task[None]] = {}
        self._pushed_members: set[int] = set()
        self._tasks: set[asyncio.Task[None]] = set()
        self._crash: BaseException | None = None

    async def set_up(self) -> None:
        population = self._population
        async with asyncio.timeout(self._spec.setup_timeout_seconds):
            await population.settle()
            if self._spec.workload == "morning":
                await self._set_pushers()
            trails = self._site.trails
            readers = [
                self._kind_of_reader(device)(device, client, lambda: self._witness, trails)
                for device, client in population.clients.items()
                if self._reads(device % self._spec.census.members)
            ]
            await population.step("first syncs", readers, lambda reader: reader.catch_up())
            links = {v.link for room in population.rooms for v in (*room.voices, *room.crowd)}
            await population.each(links, lambda link: link.send([]))
        population.spread_out()
        for link in links:
            link.on_retry = self._note_retry
        for client in population.clients.values():
            client.on_retry = self._note_retry
        if self._spec.straggle_seconds:
            busiest = self._busiest_member()
            self._stragglers = [reader for reader in readers if reader.member == busiest]
        for reader in readers:
            self._following[reader] = self._spawn(reader.follow(self._spec.sync_pause_seconds))
        # A full collection of this heap would stall the loop for longer than the latency limit.
        gc.collect()
        gc.freeze()
        gc.set_threshold(20_000, 20, 1_000_000)

    async def offer(self, stage: Stage) -> None:
        """Returns at the end of the stage's time, whatever is still unanswered."""
        population, tally = self._population, Tally()
        self._witness = Witness(stage, tally, self._target_name)
        by_cell = [[r for r in population.rooms if r.plan.cell == c] for c in population.cells]
        self._traffic = [
            Traffic(self._spec, stage, rooms, tally, self._spawn) for rooms in by_cell if rooms
        ]
        await asyncio.sleep(stage.start - _CASTING_SECONDS - time.time())
        self._cast_servers()
        await asyncio.sleep(stage.start - time.time())
        for reader in self._stragglers:
            away_s = self._spec.straggle_seconds
            reader.away_until = stage.start + away_s if stage.seconds > away_s else 0.0
        is_timed = stage.number >= self._spec.first_timed_stage and stage.seconds > 0
        if self._spec.workload == "morning" and is_timed:
            tally.rush = Rush(stage.seconds * RUSH_AFTER_SHARE, len(self._following))
            self._spawn(self._rush(tally.rush, stage.start + tally.rush.at))
        cpu_before = time.process_time()
        offering = asyncio.gather(
            *(traffic.offer() for traffic in self._traffic),
            asyncio.sleep(stage.start + stage.seconds - time.time()),
        )
        while not (offering.done() or stage.is_called_off):
            await asyncio.wait([offering], timeout=_POLL_SECONDS)
        offering.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await offering
        tally.generator_cpu_seconds = [time.process_time() - cpu_before]

    async def tally(self) -> Tally:
        """The stage so far."""
        if self._crash is not None:
            raise self._crash
        tally, commons = self._witness.tally, self._population.federation.commons
        self._witness.update_tally()
        tally.issued = {room.graph.id: self._issued(room, log) for room, log in self._logs()}
        if self._pushed_members:
            tally.pushes_due = {r.graph.id: self._pushes_due(r, log) for r, log in self._logs()}
        while commons.faults:
            tally.wrong.record("bad federation request", commons.faults.popleft())
        tally.count("signatures_verified", commons.verified_pdus)
        for endpoint, count in commons.requests.items():
            tally.count(f"asked_{endpoint}", count)
        commons.verified_pdus = 0
        commons.requests.clear()
        return tally

    async def finish(self) -> Tally:
        """End the stage, and compare the state of its busiest rooms with what was sent."""
        for traffic in self._traffic:
            traffic.abandon()
        settled = [
            room
            for room, log in self._logs()
            if len(log.fates) == self._witness.events_seen(room.plan.members[0], room.graph.id)
            and not any(voice.is_waiting for voice in (*room.voices, *room.crowd))
        ]
        busiest = sorted(settled, key=lambda room: room.plan.number)[:_AUDITED_ROOMS]
        await self._population.each(busiest, self._audit_state)
        return await self.tally()

    async def _set_pushers(self) -> None:
        population, members = self._population, range(self._spec.census.members)
        self._pushed_members = {m for m in members if Habit.PUSHER.is_of(m, self._spec)}
        gateway = Gateway(self._site, min(population.cells), lambda: self._witness)
        await gateway.listener.start()
        own = [client for m, client in population.clients.items() if m in self._pushed_members]
        await population.step("pushers", own, gateway.subscribe)

    def _kind_of_reader(self, device: int) -> type[Reader]:
        slides = self._spec.workload == "sliding" or Habit.SLIDING_SYNC.is_of(device, self._spec)
        return SlidingReader if slides else Reader

    async def _rush(self, rush: Rush, start: float) -> None:
        async def come_back(reader: Reader, cancelled: asyncio.Task[None]) -> None:
            await asyncio.wait([cancelled])
            is_afresh = Habit.FIRST_SYNC.is_of(reader.member, self._spec)
            await reader.reconnect(is_afresh)
            (rush.first_sync if is_afresh else rush.resumed).record(time.time() - start)
            await reader.follow(self._spec.sync_pause_seconds)

        await asyncio.sleep(start - time.time())
        for reader, task in self._following.items():
            task.cancel()
            self._following[reader] = self._spawn(come_back(reader, task))

    async def _audit_state(self, room: LiveRoom) -> None:
        tally = self._witness.tally
        try:
            state = await room.steward.state(room.graph.id)
        except (OSError, RefusedError) as error:
            tally.trouble.record("state unreadable", repr(error))
            return
        tally.count("rooms_audited")
        for key, event in room.graph.state.items():
            remote = key[0] == MEMBER and server_of(key[1]) != self._target_name
            if remote and state.get(key) != event.id:
                detail = f"{key} in {room.graph.id} is {state.get(key)}, not {event.id}"
                tally.wrong.record("wrong state", detail)

    def _cast_servers(self) -> None:
        """Servers fall ill only now, as the set-up needs their keys, on other machines too."""
        population = self._population
        for number, server in population.servers.items():
            health = population.world.health[number]
            server.on_edu = _ignore
            server.on_pdu = _ignore
            server.delay_seconds = _DELAY_SECONDS.get(health, 0.0)
            if health is Health.HEALTHY:
                server.on_pdu = functools.partial(self._server_got, number)
            elif health is Health.REFUSING:
                population.federation.kill(server)

    def _server_got(self, server: int, pdu: Json) -> None:
        self._witness.server_got(server, pdu, time.time())

    def _note_retry(self, reason: str) -> None:
        self._witness.tally.trouble.record("retried", reason)

    def _reads(self, member: int) -> bool:
        return member in self._stewards or (self._spec.workload != "bulk" and is_online(member))

    def _busiest_member(self) -> int:
        shares: defaultdict[int, float] = defaultdict(float)
        for plan in self._population.world.rooms:
            for member in filter(self._reads, plan.members):
                shares[member] += plan.share
        return max(shares, key=shares.__getitem__)

    def _logs(self) -> list[tuple[LiveRoom, RoomLog]]:
        return [item for traffic in self._traffic for item in traffic.logs.items() if item[1].fates]

    def _issued(self, room: LiveRoom, log: RoomLog) -> Issued:
        health, plan = self._population.world.health, room.plan
        present = (*plan.speakers, *plan.listeners, *plan.crowd)
        servers = [server for server in present if health[server] is Health.HEALTHY]
        readers = filter(self._reads, plan.members)
        devices = [device for member in readers for device in self._spec.census.devices_of(member)]
        return Issued(bytes(log.fates), log.digest, devices, servers)

    def _pushes_due(self, room: LiveRoom, log: RoomLog) -> PushesDue:
        members = room.plan.members
        return PushesDue(
            [self._population.user_id(m) for m in members if m in self._pushed_members],
            None if Fate.UNCONFIRMED in log.fates else log.fingerprints.tolist(),
            self._witness.newest_message(members[0], room.graph.id),
        )

    def _spawn(self, work: Coroutine[None, None, None]) -> asyncio.Task[None]:
        task = asyncio.create_task(work)
        self._tasks.add(task)
        task.add_done_callback(self._reap)
        return task

    def _reap(self, task: asyncio.Task[None]) -> None:
        """A task that crashed would silently lighten the load, so it fails the run."""
        self._tasks.discard(task)
        if not task.cancelled():
            self._crash = self._crash or task.exception()


def _ignore(_: Json) -> None:
    pass

"""One run: set-up, load with compaction, whatever faults the caller brings, and the audit."""

import asyncio
import contextlib
import dataclasses
import itertools
from collections.abc import Awaitable, Callable, Coroutine, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any, Protocol

from sim.promises.audit import Audit
from sim.promises.ballast import ROOM_MESSAGES, Ballast
from sim.promises.canary import leave_canary
from sim.promises.dead_servers import DeadServers
from sim.promises.doors import ADMIN_API, Doors, WrongAnswerError, path_of
from sim.promises.everyday import Crowd, Everyday, RoamingTarget
from sim.promises.flood import Flood
from sim.promises.gateway import Gateway
from sim.promises.holes import Holes
from sim.promises.outages import WRITTEN_OFF_SECONDS, Outages
from sim.promises.probes import Probes
from sim.promises.readers import Reader, SlidingReader
from sim.promises.record import Recorder, now
from sim.promises.traffic import Traffic
from sim.promises.visits import Visits
from sim.promises.world import World
from sim.remote.federation import Federation
from sim.remote.server import RemoteServer
from sim.servers.authority import Identity
from sim.servers.ports import free_port
from sim.target import trusting
from sim.wire.server import Handler, HttpServer

_COMPACTION_PAUSE_SECONDS = 3.0
_MAX_OPEN_PROBES = 100
_PEERS = 3
_PUSHERS = 2
_SLIDING_READERS = 4


class Operator(Protocol):
    """Blocking calls, which run in threads."""

    def compact(self, keep_newest: int) -> bool: ...

    def token(self) -> str:
        """For the admin API."""

    def measure_disk(self) -> tuple[int, int] | None:
        """Bytes in use and the budget, if they can be known just now."""


@dataclass(frozen=True, slots=True)
class Load:
    seed: int = 1
    rate: float = 40.0
    rooms: int = 12
    keep_newest: int = 60
    everyday: Everyday | None = None
    press: bool = False
    """Keep the disks full, so that the governor compacts too."""
    min_age_seconds: int = 0
    """The cluster's `history.min_age`."""
    write_off: bool = True
    """Keep a remote server away until it is written off. The run lasts at least that long."""


@dataclass(frozen=True, slots=True)
class Site:
    target: RoamingTarget
    identity: Identity
    host: str = "127.0.0.1"
    bind: str = "127.0.0.1"
    base_port: int | None = None
    """Scripted servers take one port each from here up, or else any that are free."""

    def server_names(self) -> Iterator[str]:
        ports = itertools.count(self.base_port) if self.base_port else iter(free_port, None)
        return (f"{self.host}:{port}" for port in ports)


class Session:
    def __init__(self, load: Load, site: Site, operator: Operator, recorder: Recorder) -> None:
        target = site.target
        self.doors = Doors(
            target.server_name, target.urls, trusting(target.ca_certificate), recorder
        )
        self._load = load
        self._site = site
        self._operator = operator
        self._federation = Federation(site.identity, target, seed=load.seed, bind=site.bind)
        self._world = World(self.doors, self._federation, recorder, load.seed)
        self._traffic = Traffic(self._world)
        self._probes = Probes(self._world, self._traffic, operator.token)
        self._is_loading = True
        self.unproven_rooms: set[str] = set()
        """Each was sent a ban under a key that proves nothing, so its state stays unverified."""
        self._recorder = recorder
        self._names = site.server_names()
        self._crowd = None
        if load.everyday:
            names = [*itertools.islice(self._names, load.everyday.census.servers)]
            trails = recorder.path.absolute().with_name("trails")
            self._crowd = Crowd(
                load.everyday, load.seed, target, names, site.identity, site.bind, trails
            )

    def turn_to(self, urls: Sequence[str]) -> None:
        """As after a move. Any thread may call it."""
        self.doors.urls = list(urls)
        self._site.target.point_to(urls)

    def carry_out(self, work: Callable[[World, RemoteServer], Coroutine[Any, Any, None]]) -> None:
        """Beside the load, with a scripted server of its own. For the thread that makes faults."""

        async def begin() -> None:
            await self._world.guarded(work(self._world, await self._add_server()))

        asyncio.run_coroutine_threadsafe(begin(), self._loop).result()

    async def run(
        self,
        faults: Callable[[], Awaitable[object]],
        afterwards: Callable[[World, RemoteServer], Coroutine[Any, Any, None]] | None = None,
    ) -> None:
        """The load lasts until `faults` returns, which must leave the cluster able to serve."""
        world, self._loop = self._world, asyncio.get_running_loop()
        with self._federation, contextlib.closing(self.doors), contextlib.ExitStack() as ports:
            await leave_canary(world, self._operator.token)
            await world.populate(self._load.rooms, [*itertools.islice(self._names, _PEERS)])
            await self._probes.prepare(await self._add_server())
            holes = Holes(world, await self._add_server())
            visits = Visits(world, await self._add_server())
            gateway = await self._open_gateway(ports)
            # Every fourth reader dawdles, so that its timelines are limited.
            readers = [
                Reader(world, member, 4.0 if number % 4 == 3 else 0.2)
                for number, member in enumerate(world.members)
            ]
            readers += [
                SlidingReader(world, member, 4.0 if number % 2 else 0.2)
                for number, member in enumerate(world.members[:_SLIDING_READERS])
            ]
            following = self._start(*(reader.follow() for reader in readers))
            lasting = self._start(self._watch_disk(), *(p.keep_sending() for p in world.peers))

            async def stop_readers() -> None:
                for reader in readers:
                    reader.stop()
                await asyncio.gather(*following)

            try:
                async with contextlib.AsyncExitStack() as running:
                    if self._crowd:
                        await running.enter_async_context(self._crowd.running(self._recorder))
                    await self._offer_load(faults, holes, visits, gateway)
                await Audit(world, self._traffic, self._probes).run(readers, stop_readers)
            finally:
                for task in (*following, *lasting, *world.tasks):
                    task.cancel()
                world.note("retries", counts=self.doors.retries)
            if afterwards:
                await world.guarded(afterwards(world, await self._add_server()))
            world.note("last_keys", keys=await world.published_keys())

    async def _add_server(self) -> RemoteServer:
        return await self._federation.add_server(next(self._names))

    async def _open_gateway(self, ports: contextlib.ExitStack) -> Gateway:
        gateway = Gateway(self._world, address := next(self._names))
        listener = self._listener(address, gateway.answer)
        await listener.start()
        ports.callback(listener.stop)
        return gateway

    def _listener(self, address: str, answer: Handler) -> HttpServer:
        port, tls = int(address.rpartition(":")[2]), self._site.identity.server_context()
        return HttpServer(answer, self._site.bind, port, tls)

    async def _start_troubled_servers(self) -> DeadServers:
        world, is_loading = self._world, lambda: self._is_loading

        async def outages() -> Outages:
            server = await self._add_server()
            return Outages(world, server, partial(self._listener, server.name))

        world.spawn((await outages()).keep_probing(is_loading))
        if self._load.write_off:
            world.spawn((await outages()).keep_probing(is_loading, WRITTEN_OFF_SECONDS))
        flooder, stranger, host, rekeyed = [await self._add_server() for _ in range(4)]
        world.spawn(Flood(world, flooder, stranger, self._operator.token).keep_flooding(is_loading))
        return DeadServers(world, host, rekeyed, next(self._names), self.unproven_rooms)

    def _start(self, *work: Coroutine[Any, Any, object]) -> list[asyncio.Task[None]]:
        return [asyncio.create_task(self._world.guarded(each)) for each in work]

    async def _offer_load(
        self,
        faults: Callable[[], Awaitable[object]],
        holes: Holes,
        visits: Visits,
        gateway: Gateway,
    ) -> None:
        world, probes, load = self._world, self._probes, self._load
        world.note("load_began", **dataclasses.asdict(load))
        dead_servers = await self._start_troubled_servers()
        self._start_compacting()
        for register in probes.registers:
            world.spawn(probes.write_registers(register, lambda: self._is_loading))
        for sender in world.members[:3]:
            world.spawn(probes.send_to_devices(sender, lambda: self._is_loading))
        for _ in range(_PUSHERS):
            world.spawn(gateway.keep_notifying(lambda: self._is_loading))
        offering = self._start(
            self._traffic.offer(load.rate),
            self._traffic.beat(),
            self._repeat(probes.read_register, 10),
            self._repeat(probes.read_history, 10),
            self._repeat(probes.reread, 2),
            self._repeat(probes.upload, 1),
            self._repeat(probes.set_up_encryption, 0.5),
            self._repeat(probes.ban_and_log_out, 0.5),
            self._repeat(probes.redact, 0.5),
            self._repeat(holes.probe, 0.2),
            self._repeat(visits.probe, 0.2),
            self._repeat(dead_servers.probe, 0.2),
        )
        try:
            await (self._under_pressure(faults) if load.press else faults())
        finally:
            self._is_loading = False
            if self._crowd:
                self._crowd.stop()
            for task in offering:
                task.cancel()
        world.note("load_ended")
        while world.tasks:
            await asyncio.wait(world.tasks)
        await asyncio.gather(*(peer.flush() for peer in world.peers))

    async def _under_pressure(self, faults: Callable[[], Awaitable[object]]) -> None:
        """The faults begin once the governor has."""
        ballast = Ballast(self._world, await self._world.register(), self._operator.token)
        self._world.last_looks.append(ballast.note_what_is_left)
        await ballast.load()
        (loading,) = self._start(ballast.keep_loading())
        try:
            before = await ballast.wait_for_cuts()
            await faults()
        finally:
            loading.cancel()
        with contextlib.suppress(WrongAnswerError):  # A failed run still needs its audit.
            self._world.note("governed", cuts=await ballast.count_cuts() - before)

    async def _repeat(self, probe: Callable[[], Awaitable[None]], per_second: float) -> None:
        room = asyncio.Semaphore(min(_MAX_OPEN_PROBES, int(20 * per_second)))

        async def once() -> None:
            try:
                await probe()
            finally:
                room.release()

        while await room.acquire():
            self._world.spawn(once())
            await asyncio.sleep(self._world.rng.expovariate(per_second))

    def _start_compacting(self) -> None:
        """Where there are other rooms, the command leaves more, and ours are cut one by one."""
        world, load = self._world, self._load
        if not (load.everyday or load.press):
            world.spawn(self._keep_compacting(load.keep_newest))
            return
        keep_newest = max(ROOM_MESSAGES * 2, load.everyday.keep_newest if load.everyday else 0)
        left_to_governor = world.places[1::4] if load.press else []
        world.spawn(self._keep_compacting(keep_newest))
        world.spawn(self._keep_cutting([p.id for p in world.places if p not in left_to_governor]))

    async def _keep_cutting(self, rooms: Sequence[str]) -> None:
        """Around a move, the token may be that of the other cluster."""
        body = {"keep_newest": self._load.keep_newest}
        if self._load.min_age_seconds:  # Or else nothing is spared, and a release may lack the key.
            body["at_once"] = True
        for room in itertools.takewhile(lambda _: self._is_loading, itertools.cycle(rooms)):
            path, token = ADMIN_API + path_of("rooms", room, "compact"), self._operator.token()
            await self.doors.client(token, "POST", path, body, allowed=range(200, 500))
            await asyncio.sleep(_COMPACTION_PAUSE_SECONDS / len(rooms))

    async def _keep_compacting(self, keep_newest: int) -> None:
        while self._is_loading:
            began = now()
            finished = await asyncio.to_thread(self._operator.compact, keep_newest)
            self._world.note("compaction", began=began, finished=finished)
            await asyncio.sleep(_COMPACTION_PAUSE_SECONDS)

    async def _watch_disk(self) -> None:
        while True:
            if sample := await asyncio.to_thread(self._operator.measure_disk):
                self._world.note("disk", used=sample[0], budget=sample[1])
            await asyncio.sleep(1.0)

"""One run: set-up, load with compaction, whatever faults the caller brings, and the audit."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from dataclasses import dataclass
from typing import Any, Protocol

from sim.promises.audit import Audit
from sim.promises.doors import Doors
from sim.promises.probes import Probes
from sim.promises.readers import Reader
from sim.promises.record import Recorder, now
from sim.promises.traffic import Traffic
from sim.promises.world import World
from sim.remote.federation import Federation
from sim.servers.authority import Identity
from sim.target import Target, trusting

_COMPACTION_PAUSE_SECONDS = 3.0
_MAX_OPEN_PROBES = 100


class Operator(Protocol):
    """Blocking calls, which run in threads."""

    def compact(self, keep_newest: int) -> bool: ...

    def measure_disk(self) -> tuple[int, int] | None:
        """Bytes in use and the budget, if they can be known just now."""


@dataclass(frozen=True, slots=True)
class Load:
    seed: int = 1
    rate: float = 40.0
    rooms: int = 12
    keep_newest: int = 60


@dataclass(frozen=True, slots=True)
class Site:
    target: Target
    identity: Identity
    peer_names: Sequence[str | None] = (None, None, None)
    bind: str = "127.0.0.1"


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
        self._probes = Probes(self._world, self._traffic)
        self._is_loading = True

    async def run(self, faults: Callable[[], Awaitable[object]]) -> None:
        """The load lasts until `faults` returns, which must leave the cluster able to serve."""
        world = self._world
        with self._federation, contextlib.closing(self.doors):
            await world.populate(self._load.rooms, self._site.peer_names)
            await self._probes.prepare()
            # Every fourth reader dawdles, so that its timelines are limited.
            readers = [
                Reader(world, member, 4.0 if number % 4 == 3 else 0.2)
                for number, member in enumerate(world.members)
            ]
            following = self._start(*(reader.follow() for reader in readers))
            lasting = self._start(self._watch_disk(), *(p.keep_sending() for p in world.peers))

            async def stop_readers() -> None:
                for reader in readers:
                    reader.stop()
                await asyncio.gather(*following)

            try:
                await self._offer_load(faults)
                await Audit(world, self._traffic, self._probes).run(readers, stop_readers)
            finally:
                for task in (*following, *lasting, *world.tasks):
                    task.cancel()
                world.note("retries", counts=self.doors.retries)

    def _start(self, *work: Coroutine[Any, Any, object]) -> list[asyncio.Task[None]]:
        return [asyncio.create_task(self._world.guarded(each)) for each in work]

    async def _offer_load(self, faults: Callable[[], Awaitable[object]]) -> None:
        world, probes, load = self._world, self._probes, self._load
        world.note("load_began", seed=load.seed, rate=load.rate, keep_newest=load.keep_newest)
        world.spawn(self._keep_compacting())
        for register in probes.registers:
            world.spawn(probes.write_registers(register, lambda: self._is_loading))
        for sender in world.members[:3]:
            world.spawn(probes.send_to_devices(sender, lambda: self._is_loading))
        offering = self._start(
            self._traffic.offer(load.rate),
            self._traffic.beat(),
            self._repeat(probes.read_register, 10),
            self._repeat(probes.read_history, 10),
            self._repeat(probes.reread, 2),
            self._repeat(probes.upload, 1),
            self._repeat(probes.set_up_encryption, 0.5),
            self._repeat(probes.ban_and_log_out, 0.5),
        )
        try:
            await faults()
        finally:
            self._is_loading = False
            for task in offering:
                task.cancel()
        world.note("load_ended")
        while world.tasks:
            await asyncio.wait(world.tasks)
        await asyncio.gather(*(peer.flush() for peer in world.peers))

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

    async def _keep_compacting(self) -> None:
        while self._is_loading:
            began = now()
            finished = await asyncio.to_thread(self._operator.compact, self._load.keep_newest)
            self._world.note("compaction", began=began, finished=finished)
            await asyncio.sleep(_COMPACTION_PAUSE_SECONDS)

    async def _watch_disk(self) -> None:
        while True:
            if sample := await asyncio.to_thread(self._operator.measure_disk):
                self._world.note("disk", used=sample[0], budget=sample[1])
            await asyncio.sleep(1.0)

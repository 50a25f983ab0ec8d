"""An engine, a log and a vault in memory, as unkind as their contracts allow."""

import asyncio
import hashlib
from bisect import bisect_left, insort

from cairn.runtime.errors import Unavailable
from cairn.storage import vault
from cairn.storage.vault import BlobMissing
from tests.simulation import world
from tests.simulation.world import rng


class Rows:
    COMPRESSES = False

    def __init__(self, values=()):
        self.values = dict(values)
        self.keys = sorted(self.values)
        self.get = self.values.get

    def scan(self, start, end, limit, reverse=False):
        keys = self.keys[bisect_left(self.keys, start) : bisect_left(self.keys, end)]
        return [(key, self.values[key]) for key in keys[:: -1 if reverse else 1][: limit or None]]

    def write(self, writes):
        for key, value in writes:
            if value is not None:
                if key not in self.values:
                    insort(self.keys, key)
                self.values[key] = value
            elif self.values.pop(key, None) is not None:
                del self.keys[bisect_left(self.keys, key)]

    def clear(self, start, end):
        self.write([(key, None) for key, _ in self.scan(start, end, 0)])

    def watch_files(self):
        return None

    def padding(self, row_bytes):
        return 0

    async def reclaim(self):
        pass


class Storage:
    """What outlives every process."""

    def __init__(self, universe):
        self.world, self.log, self.blobs = universe, Rows(), {}
        self.trace = hashlib.sha256()

    def apply(self, changes):
        outcomes = [all(self.log.get(k) == v for k, v in change.expect) for change in changes]
        for change, holds in zip(changes, outcomes, strict=True):
            if holds:
                for start, end in change.delete:
                    self.log.clear(start, end)
                self.log.write(change.put)
                self.trace.update(repr((world.now, change.put)).encode())
        return outcomes

    async def travel(self, mean_s):
        await asyncio.sleep(rng.expovariate(1 / mean_s))
        if asyncio.get_running_loop().name in self.world.cut_off:
            await asyncio.sleep(rng.uniform(0.05, 2))
            raise Unavailable("Cut off")


class Log:
    def __init__(self, storage):
        self._storage = storage

    async def commit(self, changes):
        storage = self._storage
        await storage.travel(0.003)
        if rng.random() < 0.02:
            storage.world.processes["main"].call_later(rng.expovariate(1), storage.apply, changes)
            raise Unavailable("No answer yet")
        outcomes = storage.apply(changes)
        await storage.travel(0.003)
        return outcomes

    async def read(self, spans):
        await self._storage.travel(0.003)
        rows = [self._storage.log.scan(span.start, span.end, span.limit) for span in spans]
        await self._storage.travel(0.003)
        return rows

    glance = read

    def is_crowded(self):
        return False

    def is_led_here(self):
        return False


class Vault(vault.Vault):
    def __init__(self, storage):
        self._blobs, self._travel = storage.blobs, storage.travel

    def parity_cost(self):
        return 1.5

    async def put(self, name, data):
        await self._travel(0.02)
        self._blobs[name] = bytes(data)

    async def read(self, name, offset=0, length=None):
        await self._travel(0.02)
        if name not in self._blobs:
            raise BlobMissing(name)
        return self._blobs[name][offset:][:length]

    async def delete(self, names):
        await self._travel(0.02)
        for name in names:
            self._blobs.pop(name, None)

    async def names(self, folder):
        await self._travel(0.02)
        return {name for name in self._blobs if name.startswith(f"{folder}/")}

    async def mend(self, folder, names):
        return 0

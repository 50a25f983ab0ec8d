"""A whole cluster inside the test's event loop: real workers, log, vault and engines.

    async with LocalCluster(tmp_path) as local:
        await local.call(some_operation, "key", 1)
        await local.on_shard("key", lambda shard: ...)

Import the modules that declare operations before entering.
"""

import asyncio
import shutil
import tempfile
from dataclasses import dataclass
from pathlib import Path

from cairn.cluster.client import Cluster
from cairn.cluster.directory import BUDGET_KEY, LEVEL_KEY
from cairn.cluster.levels import NEWEST_LEVEL, encode_level
from cairn.cluster.ownership.viewing import ViewFollower
from cairn.cluster.settings import Settings
from cairn.cluster.subscriptions.feeds import Feeds
from cairn.cluster.worker import Identity, Worker
from cairn.net.rpc.peers import Dialer, Server
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.engines import open_engine
from cairn.storage.log import Change
from cairn.storage.logs.embedded import EmbeddedLog
from cairn.storage.vault.fragment_files import FragmentFiles
from cairn.storage.vault.striped import StripedVault

ALLOWANCE_BYTES = 1 << 30


class LogLink:
    """One worker's way to the log, which a test can cut or make lossy."""

    def __init__(self, log):
        self.log = log
        self.is_cut = False
        self.loses_reply = lambda: False

    async def commit(self, changes):
        self._check()
        outcomes = await self.log.commit(changes)
        if self.loses_reply():
            raise Unavailable("The reply was lost")
        return outcomes

    async def read(self, spans):
        self._check()
        return await self.log.read(spans)

    def is_led_here(self):
        return False

    def is_crowded(self):
        return self.log.is_crowded()

    def _check(self):
        if self.is_cut:
            raise Unavailable("The link is cut")


@dataclass
class Running:
    worker: Worker
    server: Server
    engine: object
    link: LogLink


class LocalCluster:
    def __init__(
        self,
        directory,
        workers=1,
        shards=2,
        engine="rocksdb",
        server_name="cairn.test",
        settings=None,
        budget=10 << 30,
        level=NEWEST_LEVEL,
    ):
        self.directory = Path(directory)
        self.server_name = server_name
        self.settings = Settings(settings or {})
        self.shard_count = shards
        self.engine = engine
        self.budget = budget
        self._first_level = level
        self.names = [f"w{number}" for number in range(workers)]
        self.running = {}
        self._tasks = Tasks()
        self._fronts = []

    async def __aenter__(self):
        self._sockets = Path(tempfile.mkdtemp())
        self.log = EmbeddedLog(self.directory / "log", ALLOWANCE_BYTES)
        await self.log.commit([Change(put=[(BUDGET_KEY, b"%d" % self.budget)])])
        stamp = LEVEL_KEY, encode_level(self._first_level)
        await self.log.commit([Change([(LEVEL_KEY, None)], [stamp])])
        self.files = {name: FragmentFiles(self.directory / name / "vault") for name in self.names}
        self.vault = StripedVault(lambda: self.names, self.files.__getitem__)
        for name in self.names:
            await self.start_worker(name)
        self.cluster, self.feeds = self.add_front()
        self.call = self.cluster.call
        await self.settled()
        return self

    async def __aexit__(self, *_):
        self._tasks.cancel()
        for cluster, feeds in self._fronts:
            feeds.tasks.cancel()
            cluster.dialer.close()
        for name in list(self.running):
            await self.crash(name)
        self.vault.close()
        for files in self.files.values():
            files.close()
        await self.log.close()
        shutil.rmtree(self._sockets)

    def add_front(self):
        name = f"f{len(self._fronts)}"
        cluster = Cluster(name, self.shard_count, Dialer(None))
        follower = ViewFollower(cluster, name, [self._address(worker) for worker in self.names])
        self._tasks.repeat(follower.refresh, 0.05)
        self._fronts.append((cluster, Feeds(cluster)))
        return self._fronts[-1]

    async def start_worker(self, name):
        address = self._address(name)
        identity = Identity(self.server_name, self.shard_count, name, name, address, address)
        engine = open_engine(self.engine, self.directory / name / "engine", ALLOWANCE_BYTES)
        link, server = LogLink(self.log), Server()
        worker = Worker(identity, self.settings, link, self.vault, engine, Dialer(None))
        await server.listen(address, None)
        worker.start(server)
        self.running[name] = Running(worker, server, engine, link)

    async def crash(self, name, erase=False):
        """Stop a worker without a word to anyone."""
        running = self.running.pop(name)
        running.server.close()
        running.worker.halt()
        running.worker.cluster.dialer.close()
        await asyncio.sleep(0.05)
        running.engine.close()
        if erase:
            shutil.rmtree(self.directory / name / "engine")

    async def settled(self):
        async with asyncio.timeout(60):
            while True:
                view = self.cluster.view
                if view.is_settled() and view.workers.keys() == self.running.keys():
                    return
                await asyncio.sleep(0.02)

    def owner_of(self, key):
        return self.cluster.view.plan[self.cluster.shard_of(key)].owner

    async def shard(self, key):
        index = self.cluster.shard_of(key)
        async with asyncio.timeout(60):
            while True:
                for running in self.running.values():
                    owned = running.worker.controllers[index].owned
                    if owned and running.worker.has_lease():
                        return owned.shard
                await asyncio.sleep(0.02)

    async def on_shard(self, key, work):
        """Run `work(shard)` as an operation, and return its result once committed."""
        shard = await self.shard(key)
        results = []
        try:
            return await shard.run(lambda: results.append(work(shard)) or results[0])
        except Unavailable:
            # Only the lease has lapsed, on a starved machine. A front would ask again.
            if results and shard.is_open and len(self.names) == 1 and not shard.host.has_lease():
                return results[0]
            raise

    async def reopen(self, key):
        """Drop a shard's memory and uncommitted writes, as a failover would."""
        shard = await self.shard(key)
        shard.host.give_up(shard, Unavailable("Reopened by the test"))
        await self.shard(key)

    def _address(self, name):
        return f"unix:{self._sockets / name}"

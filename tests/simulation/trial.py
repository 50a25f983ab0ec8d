"""The real workers, feeds and rooms under faults, with every reply checked as it comes."""

import asyncio
import logging
import shutil
from collections import Counter

from cairn.cluster.client import Cluster
from cairn.cluster.commit.ensembles import (
    RELEASE_INTERVAL_S,
    Ensemble,
    Ledgers,
    read_heads,
    relay_fence,
)
from cairn.cluster.commit.ledger_service import serve_ledger
from cairn.cluster.directory import BUDGET_KEY, COPYING_KEY, ENSEMBLE_SPAN, decode
from cairn.cluster.ownership.viewing import POLL_INTERVAL_S, ViewFollower
from cairn.cluster.settings import Settings
from cairn.cluster.shard.operations import command, operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.subscriptions.feeds import Feeds
from cairn.cluster.worker import Identity, Worker
from cairn.net.rpc.peers import Dialer, Server
from cairn.rooms.actions.sending import send_message
from cairn.rooms.registry import require_room
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.ledger import Ledger
from tests.cluster import ledger
from tests.rooms.room_rig import ADA, new_room, whole_timeline
from tests.simulation import disks, world
from tests.simulation.world import Process, rng

WORKERS, FRONTS, SHARDS, SECONDS = [f"w{n}" for n in range(5)], ["f0", "f1"], 4, 90
LEDGERS = {name: f"unix:l{name[1]}" for name in WORKERS}
"""A node is a worker and a ledger, which fail together or apart."""
COUNTERS, ACCOUNTS = "abcd", "stuvwxyz"


@operation("test.read_late")
def read_late(shard: Shard, name: str, delay_s: float) -> tuple[int, float]:
    """Like a long-poll, or a read that waits for the vault. It says when it looked."""
    shard.wait(asyncio.sleep(delay_s))
    return ledger.balance(shard, name), world.now


@command("test.make_room")
def make_room(shard: Shard, room_id: str) -> None:
    new_room(shard, "11", room_id[1])


@operation("test.messages")
def messages(shard: Shard, room_id: str) -> list[str]:
    entries, _ = whole_timeline(require_room(shard, room_id), limit=100)
    return [each.event.event_id for each in entries if each.event.type == "m.room.message"]


class Trial(logging.Handler):
    weights = (2, 2, 4, 3, 1, 0)
    """Of the faults, in the order in which `run` lists them."""

    def __init__(self, directory):
        super().__init__(logging.WARNING)
        self.directory = directory
        self.world = world.World()
        self.storage = disks.Storage(self.world)
        self.storage.log.write([(BUDGET_KEY, b"%d" % (1 << 26))])
        self.wrong, self.counts = {}, Counter()
        self.clusters, self.engines, self.boots, self.kept = {}, {}, {}, []
        self.totals = {name: [(0.0, 0)] for name in COUNTERS}
        """When each was acknowledged."""
        self.balances = dict.fromkeys(ACCOUNTS, 0)
        self.sent = {f"!{name}:cairn.test": [] for name in "pq"}
        self.ends_at = world.now + SECONDS
        logging.getLogger().addHandler(self)

    def emit(self, record):
        if record.levelno >= logging.ERROR or record.exc_info:
            self.check("error logged", False, self.format(record))

    def check(self, kind, holds, detail):
        self.counts[kind] += 1
        if not holds:
            self.wrong.setdefault(kind, f"at {world.now:.3f}: {detail}")

    async def run(self):
        for name in WORKERS:
            self.start_worker(name)
            self.start_ledger(name)
        tasks = [Process(self.world, name).create_task(self.front(name)) for name in FRONTS]
        while not (self.clusters and self.clusters[FRONTS[0]].view.plan):
            await asyncio.sleep(1)
        while world.now < self.ends_at:
            await asyncio.sleep(rng.uniform(1, 4))
            faults = [self.crash, self.freeze, self.partition, self.lose_power, self.copy]
            owner = self.clusters[FRONTS[0]].view.plan[rng.randrange(SHARDS)].owner
            await rng.choices([*faults, self.strand], self.weights)[0](owner or rng.choice(WORKERS))
        while not all(task.done() for task in tasks):
            await asyncio.sleep(1)
        audit = self.world.processes[FRONTS[0]].create_task(self.audit())
        while not audit.done():
            await asyncio.sleep(1)
        for task in (*tasks, audit):
            task.result()

    def start_worker(self, name):
        async def start():
            address, server = f"unix:{name}", Server()
            identity = Identity("cairn.test", SHARDS, name, name, address, address)
            log, vault = disks.Log(self.storage), disks.Vault(self.storage)
            engine = self.engines.setdefault(name, disks.Rows())
            worker = Worker(
                identity, Settings({}), log, vault, engine, Dialer(None), LEDGERS.get, LEDGERS.copy
            )
            await server.listen(address, None)
            worker.start(server)
            self.kept.append(worker)

        Process(self.world, name).create_task(start())

    def start_ledger(self, node):
        async def start():
            server, ledger = Server(), Ledger(self.directory / node, 1 << 20)
            self.boots[node] = ledger.boot
            self.kept.append(tasks := Tasks())
            log = disks.Log(self.storage)

            async def release():
                if not ledger.is_empty:
                    await ledger.release(await read_heads(log))

            serve_ledger(server, ledger)
            tasks.repeat(release, RELEASE_INTERVAL_S)
            server.provide(Ledgers(Dialer(None), LEDGERS.__getitem__), relay_fence)
            await server.listen(LEDGERS[node], None)

        Process(self.world, f"l{node[1]}").create_task(start())

    async def lose_power(self, _):
        """Any number of nodes stop. A minority of them come back with old or empty disks."""
        stopped = rng.sample(WORKERS, rng.choice([1, 2, 2, 3, 5]))
        for node in stopped[:2]:
            shutil.copytree(self.directory / node, self.directory / f"{node}.old")
        await asyncio.sleep(rng.uniform(0, 2))
        for node in stopped:
            self.world.kill(node)
            self.world.kill(f"l{node[1]}")
        for node in stopped[:2]:
            shutil.rmtree(self.directory / node)
            (self.directory / f"{node}.old").rename(self.directory / node)
        for node in rng.sample(stopped, len(stopped)):
            await asyncio.sleep(rng.uniform(0, 3))
            self.start_ledger(node)
            self.start_worker(node)
        # Until every shard has been recovered, those disks still count as bad.
        while any(self.is_relied_on(node) for node in stopped[:2]):
            await asyncio.sleep(0.5)

    def is_relied_on(self, node):
        boot = self.boots[node]
        stored = self.storage.log.scan(ENSEMBLE_SPAN.start, ENSEMBLE_SPAN.end, 0)
        return any(decode(v, type=Ensemble).members.get(node, boot) != boot for _, v in stored)

    async def copy(self, _):
        """As a backup does. Ensembles are dissolved, and formed again a few seconds later."""
        self.storage.log.write([(COPYING_KEY, rng.randbytes(8))])

    async def crash(self, name):
        old = disks.Rows(self.engines[name].values)
        await asyncio.sleep(rng.uniform(0, 2))
        self.world.kill(name)
        self.engines[name] = rng.choice([self.engines[name], old, disks.Rows()])
        await asyncio.sleep(rng.uniform(0.1, 5))
        self.start_worker(name)

    async def freeze(self, name):
        process = self.world.processes[rng.choice([name, name, f"l{name[1]}", *FRONTS])]
        process.is_frozen = True
        await asyncio.sleep(rng.uniform(0.5, 6))
        process.is_frozen = False

    async def partition(self, name):
        self.world.cut_off = {name, *rng.sample(FRONTS[1:], rng.random() < 0.8)}
        # With most ledgers on its side, only their fences stop a deposed owner.
        self.world.cut_off |= {f"l{n}" for n in rng.sample(range(5), rng.choice([0, 1, 2, 4]))}
        self.world.reset_crossing_connections()
        await asyncio.sleep(rng.uniform(2, 9))
        self.world.cut_off = set()

    async def strand(self, name):
        """The partition in which only its lease keeps an owner from giving stale replies."""
        self.world.cut_off = {name, FRONTS[1]}
        self.world.reset_crossing_connections()
        await asyncio.sleep(rng.uniform(6, 9))
        self.world.cut_off = set()
        await asyncio.sleep(2)  # So that the reader is back at work before the next.

    async def front(self, name):
        cluster = self.clusters[name] = Cluster(name, SHARDS, Dialer(None))
        self.kept.append(tasks := Tasks())
        seeds = [f"unix:{worker}" for worker in WORKERS]
        tasks.repeat(ViewFollower(cluster, name, seeds).keep_up, POLL_INTERVAL_S)
        steps = [self.watcher(cluster), *[self.read] * 12]
        clients = [self.repeat(step, cluster) for step in steps]
        # The other only reads, as a read waits behind any write that is stuck.
        if name == FRONTS[0]:
            clients += [self.repeat(self.transfer, cluster) for _ in range(2)]
            clients += [self.repeat(self.count, cluster, counter) for counter in COUNTERS]
            clients += [self.speak(cluster, room_id) for room_id in self.sent]
        await asyncio.gather(*clients)

    async def repeat(self, step, *args):
        while world.now < self.ends_at:
            await step(*args)
            await asyncio.sleep(rng.expovariate(8))

    async def count(self, cluster, name):
        total = await cluster.call(ledger.add, name, 1)
        self.check("write", total == self.totals[name][-1][1] + 1, f"{name} became {total}")
        self.totals[name].append((world.now, total))

    async def transfer(self, cluster):
        source, target = rng.sample(ACCOUNTS, 2)
        await cluster.call(ledger.transfer, source, target, 1)
        self.balances[source] -= 1
        self.balances[target] += 1

    async def read(self, cluster):
        name = rng.choice(COUNTERS)
        if delay_s := rng.choice([0, 0, rng.uniform(0, 8)]):
            try:
                total, at = await cluster.call(read_late, name, delay_s)
            except Unavailable:
                return  # Faults come more often than that, so it may never get to end.
        else:
            total, at = await cluster.call(read_late, name, 0)
        least = next(total for when, total in reversed(self.totals[name]) if when < at)
        self.check("read", least <= total <= self.totals[name][-1][1] + 1, f"{total} < {least}")

    def watcher(self, cluster):
        seen, tasks = {}, Tasks()
        feed = Feeds(cluster).open(ledger.BALANCE, lambda k, v, _: seen.update({k: v}), seen.pop)
        for name in COUNTERS:
            tasks.repeat(lambda name=name: feed.follow([name]), 0.1)

        async def look(_):
            for name in filter(feed.is_current, COUNTERS):
                least = self.totals[name][-1][1]
                self.check("feed", seen[name] >= least, f"{seen[name]} < {least}")

        return look

    async def speak(self, cluster, room_id):
        async def say():
            sent = self.sent[room_id]
            number = rng.randrange(len(sent)) if sent and rng.random() < 0.1 else len(sent)
            body = b'{"msgtype":"m.text","body":"%d"}' % number
            arguments = (room_id, ADA, "D", "send", str(number), "m.room.message", body)
            event_id = await cluster.call(send_message, *arguments)
            if number == len(sent):
                sent.append(event_id)
            self.check("retry", sent[number] == event_id, f"{number} made a second event")

        await cluster.call(make_room, room_id)
        await self.repeat(say)

    async def audit(self):
        call = self.clusters[FRONTS[0]].call
        for name, balance in self.balances.items():
            self.check("balance", await call(ledger.balance, name) == balance, name)
        for room_id, sent in self.sent.items():
            self.check("timeline", await call(messages, room_id) == sent, room_id)

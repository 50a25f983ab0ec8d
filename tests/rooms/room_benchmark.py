"""What a room costs its owner, in one process with the real log, engine and vault.

    python -m tests.rooms.room_benchmark messages
    python -m tests.rooms.room_benchmark forks
    python -m tests.rooms.room_benchmark busy --events 400000
    python -m tests.rooms.room_benchmark members --events 2000000
    python -m tests.rooms.room_benchmark late --events 50000 --changes 100000
    python -m tests.rooms.room_benchmark stalls --events 100000

Events are made beforehand and carry no signatures, since fronts parse and verify them. Times are
the CPU time of the event loop's thread, so they include commits and leave out packing.
"""

import argparse
import asyncio
import gc
import json
import random
import tempfile
import time
from collections import deque
from itertools import cycle, islice

import msgspec
import psutil

from cairn.cluster.sealed import settle, usage
from cairn.cluster.subscriptions.audience import Audience
from cairn.federation.receive.shard.receiving import receive_events
from cairn.node.assignment import GC_THRESHOLDS
from cairn.node.features import load_features
from cairn.node.garbage import collect_garbage
from cairn.protocol.events import Event
from cairn.rooms.actions.sending import send_message
from cairn.rooms.compaction.operations import compact_room
from cairn.rooms.ephemeral.receipts import receive_receipts, trim_receipts
from cairn.rooms.model import Verdict
from cairn.rooms.registry import require_room
from cairn.rooms.views.updates import ROOM, Receipt
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, Branch, full_resolution, new_room, receive, say, state_ids

CHUNK, TRANSACTION, IN_FLIGHT = 10_000, 50, 10
MAX_LAG = 4
STEADY_RATE, STEADY_BATCH = 2000, 5


def user(number):
    return f"@user{number}:server{number % 2000}.test"


def churn(branch, chance, first_user, users, bans=0.02):
    """Joins, leaves, renames and a few bans, without end."""
    joined, banned = set(), set()
    while True:
        who = user(first_user + chance.randrange(users))
        if who in banned:
            banned.remove(who)
            yield branch.member(who, "leave", ADA)
        elif who not in joined:
            joined.add(who)
            yield branch.member(who, displayname=who[1:12])
        elif (roll := chance.random()) < bans:
            joined.remove(who)
            banned.add(who)
            yield branch.member(who, "ban", ADA)
        elif roll < 0.7:
            joined.remove(who)
            yield branch.member(who, "leave")
        else:
            yield branch.member(who, displayname=f"name {roll:.4f}")


class Bench:
    def __init__(self, local):
        self.local, self.chance = local, random.Random(1)

    async def start(self):
        self.room_id = await self.local.on_shard(0, lambda shard: new_room(shard).room_id)
        return await self.on_room(Branch)

    async def on_room(self, work):
        return await self.local.on_shard(0, lambda shard: work(require_room(shard, self.room_id)))

    async def feed(self, events, count):
        cpu_s = wall_s = accepted = 0
        for done in range(0, count, CHUNK):
            chunk = list(islice(events, min(CHUNK, count - done)))
            batches = [chunk[at : at + TRANSACTION] for at in range(0, len(chunk), TRANSACTION)]
            cpu_s, wall_s = cpu_s - time.thread_time(), wall_s - time.monotonic()
            for at in range(0, len(batches), IN_FLIGHT):
                calls = map(self._receive, batches[at : at + IN_FLIGHT])
                for outcomes in await asyncio.gather(*calls):
                    accepted += sum(each.verdict is Verdict.ACCEPTED for each in outcomes)
            cpu_s, wall_s = cpu_s + time.thread_time(), wall_s + time.monotonic()
        return {
            "events": count,
            "accepted": accepted,
            "cpu_us_per_event": round(cpu_s / count * 1e6, 1),
            "seconds": round(wall_s, 1),
            "rss_mb": psutil.Process().memory_info().rss >> 20,
        }

    def _receive(self, batch):
        return self.on_room(lambda room: receive(room, *batch))


def report(stage, figures):
    print(json.dumps({"stage": stage, **figures}), flush=True)


async def messages(bench, options):
    branch = await bench.start()
    report("remote", await bench.feed(iter(branch.say, None), options.events))
    start = time.thread_time()
    for _ in range(100):
        await bench.on_room(lambda room: [say(room).number for _ in range(100)])
    report("local", {"cpu_us_per_event": round((time.thread_time() - start) * 100, 1)})


def racing(branch, chance):
    """Each sender has yet to hear of the last few events. A quarter change a membership."""
    views, users = deque([set(branch.parents)], maxlen=MAX_LAG + 1), cycle(range(5000))
    while True:
        branch.parents = parents = sorted(chance.choice(views))[:10]
        is_member = chance.random() < 0.25
        event = branch.member(user(next(users)), n=branch.depth) if is_member else branch.say()
        views.append(views[-1] - set(parents) | {event.event_id})
        yield event


async def forks(bench, options):
    report("forks", await bench.feed(racing(await bench.start(), bench.chance), options.events))


class Listener:
    """Stands for a front that follows the room."""

    is_open = True

    def notify(self, name, body):
        pass

    def hurry(self):
        pass

    def call(self, name, body):
        return asyncio.get_running_loop().create_future()


def crowd(branch, chance, servers=8):
    """Like the simulator's `bulk`: each server's transaction misses the one before it."""
    present = [[] for _ in range(servers)]
    tips, last, guests = set(branch.parents), [], 0
    while True:
        for server, users in enumerate(present):
            branch.parents = parents = sorted(tips)
            for _ in range(TRANSACTION):
                dice = chance.random()
                if dice < 0.125 or len(users) < 2:
                    users.append(f"@guest{(guests := guests + 1)}:server{server}.test")
                    yield branch.member(users[-1], displayname=f"Guest {guests}")
                elif dice < 0.21:
                    yield branch.member(users.pop(chance.randrange(len(users))), "leave")
                elif dice < 0.25:
                    yield branch.member(chance.choice(users), displayname=f"Name {dice:.6f}")
                else:
                    yield branch.say(chance.choice(users), "Some words of the usual length. " * 3)
            if last:
                tips = tips - set(last[0]) | set(last[1])
            last = parents, branch.parents


async def busy(bench, options):
    """With every observer, and a front to push to. Speakers are drawn from all who have joined."""
    load_features()
    branch, shard = await bench.start(), await bench.local.shard(0)
    await bench.feed(iter([branch.event(ADA, "m.room.name", {"name": "Busy"}, "")]), 1)
    events = crowd(branch, bench.chance)
    shard.local(Audience).add(Listener(), (ROOM.name, bench.room_id))
    decode = msgspec.msgpack.Decoder(list[Event]).decode
    for tenth in range(1, 11):
        calls = []
        for _ in range(options.events // 10 // TRANSACTION):
            calls.append(msgspec.msgpack.encode(list(islice(events, TRANSACTION))))
            await asyncio.sleep(0)
        cpu_s, wall_s = time.thread_time(), time.monotonic()
        for call in calls:
            await shard.run(lambda call=call: receive_events(shard, 0, "peer.test", decode(call)))
        report(f"{tenth}/10", spent(cpu_s, wall_s, len(calls) * TRANSACTION))
    content = b'{"msgtype":"m.text","body":"hi"}'

    def send_some(first):
        for n in range(first, first + 10):
            send_message(shard, bench.room_id, ADA, "D", "", str(n), "m.room.message", content)

    cpu_s, wall_s = time.thread_time(), time.monotonic()
    for first in range(0, 5000, 10):
        await shard.run(lambda first=first: send_some(first))
    report("local", spent(cpu_s, wall_s, 5000))


async def receipts(bench, options):
    """For each of 2,000 readers' receipts, with trimming as at 2,000 a second."""
    branch, shard, chance = await bench.start(), await bench.local.shard(0), bench.chance
    users = [user(number) for number in range(2000)]
    await bench.feed(map(branch.member, users), len(users))
    shard.local(Audience).add(Listener(), (ROOM.name, bench.room_id))

    def take_ten_transactions():
        for _ in range(10):
            read = f"${chance.randbytes(21).hex()}"
            some = [Receipt(0, who, "m.read", "", read, 1) for who in chance.sample(users, 2)]
            receive_receipts(shard, {bench.room_id: some})

    cpu_s, wall_s = time.thread_time(), time.monotonic()
    for count in range(20, options.events + 1, 20):
        await shard.run(take_ten_transactions)
        if count % 20_000 == 0:
            await shard.run(lambda: trim_receipts(shard))
    report("receipts", spent(cpu_s, wall_s, options.events))


def spent(cpu_s, wall_s, events):
    return {
        "cpu_us_per_event": round((time.thread_time() - cpu_s) / events * 1e6, 1),
        "wall_us_per_event": round((time.monotonic() - wall_s) / events * 1e6, 1),
        "rss_mb": psutil.Process().memory_info().rss >> 20,
    }


async def members(bench, options):
    branch = await bench.start()
    events = churn(branch, bench.chance, 0, options.events // 10)
    for tenth in range(1, 11):
        report(f"{tenth}/10", await bench.feed(events, options.events // 10))
    await bench.local.on_shard(0, settle)
    tables = await bench.local.on_shard(0, usage)
    sizes = {name: round(each.sealed_bytes / options.events, 1) for name, each in tables.items()}
    report("sealed bytes per event", {name: size for name, size in sizes.items() if size})


async def late(bench, options):
    """One in ten of the late events is a change of membership, and five change the power levels."""
    main, chance = await bench.start(), bench.chance
    history = churn(main, chance, 0, options.changes)
    await bench.feed(history, options.changes)
    await bench.feed(iter(main.say, None), 1)
    branch = await bench.on_room(Branch)
    await bench.feed(iter(main.say, None), 100)
    report("since the fork", await bench.feed(history, options.changes))
    await bench.local.on_shard(0, lambda shard: compact_room(shard, bench.room_id))

    def queued():
        changes = churn(branch, chance, options.changes, 2000)
        for number in range(1, options.events + 1):
            if number % (options.events // 5) == 0:
                yield branch.event(ADA, "m.room.power_levels", {"users": {user(1): number}}, "")
            else:
                yield next(changes) if chance.random() < 0.1 else branch.say()

    report("late", await bench.feed(queued(), options.events))
    start = time.thread_time()
    is_exact = await bench.on_room(lambda room: state_ids(room) == full_resolution(room))
    report("one full resolution", {"agrees": is_exact, "cpu_s": round(time.thread_time() - start)})


async def stalls(bench, options):
    """How long each turn of the loop is at 2,000 events/s, while rows are sealed and merged."""
    branch, turns, sending = await bench.start(), [], []
    changes = churn(branch, bench.chance, 0, options.events // 10)
    events = [branch.say() if n % 4 else next(changes) for n in range(options.events)]
    waiting = iter(events)
    gc.freeze()

    def take_next(room):
        """Calls can overtake each other, so each takes the oldest events."""
        with room.writing():
            outcomes = receive(room, *islice(waiting, STEADY_BATCH))
        assert all(each.verdict is Verdict.ACCEPTED for each in outcomes)

    async def watch():
        while True:
            started = time.monotonic()
            await asyncio.sleep(0.001)
            turns.append((time.monotonic() - started) * 1000 - 1)

    tasks = [asyncio.create_task(work) for work in (watch(), collect_garbage())]
    started, replies = time.monotonic(), []
    for at in range(0, len(events), STEADY_BATCH):
        await asyncio.sleep((due := started + at / STEADY_RATE) - time.monotonic())
        sending.append(asyncio.ensure_future(bench.on_room(take_next)))
        sending[-1].add_done_callback(lambda _, due=due: replies.append(time.monotonic() - due))
    for task in tasks:
        task.cancel()
    await asyncio.gather(*sending)
    tables = await bench.local.on_shard(0, usage)
    figures = {f"over_{ms}_ms": sum(turn > ms for turn in turns) for ms in (5, 10, 20, 50)}
    figures["longest_ms"] = round(max(turns), 1)
    figures["reply_p99_ms"] = round(sorted(replies)[len(replies) * 99 // 100] * 1000, 1)
    report("stalls", figures | {"sealed_rows": sum(each.sealed_rows for each in tables.values())})


async def main():
    known = (messages, forks, busy, receipts, members, late, stalls)
    scenarios = {each.__name__: each for each in known}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--events", type=int, default=50_000)
    parser.add_argument("--changes", type=int, default=100_000)
    options = parser.parse_args()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    with tempfile.TemporaryDirectory() as directory:
        async with LocalCluster(directory, shards=1, budget=50 << 30) as local:
            await scenarios[options.scenario](Bench(local), options)


if __name__ == "__main__":
    asyncio.run(main())

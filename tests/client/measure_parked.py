"""What one front pays for parked long-polls: `python -m tests.client.measure_parked [DEVICES]`."""

import asyncio
import random
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from sim.clients import Client
from sim.servers.authority import Authority
from sim.target import Target
from sim.workloads.fleet import allow_many_files
from tests.rigs.cairn import running_cairn

ROOMS, ROOMS_EACH = 200, 5
POLL_S = 30
NEWS = {"msgtype": "m.text", "body": "news"}
FILTER = '{"room":{"state":{"lazy_load_members":true}}}'


async def each(items, work):
    remaining = iter(items)

    async def take_turns():
        for item in remaining:
            await work(item)

    await asyncio.gather(*[take_turns() for _ in range(64)])


async def populate(target, count):
    """Over shared connections, so that a device's own is new when it first syncs."""
    shared, rng, devices = target.connect(), random.Random(1), []
    owner = await Client(target, shared).register("owner")
    rooms = [await owner.create_room() for _ in range(ROOMS)]

    async def add(number):
        member = await Client(target, shared).register(f"m{number}")
        for room in rng.sample(rooms, ROOMS_EACH):
            await member.join(room)
        devices.append(Client(target))
        devices[-1].access_token = member.access_token

    await each(range(count), add)
    return owner, rooms, devices


async def measure(target, front, count):
    owner, rooms, devices = await populate(target, count)
    replies = 0

    async def sync(device, timeout_s=0):
        nonlocal replies
        await device.sync(int(1000 * timeout_s), FILTER)
        replies += 1

    async def poll(device):
        timeout_s = random.uniform(0, POLL_S)
        while True:
            await sync(device, timeout_s)
            timeout_s = POLL_S

    async def cost(name, work):
        cpu, before, began = sum(front.cpu_times()[:2]), replies, time.monotonic()
        await work
        cpu, made = sum(front.cpu_times()[:2]) - cpu, replies - before
        cores = cpu / (time.monotonic() - began)
        print(f"{name}: {cores:.2f} cores, {made} replies, {1e6 * cpu / max(made, 1):.0f} µs each")

    async def talk():
        for number in range(50 * 12):
            await asyncio.gather(owner.send(rooms[number % ROOMS], NEWS), rest(0.02))

    rest, memory = asyncio.sleep, front.memory_info().rss
    await cost("Connecting and first syncs", each(devices, sync))
    polls = [asyncio.create_task(poll(device)) for device in devices]
    await rest(8)
    print(f"Parked: {(front.memory_info().rss - memory) / count / 1024:.0f} KiB a device")
    await cost("Idle", rest(10))
    await cost("Warming", talk())
    await cost("50 messages a second", talk())
    print(f"Afterwards: {(front.memory_info().rss - memory) / count / 1024:.0f} KiB a device")
    for task in polls:
        task.cancel()


def main(count=4000):
    allow_many_files()
    with tempfile.TemporaryDirectory() as directory:
        authority = Authority(Path(directory, "authority"))
        settings = {"processes.fronts": "1", "processes.shard_workers": "2"}
        with running_cairn(Path(directory, "cairn"), authority, settings=settings) as server:
            below = psutil.Process().children(recursive=True)
            [front] = [p for p in below if "cairn.node.front_worker" in p.cmdline()]
            uvloop.run(measure(Target.of(server), front, count))


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))

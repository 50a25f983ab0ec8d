"""What reserving costs, in processor time: python -m tests.budget.measure_reserving"""

import asyncio
import tempfile
import time
from pathlib import Path
from types import SimpleNamespace

from cairn.api.admission import admitted, lane_of
from cairn.cluster.budget.pacing import Pacing
from cairn.cluster.budget.reservations import release, reserve
from cairn.cluster.directory import View
from cairn.cluster.shard.budget_classes import INBOX
from tests.rigs.local import LocalCluster

ROUNDS, REPEATS = 10_000, 9


async def least_us(batch):
    times = []
    for _ in range(REPEATS):
        began = time.thread_time()
        await batch()
        times.append(time.thread_time() - began)
    return 1e6 * min(times) / ROUNDS


async def on_front():
    cluster = SimpleNamespace(view=View(pace=(1 << 40,) * 3))
    front = SimpleNamespace(name="front", cluster=cluster, tasks=None)
    front.service = {Pacing: Pacing(front)}.get
    path = "/_matrix/client/v3/rooms/!room:example.org/send/m.room.message/1"
    request = SimpleNamespace(
        front=front, method="PUT", path=path, header={"content-length": "200"}.get
    )

    async def handle():
        pass

    async def batch():
        for _ in range(ROUNDS):
            await admitted(request, lane_of(request), handle)

    print(f"Admitting a request on a front: {await least_us(batch):.1f} µs")


async def on_shard(directory):
    def pairs(shard):
        for _ in range(ROUNDS):
            reserve(shard, INBOX, "example.org", 1000)
            release(shard, INBOX, "example.org", 1000)

    async with LocalCluster(directory) as local:
        cost = await least_us(lambda: local.on_shard(0, pairs))
        print(f"Reserving and releasing a row on a shard: {cost:.1f} µs")


if __name__ == "__main__":
    asyncio.run(on_front())
    with tempfile.TemporaryDirectory() as folder:
        asyncio.run(on_shard(Path(folder)))

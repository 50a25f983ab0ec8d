import asyncio
import time
from functools import partial

from cairn.cluster.shard.shard import SLICE_S
from cairn.runtime import scheduler
from cairn.runtime.scheduler import TURN_S
from tests.rigs.local import LocalCluster


async def test_a_backlog_neither_stretches_a_turn_nor_starves_work_under_way(tmp_path):
    """Every step outlasts a turn, so the counts do not depend on the machine's speed."""
    turn, steps = 0, []

    async def count_turns():
        nonlocal turn
        while True:
            turn += 1
            await asyncio.sleep(0)

    def work(shard, name, count):
        for left in reversed(range(count)):
            time.sleep(1.1 * TURN_S)
            steps.append((turn, name))
            if left:
                shard.pause()

    async with LocalCluster(tmp_path, shards=4) as local:
        counting = asyncio.create_task(count_turns())
        await asyncio.gather(
            local.on_shard(0, lambda shard: work(shard, "long", 5)),
            *(local.on_shard(n % 4, lambda shard: work(shard, "short", 1)) for n in range(120)),
        )
        counting.cancel()
    assert len(steps) == 125
    assert len({at for at, _ in steps}) >= len(steps) / 2
    assert steps[-1][1] == "short"


async def test_a_queue_at_a_lock_does_not_take_a_turn_for_each_holder(tmp_path, monkeypatch):
    monkeypatch.setattr(scheduler, "TURN_S", 60.0)
    turn, held = 0, []

    async def count_turns():
        nonlocal turn
        while True:
            turn += 1
            await asyncio.sleep(0)

    def work(shard, number):
        with shard.lock("room"):
            if not number:
                shard.wait(asyncio.sleep(0.05))
            held.append((number, turn))

    async with LocalCluster(tmp_path, shards=1) as local:
        counting, shard = asyncio.create_task(count_turns()), await local.shard(0)
        await asyncio.gather(*(shard.run(partial(work, shard, number)) for number in range(100)))
        counting.cancel()
    assert [number for number, _ in held] == list(range(100))
    assert len({at for _, at in held}) <= 3


async def test_a_chain_of_short_callbacks_waits_for_one_turn_and_not_one_each(
    tmp_path, monkeypatch
):
    monkeypatch.setattr(scheduler, "FREE_S", 60.0)
    steps, chains = [], []

    async def chain():
        before = len(steps)
        for _ in range(3):
            await asyncio.sleep(0)
        return len(steps) - before

    def work(shard):
        for _ in range(10):
            time.sleep(1.1 * SLICE_S)
            steps.append(None)
            chains.append(asyncio.create_task(chain()))
            shard.pause()

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)
        assert await asyncio.gather(*chains) == [0] * 10


async def test_a_task_that_works_in_every_pass_gets_no_more_time_than_operations(tmp_path):
    steps = []

    async def replay():
        while True:
            time.sleep(scheduler.FREE_S)
            steps.append("task")
            await asyncio.sleep(0)

    def work(shard):
        for _ in range(10):
            time.sleep(1.1 * SLICE_S)
            steps.append("operation")
            shard.pause()
        return steps[steps.index("operation") :].count("task")

    async with LocalCluster(tmp_path, shards=1) as local:
        replaying = asyncio.create_task(replay())
        assert await local.on_shard(0, work) <= 25
        replaying.cancel()

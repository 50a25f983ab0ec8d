import asyncio
import time

from cairn.cluster.pacer import TURN_S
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

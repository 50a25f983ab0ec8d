"""A front that forwards to the other cluster answers `/ready` for itself."""

import asyncio

import aiohttp

from tests.move.moving_rig import move, start_pair
from tests.rigs.waiting import eventually


async def test_only_the_drained_node_of_a_standby_is_not_ready(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 1}, {"nodes": 3})
    await move(old, "start", "--to", new.data)
    nodes = (await asyncio.to_thread(new.status))["nodes"]

    async def is_drained():
        """A drain is refused until the other nodes can spare this one."""
        ran = await asyncio.to_thread(new.run, "node", "drain", nodes[0]["name"], check=False)
        return ran.returncode == 0

    async def readiness(node):
        async with aiohttp.request("GET", f"{node['client_url']}/ready") as reply:
            return reply.status

    async def answers(*statuses):
        return await asyncio.gather(*map(readiness, nodes)) == list(statuses)

    await eventually(lambda: answers(200, 200, 200), 60)
    await eventually(is_drained, 120)
    await eventually(lambda: answers(503, 200, 200), 60)

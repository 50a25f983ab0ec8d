"""A front that forwards to the other cluster answers `/ready` for itself."""

import aiohttp

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import DRAINED_KEY, encode
from cairn.storage.log import Change
from tests.move.moving_rig import move, start_pair
from tests.rigs.waiting import eventually


async def test_only_the_drained_node_of_a_standby_is_not_ready(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 1}, {"nodes": 3})
    await move(old, "start", "--to", new.data)
    access = Access(Home(new.data))
    nodes = access.charter.roster.nodes
    await access.log.commit([Change(put=[(DRAINED_KEY, encode({nodes[0].name: "mark"}))])])
    await access.close()
    seen = set()

    async def has_seen_both():
        async with aiohttp.request("GET", f"{new.client_url}/ready") as reply:
            seen.add(reply.status)
        return seen == {200, 503}

    await eventually(has_seen_both, 60)

"""After a cutover, tells peers that the server is up, as any may have met an error."""

import asyncio

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.waking import wake
from cairn.rooms.registry import open_room, room_ids

SETTLING_S = 2.0
"""The requests that the cutover held go first."""
CALLS_AT_ONCE = 32


@operation("move.peers_of_shard")
def peers_of_shard(shard: Shard, index: int) -> set[str]:
    servers: set[str] = set()
    for room_id in room_ids(shard):
        if room := open_room(shard, room_id):
            servers.update(room.joined_servers)
        shard.pause()
    return servers - {shard.server_name}


async def wake_peers(front: Front) -> None:
    await asyncio.sleep(SETTLING_S)
    if not front.is_in_charge():
        return
    servers: set[str] = set()
    for index in range(front.cluster.shard_count):
        servers |= await front.cluster.call(peers_of_shard, index)

    async def wake_each() -> None:
        while servers:
            await wake(front, servers.pop())

    await asyncio.gather(*[wake_each() for _ in range(CALLS_AT_ONCE)])

"""After a start or a cutover, tells peers that we are up, as any may have met an error."""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.federation.waking import wake
from cairn.protocol.errors import MatrixError
from cairn.rooms.registry import open_room, room_ids
from cairn.runtime.errors import Unavailable

SETTLING_S = 2.0
"""The requests that the cutover held go first."""
MOST_TRIES = 30
CALLS_AT_ONCE = 32


@operation("move.peers_of_shard")
def peers_of_shard(shard: Shard, index: int) -> set[str]:
    servers: set[str] = set()
    for room_id in room_ids(shard):
        if room := open_room(shard, room_id):
            servers.update(room.joined_servers)
        shard.pause()
    return servers - {shard.server_name}


async def wake_peers(front: Front, may_sign: Callable[[], bool]) -> None:
    """The first front does it. After a start, the view may need a while to show which that is."""
    for _ in range(MOST_TRIES):
        await asyncio.sleep(SETTLING_S)
        if front.is_in_charge() and may_sign():
            with suppress(Unavailable, MatrixError):
                await _wake_all(front, may_sign)
                return


async def _wake_all(front: Front, may_sign: Callable[[], bool]) -> None:
    servers: set[str] = set()
    for index in range(front.cluster.shard_count):
        servers |= await front.cluster.call(peers_of_shard, index)

    async def wake_each() -> None:
        while servers and may_sign():
            await wake(front, servers.pop())

    await asyncio.gather(*[wake_each() for _ in range(CALLS_AT_ONCE)])

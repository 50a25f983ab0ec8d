"""Operations that the tests add to a real server's workers."""

import asyncio

from cairn.cluster.shard.late_calls import read_clock
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.runtime.abandonment import unguarded
from cairn.runtime.errors import Unavailable


@operation("test.end_tenure")
def end_tenure(shard: Shard, index: int, tenure: bytes) -> bool:
    """The shard loses its memory, as at a change of owner. True once it has."""
    if is_same := read_clock(shard, index)[0] == tenure:
        reason = Unavailable("Handed over by the test")
        asyncio.get_running_loop().call_soon(shard.host.give_up, shard, reason)
    return not is_same


@operation("test.await_effects")
def await_effects(shard: Shard, index: int) -> None:
    shard.await_effects()


async def hand_over(cluster, index):
    async def apart_from_the_request():
        tenure, _ = await cluster.call(read_clock, index)
        while not await cluster.call(end_tenure, index, tenure):
            pass

    await asyncio.create_task(apart_from_the_request(), context=unguarded())

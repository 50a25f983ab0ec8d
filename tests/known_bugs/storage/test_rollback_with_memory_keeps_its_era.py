"""A shard that is rolled back together with its memory takes a position from the lost future for
one of its own.

No process can be put back here, so the test sets the shard's position back and leaves the rest of
its memory. In the control the shard then opens again, as it does from a disk alone.
"""

from cairn.cluster.shard.eras import era_of, is_in_history
from tests.rigs.known_bugs import CONTROL, bug_if, known_bug
from tests.rigs.local import LocalCluster


def advance(shard, count):
    return era_of(shard), [shard.next_position() for _ in range(count)][-1]


@known_bug("rolled-back-memory")
async def test_rollback_with_memory_keeps_its_era(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        _, at_snapshot = await local.on_shard(0, lambda shard: advance(shard, 5))
        lost = await local.on_shard(0, lambda shard: advance(shard, 5))

        def roll_back(shard):
            shard.position = at_snapshot - 1
            shard.next_position()

        await local.on_shard(0, roll_back)
        if CONTROL:
            await local.reopen(0)
        await local.on_shard(0, lambda shard: advance(shard, 10))
        bug_if(await local.call(is_in_history, 0, *lost))

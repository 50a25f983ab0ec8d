"""A machine that is removed during a move knows the signing key, which must not stay in use."""

from tests.move.moving_rig import in_thread, move, start_pair
from tests.rigs.waiting import eventually


async def remove_a_front(cluster):
    await in_thread(cluster.run, "node", "add", "edge", "--front")
    await in_thread(cluster.run, "node", "remove", "edge")


async def key_of(cluster):
    return (await in_thread(cluster.run, "key", "export")).stdout


async def test_the_new_cluster_rotates_the_key_that_the_old_one_could_not(start_cairn):
    old, new = await start_pair(start_cairn, {"shards": 2})
    await move(old, "start", "--to", new.data)
    await remove_a_front(old)
    known = await key_of(old)
    await move(old, "cutover")

    async def is_rotated():
        return await key_of(new) != known

    await eventually(is_rotated, 60)

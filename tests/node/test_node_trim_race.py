"""Found by erasing and restarting nodes at random: one shard was never served again."""

import asyncio

from tests.cluster.ledger import add, balance
from tests.rigs.local import LocalCluster


async def test_a_snapshot_that_overtakes_a_trim_leaves_no_hole_among_the_segments(tmp_path):
    async with LocalCluster(tmp_path, shards=1, settings={"failover": {"timeout": "1s"}}) as local:
        await local.call(add, "a", 1)
        controller = local.running["w0"].worker.controllers[0]
        archiver, owned, put = controller.archiver, controller.owned, local.vault.put
        owned.shard.tasks.cancel()

        async def put_while_a_snapshot_is_taken(name, data):
            local.vault.put = put
            await local.call(add, "a", 1)
            await archiver._snapshot()
            await put(name, data)

        await local.call(add, "a", 1)
        local.vault.put = put_while_a_snapshot_is_taken
        await archiver._trim(owned.sequence)
        await archiver._trim(owned.sequence)
        await local.call(add, "a", 1)
        await archiver._trim(owned.sequence)

        manifest = archiver.manifest
        assert [segment.first for segment in manifest.segments] == [manifest.snapshot_sequence + 1]
        await local.crash("w0", erase=True)
        await local.start_worker("w0")
        async with asyncio.timeout(30):
            assert await local.call(balance, "a") == 4

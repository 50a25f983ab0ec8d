import asyncio

import pytest

from cairn.federation.fetch.shard.fetch_requests import attend
from cairn.runtime.errors import Unavailable
from tests.rigs.local import LocalCluster


def wait_for_errands(shard):
    return attend(shard, shard.index)


async def test_an_idle_poll_ends_with_its_shard(tmp_path):
    """Or the next owner's events would wait until the poll timed out."""
    async with LocalCluster(tmp_path) as local:
        shard = await local.shard("key")
        waiting = shard.run(lambda: wait_for_errands(shard))
        await asyncio.sleep(0.2)
        assert not waiting.done()
        await local.reopen("key")
        with pytest.raises(Unavailable):
            await asyncio.wait_for(waiting, 5)

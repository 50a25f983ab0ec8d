import asyncio

import pytest

from tests.rigs.local import LocalCluster
from tests.rigs.migrations import finish_migrations


@pytest.fixture
def on_shard(tmp_path):
    """Runs each function as an operation on one fresh shard, which is reopened in between."""

    async def run(steps, directory):
        async with LocalCluster(tmp_path / directory, shards=1) as local:
            await local.on_shard(0, finish_migrations)
            for step in steps:
                await local.on_shard(0, step)
                if step is not steps[-1]:
                    await local.reopen(0)

    return lambda *steps, directory=".": asyncio.run(run(steps, directory))

"""A blob that is written, but listed nowhere yet, is not overlooked by a removal."""

import asyncio
from types import SimpleNamespace

from cairn.cluster.deployment.repair import Demand, Inspector
from cairn.cluster.roster import NodeEntry, Roster
from cairn.cluster.shard.blobs import publish_blob, store_blob
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


async def test_an_audit_waits_for_staged_blobs_and_then_reads_them(tmp_path):
    read, staged, may_publish = [], [], asyncio.Event()

    async def read_fragments(name, nodes):
        read.append(name)

    async def refresh():
        pass

    async with LocalCluster(tmp_path, shards=1) as local:
        shard = await local.shard(0)

        def write_slowly():
            staged.append(store_blob(shard, b"data"))
            shard.wait(may_publish.wait())
            publish_blob(shard, staged[0], 4)

        writing = shard.run(write_slowly)
        await eventually(lambda: staged)
        access = SimpleNamespace(
            charter=SimpleNamespace(roster=Roster(1, [NodeEntry("a", "a", 1, 2, 3)])),
            vault=SimpleNamespace(read_fragments=read_fragments),
            refresh=refresh,
        )
        inspector = Inspector(access, local.running["w0"].worker.controllers)
        demand = Demand(1, False, {"a": 0}, 0)
        assert await inspector.audited_shards(demand, "removal") == []
        may_publish.set()
        await writing
        await eventually(lambda: inspector.audited_shards(demand, "removal"))
        assert staged[0] in read

"""A standby holds its shard's large filters, and a worker holds no others."""

import random

from cairn.cluster.sealed import settle, tree
from cairn.cluster.sealed.cache import INDEXES, large_filters
from cairn.node import filter_warming
from cairn.rooms.store.schema import ANCHORS
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


async def test_a_takeover_reads_no_filter(tmp_path, monkeypatch):
    def fill(shard):
        for _ in range(3000):
            ANCHORS.put(shard, rng.randbytes(10), b"\xff" * 10)
        settle(shard)
        ANCHORS.sweep(shard)
        return {part.blob for part in ANCHORS.tree(shard).manifest.parts()}

    def warm_blobs(shard):
        anchors = ANCHORS.tree(shard)
        return {part.blob for part in anchors.manifest.parts() if anchors.cached_index(part)}

    async def holds_just_those():
        await warmer.warm()
        return {blob for blob, _ in large_filters(standby.engine).items()} == blobs

    rng = random.Random(1)
    monkeypatch.setattr(INDEXES.memory, "limit_bytes", 1)
    for module in (tree, filter_warming):
        monkeypatch.setattr(module, "LARGE_FILTER_BYTES", 1000)
    async with LocalCluster(tmp_path, workers=3, shards=1) as local:
        await eventually(lambda: local.cluster.view.plan[0].standby, 60)
        plan = local.cluster.view.plan[0]
        standby = local.running[plan.standby]
        warmer = filter_warming.FilterWarmer(standby.worker, standby.engine)
        for _ in range(2):  # The second filling merges the first one's parts away.
            blobs = await local.on_shard(0, fill)
            await eventually(holds_just_those, 60)
        await local.crash(plan.owner)
        assert await local.on_shard(0, warm_blobs) == blobs != set()

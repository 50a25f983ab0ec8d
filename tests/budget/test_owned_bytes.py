"""What a shard says that it owns follows its live rows, and nothing else."""

import base64
import itertools
import random
import time

import pytest

from cairn.accounts import backups
from cairn.cluster.sealed import settle, upkeep
from cairn.rooms.compaction.operations import compact_room
from cairn.runtime.errors import Unavailable
from cairn.services.budget import owned, recounting
from tests.rigs.local import LocalCluster
from tests.rigs.migrations import finish_migrations
from tests.rooms.room_rig import new_room, say


async def test_a_cut_counts_before_its_space_has_come_back(tmp_path, monkeypatch):
    """Or the next round would free the same excess again."""

    def work(shard):
        rng, (large, small) = random.Random(0), [new_room(shard, name=name) for name in "ab"]
        for _ in range(200):
            for room, size in (large, 8000), (small, 10):
                say(room, base64.b64encode(rng.randbytes(size)).decode())
            shard.pause()
        settle(shard)
        before = owned.survey(shard, 0).sealed_bytes
        with monkeypatch.context() as patch:
            patch.setattr(upkeep, "reclaim", lambda *_: False)
            compact_room(shard, large.room_id, 100)
            counted = before - owned.survey(shard, 0).sealed_bytes
        settle(shard)
        return counted, before - owned.survey(shard, 0).sealed_bytes

    async with LocalCluster(tmp_path, shards=1) as local:
        counted, freed = await local.on_shard(0, work)
    assert freed > 750_000
    assert counted == pytest.approx(freed, rel=0.05)


async def test_rows_count_only_while_they_live(tmp_path, monkeypatch):
    monkeypatch.setattr(recounting, "REST_FACTOR", 0)
    table, rng = backups.ROOM_KEYS.table, random.Random(0)

    def work(shard):
        sizes = []
        for _ in range(2):
            [table.put(shard, b"%d" % n, rng.randbytes(1000)) for n in range(200)]
            sizes.append(owned.survey(shard, 0).rows.compressed)
        [table.delete(shard, b"%d" % n) for n in range(200)]
        return [*sizes, owned.survey(shard, 0).rows.compressed]

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, work) == pytest.approx([200_000, 200_000, 0], abs=5000)


async def test_a_count_that_ended_without_a_lease_is_made_again(tmp_path):
    """Or the governor could survey nothing, and no cutover would be allowed."""
    leases = []

    @recounting.recounted
    def count(shard):
        shard.host.has_lease = lambda: leases.append(None) or len(leases) > 1
        return 1

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, finish_migrations)  # Or one's reply could take the refusal.
        with pytest.raises(Unavailable):
            await local.on_shard(0, count)
        assert await local.on_shard(0, count) == 1


async def test_a_pause_of_the_process_does_not_put_off_the_next_count(tmp_path, monkeypatch):
    counts = itertools.count()

    @recounting.recounted
    def count(shard):
        shard.busy_s += 300
        return next(counts)

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, count) == 0
        await local.on_shard(0, new_room)
        monkeypatch.setattr(recounting, "monotonic_s", lambda: time.monotonic() + 1000)
        assert await local.on_shard(0, count) == 1

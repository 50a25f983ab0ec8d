"""Each step of migration ends once on a shard, whatever happens to the shard's owner."""

import asyncio

import pytest

from cairn.cluster.shard import migrating
from cairn.cluster.shard.migrating import finish_migration, unfinished_migrations
from cairn.runtime.backoff import Backoff
from tests.cluster.ledger import BALANCES
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


@pytest.fixture
def steps(monkeypatch):
    monkeypatch.setattr(migrating, "MIGRATIONS", {})
    monkeypatch.setattr(migrating, "RETRY", Backoff(0.05, 0.05))
    return migrating.MIGRATIONS


async def until_left(local, numbers):
    await eventually(lambda: local.on_shard(0, lambda s: unfinished_migrations(s) == numbers))


async def test_steps_run_in_order_and_a_later_owner_runs_only_new_ones(tmp_path, steps):
    ran = []
    steps[9] = steps[2] = lambda shard, progress: ran.append(progress.number)
    async with LocalCluster(tmp_path, shards=1) as local:
        await until_left(local, [])
        steps[5] = steps[2]
        await local.reopen(0)
        await until_left(local, [])
    assert ran == [2, 9, 5]


async def test_a_new_owner_goes_on_from_the_cursor_while_a_reader_waits(tmp_path, steps):
    goes_on, starts = asyncio.Event(), []

    def add_ten(shard, progress):
        starts.append(first := int(progress.cursor or 0))
        for number in range(first, 10):
            if number == 4:
                shard.wait(goes_on.wait())
            BALANCES.put(shard, "a", value=(BALANCES.get(shard, "a") or 0) + 1)
            progress.save(b"%d" % (number + 1))
            shard.pause()

    def read_converted(shard):
        goes_on.set()
        finish_migration(shard, 1)
        return BALANCES.get(shard, "a")

    steps[1] = add_ten
    async with LocalCluster(tmp_path, shards=1) as local:
        await eventually(lambda: local.on_shard(0, lambda shard: BALANCES.get(shard, "a") == 4))
        await local.reopen(0)
        await eventually(lambda: local.on_shard(0, lambda _: len(starts) == 2))
        assert await local.on_shard(0, read_converted) == 10
    assert starts == [0, 4]


async def test_a_failing_step_holds_up_no_other_and_is_tried_again(tmp_path, steps):
    steps[1], steps[2] = lambda *_: 1 / 0, lambda *_: None
    async with LocalCluster(tmp_path, shards=1) as local:
        await until_left(local, [1])
        steps[1] = steps[2]
        await until_left(local, [])

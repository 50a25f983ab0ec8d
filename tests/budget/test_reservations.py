"""Bytes are reserved against a class and an owner, and a full class refuses only its own."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from cairn.cluster.budget.reservations import (
    Ledger,
    LoanPending,
    charge,
    held,
    make_room,
    no_room,
    release,
    reserve,
    scratch_space,
)
from cairn.cluster.outbox import OutboxSender
from cairn.cluster.shard.budget_classes import INBOX, ROW_COST, STRANGERS, UPLOADS
from cairn.protocol.errors import MatrixError
from cairn.rooms.membership.outsiders import spend
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

BUDGET, SHARDS, ROW = 400_000_000, 4, 10_000
STRANGERS_BYTES = BUDGET // 100 // ROW_COST


async def fill(local, index, budget_class, owner, size=ROW):
    """Reserves until it is refused, and gives what the owner then holds."""

    def work(shard):
        while make_room(shard, budget_class, owner, size):
            reserve(shard, budget_class, owner, size)
            shard.pause()
        return held(shard, budget_class, owner)

    return await local.on_shard(index, work)


async def test_one_origin_cannot_fill_a_class_and_all_together_cannot_exceed_it(tmp_path):
    async with LocalCluster(tmp_path, shards=SHARDS, budget=BUDGET) as local:
        first = [await fill(local, index, STRANGERS, "first") for index in range(SHARDS)]
        assert STRANGERS_BYTES // 4 - ROW <= first[0] <= STRANGERS_BYTES // 4
        with pytest.raises(MatrixError) as refusal:
            await local.on_shard(0, lambda shard: reserve(shard, STRANGERS, "first", ROW))
        assert refusal.value.status == 429
        others = [
            await fill(local, index, STRANGERS, f"other{number}")
            for number in range(6)
            for index in range(SHARDS)
        ]
        assert all(others[:SHARDS])
        assert 0.9 * STRANGERS_BYTES < sum(first + others) <= STRANGERS_BYTES
        assert await fill(local, 0, INBOX, "first")


async def fill_uploads(local, index):
    """Two users fill the class, as each may have half."""
    return sum([await fill(local, index, UPLOADS, user, 10_000_000) for user in ("@a:x", "@b:x")])


async def test_one_shard_can_borrow_a_whole_class_and_gives_it_back(tmp_path):
    async with LocalCluster(tmp_path, shards=SHARDS, budget=BUDGET) as local:
        assert await fill_uploads(local, 1) == BUDGET // 5
        assert await fill_uploads(local, 2) == 0
        for user in ("@a:x", "@b:x"):
            await local.on_shard(1, lambda shard, user=user: release(shard, UPLOADS, user, BUDGET))
        await (await local.shard(1)).local(Ledger).settle()
        assert await fill_uploads(local, 3) == BUDGET // 5


async def test_reservations_and_loans_outlive_their_worker(tmp_path):
    async with LocalCluster(tmp_path, shards=SHARDS, budget=BUDGET) as local:
        taken = await fill_uploads(local, 1)
        await local.crash("w0", erase=True)
        await local.start_worker("w0")
        assert await fill_uploads(local, 2) == 0
        assert await fill_uploads(local, 1) == taken


async def test_large_snapshots_take_turns(tmp_path):
    async with LocalCluster(tmp_path, shards=SHARDS, budget=BUDGET) as local:
        first, second = await local.shard(1), await local.shard(2)
        async with scratch_space(first, BUDGET) as has_room:
            assert has_room
            async with scratch_space(second, BUDGET // 50) as has_room:
                assert not has_room
            async with scratch_space(second, 1000) as has_room:
                assert has_room
        await first.local(Ledger).settle()
        async with scratch_space(second, BUDGET) as has_room:
            assert has_room


async def test_a_silent_lender_is_not_taken_for_a_lack_of_space(tmp_path, monkeypatch):
    """Callers drop, refuse for good or evict when told that there is no room."""

    async def fail(*_):
        raise Unavailable("The lender has no owner")

    def work(shard):
        charge(shard, STRANGERS, "a.test", 1)
        assert not make_room(shard, STRANGERS, "b.test", STRANGERS_BYTES)
        return spend(shard, "b.test", STRANGERS_BYTES // 8)

    async with LocalCluster(tmp_path, shards=SHARDS, budget=BUDGET) as local:
        shard = await local.shard(1)
        with monkeypatch.context() as patch:
            patch.setattr(shard.local(OutboxSender), "cluster", SimpleNamespace(call=fail))
            with pytest.raises(LoanPending):
                await local.on_shard(1, work)
        assert shard.is_open

        async def is_lent():
            with suppress(LoanPending):
                return await local.on_shard(
                    1, lambda _: spend(shard, "b.test", STRANGERS_BYTES // 8)
                )

        await eventually(is_lent)


async def test_a_retryable_refusal_in_the_background_logs_no_traceback(caplog):
    async def fail(error):
        raise error

    tasks = Tasks()
    await asyncio.wait([tasks.spawn(fail(no_room(INBOX, "a.test"))), tasks.spawn(fail(KeyError()))])
    assert [record.exc_info[0] for record in caplog.records if record.exc_info] == [KeyError]

"""The pool has a bound for any number of accounts, and lends key backups what history leaves."""

import asyncio
from contextlib import suppress
from itertools import count

import pytest
from msgspec.structs import replace

from cairn.accounts import backups
from cairn.accounts.account_data import write_account_data
from cairn.accounts.devices import NewDevice
from cairn.accounts.lifecycle import create_account
from cairn.accounts.memberships import MEMBERSHIPS, Membership
from cairn.accounts.pool import ALL_ASSURED, BULK, Pool, Tally, note_unused_room
from cairn.accounts.users import ACCOUNTS, Account
from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.services.budget.holdings import read_holdings
from cairn.services.budget.policy import Gauge
from cairn.services.budget.weights import room_weights
from tests.budget import floods
from tests.budget.floods import blob, noise
from tests.budget.test_floods_of_rows import (
    BUDGET,
    POOL,
    both_engines,
    disk_cost,
    members,
    no_rest,  # noqa: F401
    until_refused,
)
from tests.rigs.local import LocalCluster
from tests.rooms.room_rig import ADA, BEN


@both_engines
async def test_many_accounts_stay_within_a_bound_and_each_stays_usable(tmp_path, engine):
    async with LocalCluster(tmp_path, shards=3, engine=engine, budget=BUDGET) as local:
        bystander, *flooders = await members(local, 100)
        for user in flooders:
            for size in 60_000, 20_000, 5000:
                with suppress(MatrixError):
                    await local.call(write_account_data, user, "", str(size), blob(size))
        assert await disk_cost(local) < ALL_ASSURED * BUDGET
        await local.call(write_account_data, bystander, "", "small", blob(2000))


async def test_accounts_themselves_are_refused_at_last_and_leave_nothing(tmp_path):
    def is_absent(shard):
        return ACCOUNTS.get(shard, user) is None

    async with LocalCluster(tmp_path, shards=1, engine="sqlite", budget=BUDGET) as local:
        with pytest.raises(MatrixError, match="no space for more accounts"):
            for number in range(2000):
                user, name = f"@{'u' * 200}{number}:cairn.test", " ".join(map(noise, [2] * 80))
                await local.call(
                    create_account, user, Account(0), name, NewDevice("D", b"D", "", "")
                )
        assert await disk_cost(local) < ALL_ASSURED * BUDGET
        assert await local.on_shard(0, is_absent)
        await local.call(create_account, user, Account(0), name, None, True)


@both_engines
async def test_key_backups_take_unused_room_and_bar_nothing_else(tmp_path, engine):
    async with LocalCluster(tmp_path, shards=3, engine=engine, budget=BUDGET) as local:
        bystander, *flooders = await members(local, 13)
        await local.cluster.call_all(note_unused_room, 0.48)
        for user in flooders:
            await until_refused(local, floods.backed_up_keys, user)
        assert POOL < await disk_cost(local) < 0.55 * BUDGET
        await local.cluster.call_all(note_unused_room, 0.0)
        for step in range(2):
            await floods.account_data(local.call, bystander, step)
        for index in range(local.shard_count):
            await local.reopen(index)
        await local.call(backups.create_backup, bystander, "x", b"{}")
        with pytest.raises(MatrixError, match="no space"):
            for step in range(1, 10):
                await floods.backed_up_keys(local.call, bystander, step)


async def take_all(local, users, flood):
    """In turns, with a measurement after each, until everyone has been refused."""
    for step in count():
        await read_holdings(local.cluster, 0)
        calls = (flood(user, step) for user in users)
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert all(each.status == 403 for each in results if isinstance(each, Exception))
        if not (users := [u for u, r in zip(users, results, strict=True) if not r]):
            return


@pytest.mark.parametrize(("messages", "heavy"), [(0, 60), (0, 12), (0.25, 60)])
async def test_what_is_assured_does_not_come_on_top_of_what_is_lent(tmp_path, messages, heavy):
    """The heavy members borrow all that they can. The others come later, and all fill up."""

    async def back_up(user, step):
        if not step:
            await local.call(backups.create_backup, user, "x", b"{}")
        keys = [backups.RoomKey("!a", f"{step}.{n}", (False, 0, 0), blob(600)) for n in range(20)]
        await local.call(backups.add_room_keys, user, 1, keys)

    async def store(user, step):
        await local.call(write_account_data, user, "", str(step), blob(10_000))

    gauge = Gauge(BUDGET, 0, normal=int(messages * BUDGET), shares=int(0.31 * BUDGET))
    lendable = gauge.unused_beside(gauge.lasting())
    async with LocalCluster(tmp_path, shards=1, engine="sqlite", budget=BUDGET) as local:
        await local.cluster.call_all(note_unused_room, gauge.unused_beside(0), lendable)
        await take_all(local, await members(local, heavy), back_up)
        assert await disk_cost(local) > POOL
        late = [f"@late{number}:cairn.test" for number in range(60 - heavy)]
        for user in late:
            await local.call(create_account, user, Account(0), "U", NewDevice("D", b"D", None, ""))
        await take_all(local, late, back_up)
        users = [f"@u{number}:cairn.test" for number in range(heavy)] + late
        for user in users:
            await local.call(write_account_data, user, "", "small", blob(2000))
        await take_all(local, users, store)
        left = gauge.room() - await disk_cost(local)
    assert left > max(gauge.lasting(), gauge.room() / 20)


@pytest.mark.parametrize("messages", [0, 200, 450, 600])
def test_what_is_lent_causes_no_cut(messages):
    def gauge(members):
        return Gauge(space=1000, data=0, normal=messages + members, shares=300)

    unused = gauge(0).unused_beside(0)
    assert unused == gauge(100).unused_beside(100)
    assert not gauge(int(1000 * unused)).excess()
    assert bool(unused) is (messages < 600)


async def test_a_borrower_pays_with_their_own_history(tmp_path):
    def join(shard):
        for user, room_id in (ADA, "!a"), (BEN, "!b"):
            MEMBERSHIPS.put(shard, user, room_id, value=Membership("join", "$x", user))

    async def weights_with(size):
        await local.on_shard(0, lambda shard: shard.local(Tally).add(ADA, BULK, size))
        holdings = await local.on_shard(0, lambda shard: shard.local(Tally).holdings(0))
        return await room_weights(local.cluster, Pool.of(BUDGET, [holdings]))

    async with LocalCluster(tmp_path, shards=1, budget=BUDGET) as local:
        await local.on_shard(0, join)
        await read_holdings(local.cluster, 0)
        assert await weights_with(1_000_000) == {"!a": 1, "!b": 1}
        weights = await weights_with(2_000_000)
        assert weights["!a"] < 0.9 and weights["!b"] == 1


async def test_many_small_key_backups_leave_everyone_the_other_kinds(tmp_path):
    def back_up(shard):
        for user in users:
            shard.local(Tally).add(user, BULK, 60_000)
        return Pool.of(BUDGET, [shard.local(Tally).holdings(0)])

    users = [f"@u{number}:cairn.test" for number in range(60)]
    async with LocalCluster(tmp_path, shards=1, budget=BUDGET) as local:
        pool = await local.on_shard(0, back_up)
    assert pool.assurance() > 60_000
    assert pool.assurance(is_bulk=True) < 0


@pytest.mark.parametrize(("holders", "share"), [(3, 0.09), (30, 0.12), (3, 0.4)])
async def test_history_that_comes_later_ends_nobodys_assurance(tmp_path, holders, share):
    """All was taken while history was empty, or in the last case by the last release."""

    def hold(shard):
        tally, space = shard.local(Tally), BUDGET // ROW_COST
        tally.unused, tally.lendable = 0.0, 0.47
        for number in range(holders):
            tally.add(f"@u{number}:cairn.test", "account data", int(share * space / holders))
        tally.add("@u0:cairn.test", BULK, int(0.25 * space))
        return Pool.of(BUDGET, [replace(tally.holdings(0), members=40)])

    async with LocalCluster(tmp_path, shards=1, budget=BUDGET) as local:
        assert (await local.on_shard(0, hold)).assurance() > 8000


@pytest.mark.parametrize("is_let_in", [False, True])
async def test_a_large_backup_that_is_under_way_bars_no_small_write(
    tmp_path, monkeypatch, is_let_in
):
    """The shard has just heard of one that waits at another shard, and may have taken one too."""

    def hear(shard):
        tally, size = shard.local(Tally), BUDGET // ROW_COST // 8
        waiting = replace(tally.holdings(0), total=5 * size, bulk=2 * size, lendable=0.47)
        tally._heard, tally._pool = [waiting], Pool.of(BUDGET, [waiting])
        tally._heard_at = monotonic_s()
        tally.add(BEN, BULK, size * is_let_in)

    monkeypatch.setattr("cairn.accounts.pool.FRESH_S", 600)
    async with LocalCluster(tmp_path, shards=1, budget=BUDGET) as local:
        await local.on_shard(0, hear)
        await local.call(write_account_data, ADA, "", "small", blob(200))

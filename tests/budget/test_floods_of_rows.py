"""Each flood of lasting rows is charged to its owner, on both engines."""

import asyncio
from collections import Counter
from itertools import count

import pytest

from cairn.accounts import backups
from cairn.accounts.devices import NewDevice, remove_devices
from cairn.accounts.lifecycle import create_account
from cairn.accounts.pool import IN_FLOOR, LEAST_ASSURED_BYTES, LENT, UNREPORTED
from cairn.accounts.users import Account
from cairn.cluster.ownership import controller
from cairn.cluster.sealed import SealedTable, settle
from cairn.cluster.sealed.upkeep import live_bytes
from cairn.cluster.shard.budget_classes import ROW_COST
from cairn.cluster.shard.level import take_up_level
from cairn.cluster.shard.tables import TABLES
from cairn.protocol.errors import MatrixError
from cairn.rooms.compaction import growth
from cairn.rooms.compaction.surveying import stored_layers
from cairn.rooms.ephemeral import presence
from cairn.rooms.ephemeral.companions import SHARED
from cairn.rooms.ephemeral.receipts import add_receipt, receipts_after
from cairn.rooms.views.updates import Presence
from cairn.services.budget import owned, recounting
from cairn.services.budget.holdings import read_holdings
from cairn.services.budget.row_owners import WITH_MESSAGES
from tests.budget import floods, floods_of_repairs  # noqa: F401
from tests.budget.floods import BOB, BY_MEMBERS, IN_ROOMS, blob, noise
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, Branch, new_room, receive, say

BUDGET = 30_000_000
POOL = (1 + UNREPORTED) * (IN_FLOOR + LENT) * BUDGET
both_engines = pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])


@pytest.fixture(autouse=True)
def no_rest(monkeypatch):
    monkeypatch.setattr(recounting, "REST_FACTOR", 0)
    floods.RANDOM.seed(0)


@pytest.fixture
def no_tidying(monkeypatch):
    """Features' jobs would delete some of a flood's rows, at no fixed time."""
    kept = [job for job in controller.JOBS if job.step.__module__.startswith("cairn.cluster.s")]
    monkeypatch.setattr(controller, "JOBS", kept)


def table_bytes(shard):
    settle(shard)
    sealed = live_bytes(shard)
    return Counter(
        {
            number: sealed.get(table.name, 0)
            if isinstance(table, SealedTable)
            else sum(len(key) + len(value) for key, value in table.under(shard))
            for number, table in TABLES.items()
        }
    )


async def all_bytes(local):
    return sum([await local.on_shard(i, table_bytes) for i in range(local.shard_count)], Counter())


async def disk_cost(local):
    """Of all lasting rows that are never sealed, as the governor reckons it."""
    surveys = await local.cluster.call_all(owned.survey)
    compresses = await local.on_shard(0, lambda shard: shard.store.engine.COMPRESSES)
    return sum(sum(each.rows.stored(compresses)) for each in surveys)


async def members(local, number):
    users = [f"@u{each}:cairn.test" for each in range(number)]
    for user in users:
        await local.call(create_account, user, Account(0), "U", NewDevice("D", b"D", None, ""))
    return users


async def until_refused(local, flood, user):
    with pytest.raises(MatrixError) as refusal:
        for step in count():
            await flood(local.call, user, step)
    assert refusal.value.status in (400, 403, 413)


@both_engines
@pytest.mark.parametrize("flood", BY_MEMBERS)
async def test_members_together_stay_within_their_pool(tmp_path, engine, flood):
    async with LocalCluster(tmp_path, shards=3, engine=engine, budget=BUDGET) as local:
        bystander, *flooders = await members(local, 13)
        before, cost = await all_bytes(local), await disk_cost(local)
        await asyncio.gather(*(until_refused(local, flood, user) for user in flooders))
        assert BY_MEMBERS[flood] <= (await all_bytes(local) - before).keys()
        assured = len(flooders) * LEAST_ASSURED_BYTES * ROW_COST
        assert await disk_cost(local) - cost < POOL + assured
        await flood(local.call, bystander, 0)


async def test_large_writes_on_many_shards_at_once_do_not_take_the_same_space(tmp_path):
    keys = [backups.RoomKey("!a", str(n), (False, 0, 0), blob(7000)) for n in range(100)]
    async with LocalCluster(tmp_path, shards=12, budget=BUDGET) as local:
        for user in (users := await members(local, 24)):
            await local.call(backups.create_backup, user, "x", b"{}")
        calls = (local.call(backups.add_room_keys, user, 1, keys) for user in users)
        await asyncio.gather(*calls, return_exceptions=True)
        assert await disk_cost(local) < POOL


async def test_a_full_pool_outlasts_a_failover_and_a_deletion_frees_it(tmp_path):
    async def is_taken():
        key = backups.RoomKey("!a", "a", (False, 0, 0), blob(400_000))
        call = local.call(backups.add_room_keys, late, 1, [key])
        return not isinstance(*await asyncio.gather(call, return_exceptions=True), MatrixError)

    async with LocalCluster(tmp_path, budget=BUDGET) as local:
        late, *flooders = await members(local, 7)
        for user in flooders:
            await until_refused(local, floods.backed_up_keys, user)
        await local.call(backups.create_backup, late, "x", b"{}")
        for index in range(local.shard_count):
            await local.reopen(index)
        assert not await is_taken()
        assert any(flooders[0] in each.heaviest for each in await read_holdings(local.cluster, 1))
        for user in flooders:
            await local.call(backups.delete_backup, user, 1)
        await local.on_shard(0, backups.empty_discarded_backups)
        await eventually(is_taken)


async def test_full_key_backups_stop_no_devices_keys(tmp_path):
    async with LocalCluster(tmp_path, budget=2 * BUDGET) as local:
        for user in (users := await members(local, 6)):
            await until_refused(local, floods.backed_up_keys, user)
        for step in range(3):
            await floods.devices_and_keys(local.call, users[0], step)


async def test_a_first_report_is_taken_after_any_number_by_others(tmp_path):
    async with LocalCluster(tmp_path, budget=BUDGET) as local:
        bystander, *flooders = await members(local, 10)
        for user in flooders:
            await until_refused(local, floods.reports, user)
        await floods.reports(local.call, bystander, 0)


async def test_an_account_with_no_device_has_no_share(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(remove_devices, (await members(local, 3))[0], ["D"])
        assert [each.members for each in await read_holdings(local.cluster, 0)] == [2]


async def test_talk_in_threads_adds_little_to_the_floor(tmp_path):
    def measure(room):
        for _ in range(100):
            floods.threads(room)
            room.shard.pause()
        settle(room.shard)
        owned.survey(room.shard, 0)
        indexes = stored_layers(room.shard, 0)["state history and indexes"].sealed
        return indexes + room.shard.local(growth.Measurements)[room.room_id].row_bytes

    def work(shard):
        before = measure(room := counted_room(shard))  # By now its receipts are at their bound.
        return measure(room) - before

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, work) < 10_000


def counted_room(shard, version="12"):
    take_up_level(shard)
    receive(room := new_room(shard, version), Branch(room).member(BOB))
    settle(shard)
    growth.begin_counting(room)
    return room


@both_engines
@pytest.mark.parametrize("flood", IN_ROOMS)
async def test_a_room_is_charged_for_the_rows_that_it_gains(tmp_path, no_tidying, engine, flood):
    def measure(room):
        tables = table_bytes(room.shard)
        for table in WITH_MESSAGES:  # These are paid for by cutting the room, and are no floor.
            for key, _ in table.under(room.shard):
                table.delete(room.shard, key)
        rows = owned.survey(room.shard, 0).rows
        last = room.shard.local(growth.Measurements)[room.room_id]
        debts = sum(tables[number] for number in (129, 245, 470, 650) if engine == "sqlite")
        of_gaps = sum(tables[number] for number in (30, 510, 516))
        stored = sum(rows.stored(engine == "rocksdb")) + debts
        return tables, stored, last.row_bytes, of_gaps, last.size - last.row_bytes

    def work(shard):
        before = measure(room := counted_room(shard, flood.version))
        for _ in range(100):
            flood(room)
            shard.pause()
        return [new - old for old, new in zip(before, measure(room), strict=True)]

    settings = {"limits": {"rate": False}}
    async with LocalCluster(tmp_path, shards=1, engine=engine, settings=settings) as local:
        tables, gained, charged, of_gaps, sealed = await local.on_shard(0, work)
    assert IN_ROOMS[flood] <= tables.keys()
    assert charged > 0.6 * gained
    assert sealed >= 0.6 * of_gaps


async def test_a_frozen_room_takes_no_receipt_for_a_new_thread(tmp_path):
    def work(shard):
        event_id = say(room := counted_room(shard)).event.event_id
        growth.set_frozen(shard, room.room_id, True)
        floods.remote_receipts(room)
        with pytest.raises(MatrixError, match="frozen"):
            add_receipt(shard, room.room_id, ADA, "m.read", event_id, "$thread")
        add_receipt(shard, room.room_id, ADA, "m.read", event_id, "main")
        return [each.thread_id for each in receipts_after(room, 0, 10)]

    async with LocalCluster(tmp_path, shards=1) as local:
        assert await local.on_shard(0, work) == ["main"]


async def test_a_room_with_hardly_any_state_is_charged_too(tmp_path):
    def work(shard):
        receive(room := new_room(shard), Branch(room).member(BOB))
        for _ in range(4):
            for _ in range(50):
                floods.remote_receipts(room)
            owned.survey(shard, 0)
        return growth.floor_growth(room)

    async with LocalCluster(tmp_path, shards=1, settings={"limits": {"rate": False}}) as local:
        assert await local.on_shard(0, work) > 100 * 750


@both_engines
async def test_remote_users_store_few_long_statuses(tmp_path, engine):
    def work(shard):
        for number in range(1000):
            SHARED.put(shard, user := f"@u{number}:far.test", "!a", value=True)
            presence._receive_presence(shard, [Presence(0, user, "online", said := noise(1000), 1)])
            assert presence.read_presence(shard, user).status == said
        return table_bytes(shard)[223]

    async with LocalCluster(tmp_path, shards=1, engine=engine, budget=BUDGET) as local:
        assert await local.on_shard(0, work) < 2 * LEAST_ASSURED_BYTES

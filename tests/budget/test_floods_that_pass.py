"""Rows that no room pays for are small and go again, or stop growing, on both engines."""

import asyncio

import pytest

from cairn.accounts.devices import NewDevice
from cairn.accounts.lifecycle import create_account
from cairn.accounts.profiles import set_profile_field
from cairn.accounts.users import Account
from cairn.cluster.budget.reservations import LoanPending
from cairn.cluster.outbox import OUTBOX
from cairn.cluster.shard import receipts
from cairn.cluster.shard.tables import TABLES
from cairn.rooms.registry import require_room
from tests.budget.floods_that_pass import CAPPED, ENDS, MOST_BYTES, PASSING
from tests.budget.test_floods_of_rows import (
    BUDGET,
    both_engines,
    counted_room,
    no_rest,  # noqa: F401
    no_tidying,  # noqa: F401
    table_bytes,
)
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import expire_all, pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA

pytestmark = [both_engines, pytest.mark.usefixtures("no_tidying")]
STEPS, MOST_BYTES_A_STEP, DAY_S = 100, 4000, 86_400


@pytest.fixture
async def local(tmp_path, engine):
    options = {"engine": engine, "budget": BUDGET, "settings": {"limits": {"rate": False}}}
    async with LocalCluster(tmp_path, shards=1, **options) as local:
        await local.call(create_account, ADA, Account(0), "Ada", NewDevice("D", b"D", None, ""))
        yield local


async def stored(local, tables):
    """Once the shard's messages to itself have arrived."""
    await eventually(lambda: local.on_shard(0, lambda shard: not any(OUTBOX.under(shard))))
    sizes = await local.on_shard(0, table_bytes)
    return sum(sizes[table] for table in tables)


async def in_room(local, room_id, step, times=1):
    def work(shard):
        left = times
        while left:
            try:
                step(require_room(shard, room_id))
                left -= 1
            except LoanPending:
                shard.wait(asyncio.sleep(0.01))
            shard.pause()

    await local.on_shard(0, work)


@pytest.mark.parametrize("flood", PASSING)
async def test_a_flood_is_small_and_goes(local, monkeypatch, flood):
    def last_step(room):
        flood(room)
        assert all(next(TABLES[table].under(room.shard), None) for table in tables)

    room_id = await local.on_shard(0, lambda shard: counted_room(shard, flood.version).room_id)
    before = await stored(local, tables := PASSING[flood])
    await in_room(local, room_id, flood, STEPS)
    await in_room(local, room_id, last_step)
    assert await stored(local, tables) - before < STEPS * MOST_BYTES_A_STEP
    for days in 31, 62:
        pass_time(monkeypatch, days * DAY_S)
        await in_room(local, room_id, ENDS.get(flood, bool))
        await local.on_shard(0, expire_all)
    assert await stored(local, tables) <= before


@pytest.mark.parametrize("flood", CAPPED)
async def test_a_flood_stops_growing(local, flood):
    room_id = await local.on_shard(0, lambda shard: counted_room(shard).room_id)
    await in_room(local, room_id, flood, 2 * STEPS)
    assert all([await stored(local, [table]) for table in CAPPED[flood]])
    assert await stored(local, CAPPED[flood]) < MOST_BYTES[flood]


async def test_the_replies_to_commands_go(local, monkeypatch):
    monkeypatch.setattr(receipts, "GENERATION_S", DAY_S)
    for number in range(STEPS):
        await local.call(set_profile_field, ADA, "a", b"%d" % number)
    assert 0 < await stored(local, [2]) < STEPS * MOST_BYTES_A_STEP
    monkeypatch.setattr(receipts, "GENERATION_S", 0)
    for _ in range(3):
        await local.on_shard(0, receipts.expire_replies)
    assert not await stored(local, [2])

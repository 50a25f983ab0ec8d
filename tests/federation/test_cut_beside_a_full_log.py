"""A cut copies the events that are still in the outbound log, but no more than its share holds."""

import asyncio
from contextlib import suppress
from types import SimpleNamespace

import pytest

from cairn.cluster.budget.reservations import most_for_one
from cairn.cluster.shard.budget_classes import OUTBOUND
from cairn.rooms.compaction.causes import compact_one_room
from cairn.rooms.outbox import outbound_log, publishing  # noqa: F401 - It fills the log.
from cairn.rooms.outbox.lanes import LANES
from cairn.rooms.outbox.outbound_log import ROWS, OutboundLog
from cairn.rooms.outbox.outbound_rows import Cursor, Progress
from cairn.rooms.registry import require_room
from cairn.runtime.errors import Unavailable
from tests.budget.floods import noise
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch, new_room, receive, say


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path, shards=1, budget=30_000_000) as local:
        yield local


def report(shard, behind):
    """As a sender does. Gives whether it is told to write servers off."""
    log = shard.local(OutboundLog)
    return log.acknowledge("front", Progress(1, 0, Cursor(log.head, behind))) > 0


def talk(shard):
    receive(room := new_room(shard), Branch(room).member("@bob:away.test"))
    for _ in range(60):
        shard.pause() or say(room, noise(30_000))
    log, sender = shard.local(OutboundLog), SimpleNamespace(is_open=True, notify=lambda *_: None)
    log.subscribe("front", sender, 1, (1 << LANES) - 1, log.head)
    assert not report(shard, {"away.test": 0})
    return room.room_id


def is_within_share(shard):
    stored = sum(len(row) for _, row in ROWS.table.under(shard))
    return stored < most_for_one(shard, OUTBOUND) + 150_000


def cut(shard, room_id):
    with suppress(Unavailable):
        compact_one_room(shard, room_id, None, None, False)
    return require_room(shard, room_id).head.cut > 0


async def test_it_waits_until_the_server_is_written_off(local, monkeypatch):
    monkeypatch.setattr(outbound_log, "TRIM_POLLS", 10**9)
    room_id = await local.on_shard(0, talk)
    cutting = asyncio.create_task(local.on_shard(0, lambda shard: cut(shard, room_id)))
    await eventually(lambda: local.on_shard(0, lambda shard: report(shard, {"away.test": 0})))
    assert await local.on_shard(0, is_within_share) and not cutting.done()
    await local.on_shard(0, lambda shard: report(shard, {}))
    assert await cutting


async def test_it_is_put_off_if_the_log_stays_full(local, monkeypatch):
    monkeypatch.setattr(outbound_log, "TRIM_POLLS", 2)
    room_id = await local.on_shard(0, talk)
    for _ in range(8):
        assert not await local.on_shard(0, lambda shard: cut(shard, room_id))
        assert await local.on_shard(0, is_within_share)

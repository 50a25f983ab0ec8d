"""Queued reads wait for a front that has not taken their replies, and for no other reply."""

import asyncio

import pytest

from cairn.cluster import admission_queue as queue
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.net.rpc.connection import CONGESTED_BYTES, Connection
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

LARGE = 8 * CONGESTED_BYTES
RAN: list[tuple[str, Connection]] = []


@operation("test.unqueued_reply")
def unqueued(shard: Shard, index: int, name: str, size: int) -> bytes:
    RAN.append((name, shard.call.caller))
    return bytes(size)


@operation("test.queued_reply")
def queued(shard: Shard, index: int, name: str, size: int) -> bytes:
    return unqueued.function(shard, index, name, size)


@pytest.fixture
async def local(tmp_path, monkeypatch):
    RAN.clear()
    policy = queue.Policy(queue.READS, 600, lambda _, name, __: queue.Ticket(name))
    monkeypatch.setitem(queue.HELD, queued.name, policy)
    monkeypatch.setattr("cairn.net.rpc.connection.SILENT_PINGS", 1000)
    async with LocalCluster(tmp_path, shards=1, settings={"failover": {"timeout": "10m"}}) as local:
        await local.call(unqueued, 0, "", 0)
        yield local


async def behind_a_reply_of(local, large):
    """Gives whether a read ran while the front took nothing."""
    [reads] = [each.worker._queues[queue.READS] for each in local.running.values()]
    links = [each._transport for each in local.cluster.dialer.connections.values()]
    for link in links:
        link.pause_reading()
    first = asyncio.create_task(local.call(large, 0, "@heavy", LARGE))
    await eventually(lambda: RAN[0][1]._transport.get_write_buffer_size() > CONGESTED_BYTES, 60)
    second = asyncio.create_task(local.call(queued, 0, "@light", 1))
    await eventually(lambda: len(RAN) == 3 or reads._waiting_weight, 60)
    has_run = len(RAN) == 3
    for link in links:
        link.resume_reading()
    assert [len(await first), len(await second)] == [LARGE, 1]
    return has_run


async def test_a_reply_that_is_in_no_queue_holds_up_no_read(local):
    assert await behind_a_reply_of(local, unqueued)


async def test_a_reads_own_reply_holds_up_the_next_until_it_is_taken(local):
    assert not await behind_a_reply_of(local, queued)

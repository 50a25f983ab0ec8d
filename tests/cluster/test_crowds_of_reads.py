"""However many reads are offered, few run at once, members take turns, and abandoned ones stop."""

import asyncio
import time
from collections import Counter

import pytest

from cairn.cluster import admission_queue as queue
from cairn.cluster.deployment.health import Health
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from tests.rigs.local import LocalCluster

WINDOW, CEILING = 32, 128
INSIDE, MAY_END = Counter(), set()


@operation("test.long_read")
def long_read(shard: Shard, index: int, member: str, is_blocked: bool = False) -> None:
    INSIDE[member] += 1
    try:
        while member not in MAY_END:
            if is_blocked:
                shard.wait(asyncio.sleep(3600))
            time.sleep(0.001)
            shard.pause()
    finally:
        INSIDE[member] -= 1


@operation("test.read_page")
def read_page(shard: Shard, index: int, member: str) -> None:
    time.sleep(0.001)


async def until(condition):
    async with asyncio.timeout(60):
        while not condition():
            await asyncio.sleep(0.01)


@pytest.fixture
async def local(tmp_path, monkeypatch):
    policy = queue.Policy(queue.READS, 60, lambda _, member, *rest: queue.Ticket(member))
    for held in long_read, read_page:
        monkeypatch.setitem(queue.HELD, held.name, policy)
    monkeypatch.setattr(queue, "OVERLOADED_AFTER_S", 1.5)
    INSIDE.clear()
    MAY_END.clear()
    async with LocalCluster(tmp_path) as local:
        local.tasks = []
        yield local
        for task in local.tasks:
            task.cancel()


def offer(local, members, is_blocked=False):
    local.tasks += [asyncio.create_task(local.call(long_read, 0, m, is_blocked)) for m in members]


def overloads(local):
    return Health(None, {}, local.cluster.view).overloads()


async def test_the_bound_holds_over_long_reads_and_the_status_tells_of_the_wait(local):
    offer(local, members := list(map(str, range(200))))
    await until(lambda: overloads(local))
    assert INSIDE.total() == WINDOW
    assert "shards 0 on w0" in overloads(local)[0]
    MAY_END.update(members)
    await asyncio.gather(*local.tasks)
    await until(lambda: not overloads(local))


async def test_one_members_reads_keep_no_other_member_out(local):
    offer(local, ["greedy"] * 200)
    await until(INSIDE.total)
    MAY_END.add("modest")
    await asyncio.wait_for(local.call(long_read, 0, "modest"), 30)
    assert INSIDE["greedy"] <= 4


async def test_reads_that_are_given_up_stop(local):
    offer(local, map(str, range(100)))
    await until(lambda: INSIDE.total() >= WINDOW)
    for task in local.tasks:
        task.cancel()
    await until(lambda: not INSIDE.total())


async def test_blocked_reads_are_bounded_and_keep_no_other_shard_out(local):
    offer(local, map(str, range(300)), is_blocked=True)
    await until(lambda: overloads(local))
    assert INSIDE.total() <= CEILING // 2
    MAY_END.add("elsewhere")
    await asyncio.wait_for(local.call(long_read, 1, "elsewhere"), 30)


async def test_a_shard_that_closes_gives_its_places_back(local):
    offer(local, map(str, range(CEILING // 2)), is_blocked=True)
    await until(lambda: INSIDE.total() == CEILING // 2)
    await local.reopen(0)
    MAY_END.add("later")
    await asyncio.wait_for(local.call(long_read, 0, "later"), 30)


async def test_reads_of_several_calls_end_before_the_whole_crowd_has_begun(local, monkeypatch):
    def ticket_of(index, member):
        return queue.Ticket(
            member, queue.Stage.FOLLOW_UP if member in begun else queue.Stage.OPENING
        )

    async def read(member):
        for _ in range(3):
            await local.call(read_page, 0, member)
            begun.add(member)
        return len(begun)

    begun = set()
    monkeypatch.setitem(queue.HELD, read_page.name, queue.Policy(queue.READS, 60, ticket_of))
    assert min(await asyncio.gather(*map(read, map(str, range(400))))) < 300

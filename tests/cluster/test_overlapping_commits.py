"""Batches of one shard that are sent before the ones they were built on have landed."""

import asyncio
import random

import pytest

from cairn.cluster import directory
from cairn.cluster.commit import committer
from cairn.cluster.ownership import controller
from cairn.runtime.errors import Unavailable
from cairn.runtime.scheduler import TURN_S
from cairn.storage.log import Change
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


class Flight:
    """A commit of records, which the test applies and answers when it likes."""

    def __init__(self, log, changes):
        self.log, self.changes = log, changes
        self.reply = asyncio.get_running_loop().create_future()

    async def apply(self):
        self.outcomes = await self.log.commit(self.changes)
        return all(self.outcomes)

    def answer(self):
        self.reply.set_result(self.outcomes)

    def lose(self):
        self.reply.set_exception(Unavailable("The reply was lost"))


class Tower:
    def __init__(self, local):
        self.flights = asyncio.Queue()
        self._log, self._link = local.log, local.running["w0"].link
        self._commit, self._link.commit = self._link.commit, self._hold

    def open(self):
        self._link.commit = self._commit

    async def next(self):
        return await asyncio.wait_for(self.flights.get(), 30)

    async def _hold(self, changes):
        if not any(key.startswith(b"r/") for change in changes for key, _ in change.put):
            return await self._commit(changes)
        self.flights.put_nowait(flight := Flight(self._log, changes))
        return await flight.reply


def add(shard, amount):
    return shard.run(lambda: ledger.add.function(shard, "a", amount))


@pytest.fixture
async def local(tmp_path, monkeypatch):
    monkeypatch.setattr(controller, "JOBS", [])  # So that every commit is the test's own.
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.call(ledger.add, "a", 0)
        yield local


async def two_in_flight(local):
    shard, tower = await local.shard(0), Tower(local)
    replies = [add(shard, 1)]
    first = await tower.next()
    replies.append(add(shard, 10))
    second = await tower.next()
    tower.open()
    return first, second, replies


async def restored_balance(local):
    await local.crash("w0", erase=True)
    await local.start_worker("w0")
    return await local.call(ledger.balance, "a")


async def test_a_later_batch_is_not_answered_before_an_earlier_one(local):
    first, second, replies = await two_in_flight(local)
    assert await first.apply()
    assert await second.apply()
    second.answer()
    await asyncio.sleep(0.1)
    assert not any(reply.done() for reply in replies)
    first.answer()
    assert await asyncio.gather(*replies) == [1, 11]


async def test_a_batch_that_overtakes_is_refused_and_sent_again(local):
    first, second, replies = await two_in_flight(local)
    assert not await second.apply()
    assert await first.apply()
    second.answer()
    first.answer()
    assert await asyncio.gather(*replies) == [1, 11]
    assert await restored_balance(local) == 11


async def test_a_lost_reply_is_explained_by_the_head_of_a_later_batch(local):
    first, second, replies = await two_in_flight(local)
    assert await first.apply()
    assert await second.apply()
    first.lose()
    second.lose()
    assert await asyncio.gather(*replies) == [1, 11]


async def test_a_new_tenure_fences_every_batch_in_flight(local):
    first, second, replies = await two_in_flight(local)
    assert await first.apply()
    deposed = directory.encode(directory.Tenure(1000))
    await local.log.commit([Change(put=[(directory.tenure_key(0), deposed)])])
    assert not await second.apply()
    first.lose()
    second.answer()
    for reply in replies:
        with pytest.raises(Unavailable):
            await reply
    assert await local.call(ledger.balance, "a") == 1


async def test_no_more_than_two_rounds_are_in_flight(local):
    shard, tower = await local.shard(0), Tower(local)
    replies, flights = [], []
    for amount in (1, 10):
        replies.append(add(shard, amount))
        flights.append(await tower.next())
    replies.append(add(shard, 100))
    await asyncio.sleep(0.1)
    assert tower.flights.empty()
    tower.open()
    for flight in flights:
        await flight.apply()
        flight.answer()
    assert await asyncio.gather(*replies) == [1, 11, 111]


async def test_a_read_waits_for_the_newest_batch_that_it_saw(local):
    first, second, replies = await two_in_flight(local)
    shard = await local.shard(0)
    read = shard.run(lambda: ledger.balance.function(shard, "a"))
    await first.apply()
    first.answer()
    assert await replies[0] == 1
    await asyncio.sleep(0.1)
    assert not read.done()
    await second.apply()
    second.answer()
    assert await read == 11


async def test_an_operation_that_pauses_is_one_commit_unless_it_is_long(local, monkeypatch):
    owned = local.running["w0"].worker.controllers[0].owned

    def work(shard, last_step):
        for _ in range(3):
            ledger.add.function(shard, "a", 1)
            shard.pause()
            shard.wait(asyncio.sleep(2 * TURN_S))
        shard.wait(last_step)
        return owned.sequence

    before = owned.sequence
    with monkeypatch.context() as patch:
        patch.setattr(committer, "LINGER_S", 60.0)
        assert await local.on_shard(0, lambda shard: work(shard, asyncio.sleep(0))) == before
    before = owned.sequence
    landing = eventually(lambda: owned.sequence > before)
    assert await local.on_shard(0, lambda shard: work(shard, landing)) > before


@pytest.mark.parametrize("seed", range(3))
async def test_any_delays_and_losses_leave_each_write_once_and_in_order(local, seed, monkeypatch):
    monkeypatch.setattr(directory, "RETRY_S", 0.002)
    rng, shard, tower = random.Random(seed), await local.shard(0), Tower(local)

    async def fly(flight):
        is_lost_early = rng.random() < 0.1
        if is_lost_early:
            flight.lose()
        await asyncio.sleep(rng.random() * (0.05 if is_lost_early else 0.01))
        await flight.apply()
        await asyncio.sleep(rng.random() * 0.01)
        if not is_lost_early:
            flight.lose() if rng.random() < 0.1 else flight.answer()

    async def direct():
        async with asyncio.TaskGroup() as flying:
            while True:
                flying.create_task(fly(await tower.flights.get()))

    directing, replies = asyncio.create_task(direct()), []
    for _ in range(150):
        replies.append(add(shard, 1))
        await asyncio.sleep(rng.random() * 0.006)
    assert await asyncio.gather(*replies) == list(range(1, 151))
    tower.open()
    directing.cancel()
    assert await restored_balance(local) == 150


async def test_a_shard_whose_batch_cannot_be_cut_holds_up_no_other(tmp_path, monkeypatch):
    def fail():
        raise OSError("The engine cannot be read")

    monkeypatch.setattr(controller, "JOBS", [])
    async with LocalCluster(tmp_path, shards=3) as local:
        first, broken, last = shards = [await local.shard(index) for index in range(3)]
        broken.before_batch = fail
        replies = asyncio.gather(*(add(shard, 1) for shard in shards), return_exceptions=True)
        outcomes = await asyncio.wait_for(replies, 30)
        assert isinstance(outcomes[1], Unavailable)
        assert first.is_open and last.is_open and not broken.is_open

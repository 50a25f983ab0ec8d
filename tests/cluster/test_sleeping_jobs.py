"""A job sleeps while nothing is due, and misses nothing that becomes due."""

import asyncio
from math import inf
from types import SimpleNamespace

import pytest

from cairn.accounts.backups import DISCARDED
from cairn.accounts.joins import BEGUN, begin_join
from cairn.cluster.ownership import controller
from cairn.cluster.shard import lifetimes, receipts, timetable
from cairn.cluster.shard.operations import Job
from cairn.rooms import upkeep
from cairn.rooms.registry import OpenRooms, peek_head, require_room
from cairn.runtime.tasks import Tasks
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import Branch, new_room, receive


class Chore:
    """Due every ten seconds, on a clock of its own."""

    def __init__(self, monkeypatch, step):
        self.now, self.ran_at = 0, []
        monkeypatch.setattr(timetable, "monotonic_s", lambda: self.now)
        self.timetable = timetable.Timetable(SimpleNamespace(tasks=Tasks()))

        async def run():
            self.ran_at.append(self.now)
            return step(self)

        self.timetable.add(run, 10.0, key=self)

    async def run_until(self, end):
        await asyncio.sleep(0)
        while self.now < end:
            self.now += 1
            self.timetable.tick(self.now)
            await asyncio.sleep(0)
        return self.ran_at


async def test_a_woken_chore_keeps_to_its_beat(monkeypatch):
    chore = Chore(monkeypatch, lambda _: inf)
    assert await chore.run_until(103) == [0]
    chore.timetable.wake(chore)
    assert await chore.run_until(200) == [0, 110]


@pytest.mark.parametrize(("sleep_s", "runs"), [(25, [0, 25]), (1, [0, 10, 20, 30])])
async def test_a_chore_sleeps_for_at_least_its_interval(monkeypatch, sleep_s, runs):
    assert await Chore(monkeypatch, lambda _: sleep_s).run_until(30) == runs


async def test_work_that_comes_during_a_run_is_not_slept_through(monkeypatch):
    def step(chore):
        if not chore.now:
            chore.timetable.wake(chore)
        return inf

    assert await Chore(monkeypatch, step).run_until(100) == [0, 10]


async def test_a_chore_that_fails_stays_awake(monkeypatch):
    assert await Chore(monkeypatch, lambda chore: inf / chore.now).run_until(100) == [0, 10]


async def test_a_row_wakes_its_queues_job_and_a_new_owner_finds_it(tmp_path, monkeypatch):
    seen = []

    def look(shard):
        seen.append(len(list(DISCARDED.under(shard))))

    def is_asleep(shard):
        chore = shard.local(timetable.Timetable)._chores[look]
        return chore.rested_at < chore.due_at == inf

    monkeypatch.setattr(controller, "JOBS", [Job(look, 0.25, False, DISCARDED.table)])
    async with LocalCluster(tmp_path, shards=1) as local:
        await eventually(lambda: local.on_shard(0, is_asleep))
        await local.on_shard(0, lambda shard: DISCARDED.put(shard, "@a", 1, value=True))
        await eventually(lambda: seen[-2:] == [1, 1])
        await local.reopen(0)
        seen.clear()
        await eventually(lambda: seen[-2:] == [1, 1])
        await local.on_shard(0, lambda shard: DISCARDED.delete(shard, "@a", 1))
        await eventually(lambda: local.on_shard(0, is_asleep))


async def test_a_table_is_read_only_when_its_oldest_row_is_due(tmp_path, monkeypatch):
    sweeps, sweep = [], lifetimes.sweep
    monkeypatch.setattr(controller, "JOBS", [])
    monkeypatch.setattr(lifetimes, "sweep", lambda *args: sweeps.append(1) or sweep(*args))

    def work(shard):
        sweeper = lifetimes._Sweeper(shard, BEGUN.table)

        def look(minute, joined=None):
            pass_time(monkeypatch, minute * 60)
            if joined:
                begin_join(shard, "@ada:cairn.test", joined, [])
            return round(sweeper.sweep_if_due() / 60, 0), len(sweeps), len(list(BEGUN.under(shard)))

        assert look(0) == (inf, 0, 0)
        assert look(0, "!a") == (60, 1, 1)
        assert look(40, "!b") == (20, 1, 2)
        assert look(61) == (39, 2, 1)
        assert look(101) == (inf, 3, 0)
        assert look(110, "!c") == (51, 3, 1)
        assert look(171) == (inf, 4, 0)

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


async def test_a_reply_that_ends_a_long_sleep_is_kept_for_a_generation(tmp_path, monkeypatch):
    clock = [0.0]
    monkeypatch.setattr(controller, "JOBS", [])
    monkeypatch.setattr(receipts, "monotonic_s", lambda: clock[0])

    async def is_kept_at(now_s):
        clock[0] = now_s
        await local.on_shard(0, receipts.expire_replies)
        return await local.on_shard(0, lambda shard: any(receipts.REPLIES.under(shard)))

    async with LocalCluster(tmp_path, shards=1) as local:
        assert not await is_kept_at(0)
        for start_s in (1000, 2000):
            await local.call(ledger.add, "a", 1)
            assert [await is_kept_at(start_s + s) for s in (0, 119, 120)] == [True, True, False]


@pytest.mark.parametrize("is_closed", [False, True])
async def test_extremities_are_merged_after_a_write_or_a_read(tmp_path, monkeypatch, is_closed):
    def fork(shard):
        room = new_room(shard)
        receive(room, *[Branch(room).say(body=str(n)) for n in range(30)])
        assert upkeep._count_tips(room) == 30
        return room.room_id

    def sleeps_with_no_open_room(shard):
        shard.local(OpenRooms).recent.clear()
        chore = shard.local(timetable.Timetable)._chores[upkeep.merge_extremities]
        return chore.due_at + 2 * timetable.TICK_S < timetable.monotonic_s()

    def is_merged(shard):
        head = peek_head(shard, room_id)
        return len(head.tips) + sum(each.count for each in head.parked) <= upkeep.MAX_CITED_PARENTS

    # Alone, since another job's write would wake it.
    alone = [job for job in controller.JOBS if job.step is upkeep.merge_extremities]
    monkeypatch.setattr(controller, "JOBS", alone)
    async with LocalCluster(tmp_path, shards=1) as local:
        with monkeypatch.context() as patch:
            patch.setattr(upkeep, "merge", lambda room: None)
            if is_closed:
                room_id = await local.on_shard(0, fork)
            await eventually(lambda: local.on_shard(0, sleeps_with_no_open_room))
        if is_closed:
            await local.on_shard(0, lambda shard: require_room(shard, room_id))
        else:
            room_id = await local.on_shard(0, fork)
        await eventually(lambda: local.on_shard(0, is_merged))

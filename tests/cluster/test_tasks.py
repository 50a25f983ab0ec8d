"""Durable tasks are tried until they succeed, by whichever front is in charge."""

import asyncio
from collections import Counter
from types import SimpleNamespace

from cairn.api.admin.tasks import list_tasks
from cairn.cluster.duties import Duties
from cairn.cluster.shard.ages import save_clock
from cairn.cluster.tasks import queue, runner
from cairn.cluster.tasks.queue import Task, add_task, pending_tasks
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.services.push.notifier import Notifier
from cairn.services.push.pushers import PUSHERS
from cairn.services.rooms import account_changes
from tests.rigs.local import LocalCluster
from tests.rigs.time_passing import pass_time
from tests.rigs.waiting import eventually

ADA = "@ada:cairn.test"


def start_front(local):
    front = SimpleNamespace(tasks=Tasks(), cluster=local.cluster, feeds=local.feeds)
    front.is_in_charge, front.service = lambda _: True, lambda kind: kind(front)
    runner.TaskRunner(front)
    return front


async def listed(local):
    request = SimpleNamespace(front=SimpleNamespace(cluster=local.cluster))
    return (await list_tasks(request))["tasks"]


async def test_a_task_that_meets_a_bug_is_shown_and_tried_again(tmp_path, monkeypatch):
    seen = []

    async def run(front, task):
        (stored,) = await front.cluster.call(pending_tasks, 0, 0)
        seen.append((stored.failures, stored.error))
        if len(seen) < 3:
            raise ValueError("a bug")

    monkeypatch.setitem(runner._RUNNERS, "test", run)
    monkeypatch.setattr(runner, "RETRIES", Backoff(0, 0))
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: add_task(shard, Task("test", "@ada:cairn.test")))
        await local.reopen(0)
        front = start_front(local)

        async def is_done():
            return not await local.call(pending_tasks, 0, 0)

        await eventually(is_done)
        front.tasks.cancel()
    assert seen == [(0, ""), (1, "a bug"), (2, "a bug")]


async def test_a_stored_back_off_outlasts_its_owner(tmp_path, monkeypatch):
    tries, hour_ms, began_ms = [], 3_600_000, now_ms()

    async def run(front, task):
        tries.append(task.failures)
        if task.failures < 2:
            raise Unavailable("no answer")

    async def scheduled():
        return [task for task in await listed(local) if "due_ts" in task and task["failures"]]

    async def is_done():
        return not await listed(local)

    monkeypatch.setitem(runner._RUNNERS, "test", run)
    monkeypatch.setitem(runner._STORED_RETRIES, "test", Backoff(3600, 86_400))
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: queue.schedule_task(shard, Task("test", ADA)))
        front = start_front(local)
        for failures, hour in ((1, 1), (2, 3)):
            [task] = await eventually(scheduled)
            assert (task["failures"], task["error"]) == (failures, "no answer")
            assert round((task["due_ts"] - began_ms) / hour_ms) == hour
            sleep_s = await local.on_shard(0, queue.start_due_tasks)
            assert (round(sleep_s / 3600), len(tries)) == (failures, failures)
            pass_time(monkeypatch, hour * 3600)
            await local.on_shard(0, save_clock)
            await local.reopen(0)
            await eventually(lambda failures=failures: len(tries) > failures)
        await eventually(is_done)
        front.tasks.cancel()
    assert tries == [0, 1, 2]


async def test_a_flood_of_due_tasks_holds_up_no_other_kind_and_none_is_lost(tmp_path):
    def work(shard):
        for kind in ["flood"] * 100 + ["other"]:
            queue.schedule_task(shard, Task(kind, ADA))
        for expected in ({"flood": 64, "other": 1}, {"flood": 36}, {}):
            queue.start_due_tasks(shard)
            pending = pending_tasks(shard, 0, 0)
            assert Counter(task.kind for task in pending) == expected
            for task in pending:
                queue.finish_task(shard, ADA, task.number)

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, work)


async def test_an_admin_sees_how_many_rooms_a_task_has_done(tmp_path):
    seen = set()

    async def visit(room_id):
        seen.update((task.get("done"), task.get("total")) for task in await listed(local))

    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: add_task(shard, Task("test", ADA)))
        [task] = await local.call(pending_tasks, 0, 0)
        await account_changes._in_each(local, task, [f"!{n}" for n in range(70)], visit)
    assert seen == {(None, None), (32, 70), (64, 70)}


async def test_a_duty_follows_the_shards_of_which_its_front_is_in_charge():
    ours, running, failures = {0, 1}, set(), [ValueError()]

    async def duty(index):
        if failures:
            raise failures.pop()
        running.add(index)
        try:
            await asyncio.Event().wait()
        finally:
            running.remove(index)

    cluster = SimpleNamespace(shard_count=3, on_view=[])
    front = SimpleNamespace(tasks=Tasks(), cluster=cluster, is_in_charge=ours.__contains__)
    Duties(front).add(duty)
    await eventually(lambda: running == {0, 1})
    ours ^= {0, 2}
    cluster.on_view[0]()
    await eventually(lambda: running == {1, 2})
    front.tasks.cancel()


async def test_a_front_that_lost_a_shard_while_following_it_starts_its_pushers_later(
    tmp_path, monkeypatch
):
    snapshots = []

    def on_users(self, key, users, is_first):
        snapshots.append(key in self._running and bool(users))

    monkeypatch.setattr(Notifier, "_on_users", on_users)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: PUSHERS.put(shard, "@ada:cairn.test", value=[]))
        front = SimpleNamespace(cluster=local.cluster, feeds=local.feeds, service=lambda _: set())
        notifier = Notifier(front)
        duty = asyncio.create_task(notifier._follow(0))
        await asyncio.sleep(0)
        duty.cancel()
        await eventually(lambda: len(snapshots) == 2)
        assert not any(snapshots)
        duty = asyncio.create_task(notifier._follow(0))
        await eventually(lambda: any(snapshots))
        duty.cancel()

"""Durable tasks are tried until they succeed, by whichever front is in charge."""

import asyncio
from types import SimpleNamespace

from cairn.cluster.duties import Duties
from cairn.cluster.tasks import runner
from cairn.cluster.tasks.queue import Task, add_task, pending_tasks
from cairn.runtime.backoff import Backoff
from cairn.runtime.tasks import Tasks
from cairn.services.push.notifier import Notifier
from cairn.services.push.pushers import PUSHERS
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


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
        front = SimpleNamespace(tasks=Tasks(), cluster=local.cluster, feeds=local.feeds)
        front.is_in_charge, front.service = lambda _: True, lambda kind: kind(front)
        runner.TaskRunner(front)

        async def is_done():
            return not await local.call(pending_tasks, 0, 0)

        await eventually(is_done)
        front.tasks.cancel()
    assert seen == [(0, ""), (1, "a bug"), (2, "a bug")]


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

    cluster = SimpleNamespace(shard_count=3)
    front = SimpleNamespace(tasks=Tasks(), cluster=cluster, is_in_charge=ours.__contains__)
    Duties(front).add(duty)
    await eventually(lambda: running == {0, 1})
    ours ^= {0, 2}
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

"""What a failover or a stop normally causes is not logged as an error."""

import asyncio
import gc
import os
import warnings
from functools import partial
from types import SimpleNamespace

import pytest

from cairn.cluster.budget.reservations import no_room
from cairn.cluster.client import Cluster
from cairn.cluster.directory import Seat, View
from cairn.cluster.sealed import settle
from cairn.cluster.sealed.cache import BLOCKS, NEW_BLOBS
from cairn.cluster.shard.blobs import listed_blobs
from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.shard import Call
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import TaskRunner
from cairn.move import source
from cairn.net.rpc.peers import Dialer
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.logs.grouping import GroupRead, SameTurnRead
from tests.rigs.local import LocalCluster
from tests.storage.test_sealed_tables import PLAIN


async def test_measuring_while_a_shard_has_no_owner_leaves_no_call_unawaited():
    cluster = Cluster("", 2, Dialer(None))
    cluster.view, cluster.address_of = View({}, [Seat("unix:none"), Seat("")]), str
    with warnings.catch_warnings(record=True) as caught:
        warnings.simplefilter("always")
        with pytest.raises(Unavailable):
            await source.measure(cluster)
        gc.collect()
    assert [each for each in caught if "Dialer.call" in str(each.message)] == []


async def test_a_deposed_owner_does_not_call_a_blob_missing(tmp_path, monkeypatch):
    monkeypatch.setattr(BLOCKS.memory, "limit_bytes", 0)
    monkeypatch.setattr(NEW_BLOBS.memory, "limit_bytes", 0)
    async with LocalCluster(tmp_path, shards=1) as local:
        await local.on_shard(0, lambda shard: PLAIN.put(shard, b"key", os.urandom(100)))
        await local.on_shard(0, settle)
        await local.vault.delete(list(await local.on_shard(0, listed_blobs)))

        def read_on_waking(shard):
            with monkeypatch.context() as patch, pytest.raises(Unavailable):
                patch.setattr(shard, "host", SimpleNamespace(vault=local.vault, has_lease=bool))
                PLAIN.get(shard, b"key")

        await local.on_shard(0, read_on_waking)


async def test_tasks_of_one_user_may_be_cancelled_in_any_order(caplog):
    runner, tasks = object.__new__(TaskRunner), Tasks()
    runner._front, runner._last = SimpleNamespace(tasks=tasks), {}
    runner._slots, runner._run = asyncio.Semaphore(), lambda *_: asyncio.Event().wait()
    started = []
    for _ in range(2):
        runner._start(Task("kind", "@ada:cairn.test"))
        started += runner._last.values()
    await asyncio.sleep(0)
    for task in reversed(started):
        task.cancel()
        await asyncio.wait([task])
    assert "KeyError" not in caplog.text


async def test_background_work_that_is_refused_for_space_only_waits(caplog):
    async def refused():
        raise no_room(WORKING, "b.test")

    await asyncio.wait([Tasks().spawn(refused())])
    assert "Traceback" not in caplog.text


@pytest.mark.parametrize("kind", ["operation", "call", "effect"])
async def test_a_closing_shard_leaves_no_error_unread(tmp_path, caplog, kind):
    async def call():
        await is_closed.wait()
        raise Unavailable("No owner")

    def work(shard):
        asyncio.get_running_loop().call_soon(shard.host.give_up, shard, Unavailable("It moves"))
        asyncio.get_running_loop().call_soon(is_closed.set)
        started = asyncio.ensure_future(call()) if kind == "call" else shard.run(lambda: None)
        started.add_done_callback(lambda _: has_ended.set())
        shard.call.effects.append(started) if kind == "effect" else shard.wait(started)

    is_closed, has_ended = asyncio.Event(), asyncio.Event()
    async with LocalCluster(tmp_path, shards=1) as local:
        shard = await local.on_shard(0, lambda shard: shard)
        shard.start(Call(partial(work, shard), lambda *_: None))
        await has_ended.wait()
    gc.collect()
    assert "never retrieved" not in caplog.text


@pytest.mark.parametrize("kind", [GroupRead, SameTurnRead])
async def test_a_shared_read_that_fails_after_its_caller_has_left(caplog, kind):
    async def read(spans):
        has_begun.set()
        await may_fail.wait()
        asyncio.current_task().add_done_callback(lambda _: has_ended.set())
        raise Unavailable("The log is away")

    has_begun, may_fail, has_ended = (asyncio.Event() for _ in range(3))
    reads = kind(SimpleNamespace(read=read) if kind is GroupRead else read)
    caller = asyncio.create_task(reads.read([]))
    await has_begun.wait()
    caller.cancel()
    await asyncio.wait([caller])
    del caller
    may_fail.set()
    await has_ended.wait()
    gc.collect()
    assert "The log is away" not in caplog.text

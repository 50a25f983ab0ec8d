"""Narrow windows in the shard runtime, each held open on purpose."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.cluster import client
from cairn.cluster.shard import receipts
from cairn.runtime.errors import Unavailable
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


def puts(changes, prefix):
    return any(key.startswith(prefix) for change in changes for key, _ in change.put)


def follow_balances(feeds):
    seen = {}
    feed = feeds.open(ledger.BALANCE, lambda key, value, _: seen.update({key: value}), seen.pop)
    return feed, seen


async def test_an_unexpected_error_from_the_log_skips_no_batch(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        link, failed = local.running["w0"].link, asyncio.Event()
        commit = link.commit

        async def fail_once(changes):
            if puts(changes, b"r/") and not failed.is_set():
                failed.set()
                raise MemoryError
            return await commit(changes)

        link.commit = fail_once
        first = asyncio.create_task(local.call(ledger.add, "a", 1))
        await failed.wait()
        total = await local.call(ledger.add, "a", 10)
        await asyncio.wait([first], timeout=30)
        assert first.done()
        assert sorted([first.result(), total]) in ([1, 11], [10, 11])
        assert await local.call(ledger.balance, "a") == 11


async def test_a_worker_that_rejoins_does_not_revive_what_it_told_a_front(tmp_path):
    async with LocalCluster(tmp_path, workers=2) as local:
        cut_off_front, feeds = local.add_front()
        feed, seen = follow_balances(feeds)
        await feed.follow(["a"])
        cut_off_front.adopt = lambda view: None
        running = local.running[local.owner_of("a")]
        running.link.is_cut = True
        assert await local.call(ledger.add, "a", 1) == 1

        # It gets its lease back, and then the log is slow to let it finish that heartbeat.
        async def stall(*_):
            await asyncio.sleep(1)
            raise Unavailable("The log is slow")

        running.worker._heartbeat._replan = stall
        running.link.is_cut = False
        await eventually(running.worker.has_lease)
        for _ in range(50):
            assert not feed.is_current("a") or seen["a"] == 1
            await asyncio.sleep(0.02)


async def test_a_key_dropped_while_its_follow_is_retried_is_not_left_stale(tmp_path):
    async with LocalCluster(tmp_path) as local:
        feed, seen = follow_balances(local.feeds)
        call = local.cluster.call

        async def call_twice(*arguments):
            await call(*arguments)
            retry = asyncio.ensure_future(call(*arguments))
            await asyncio.sleep(0)
            feed.drop("a")
            await retry

        local.cluster.call = call_twice
        await feed.follow(["a"])
        await local.call(ledger.add, "a", 1)
        assert not feed.is_current("a") or seen["a"] == 1


async def test_a_caller_paused_between_tries_does_not_outlive_its_receipt(monkeypatch):
    """Stored replies expire, so a command that was sent again too late would happen twice."""
    clock, tries = [0.0], []

    async def call(name, body, patience_s, is_read):
        tries.append(clock[0])
        asyncio.get_running_loop().call_soon(clock.__setitem__, 0, 2 * receipts.GENERATION_S)
        raise Unavailable("The reply was lost")

    monkeypatch.setattr(client, "elapsed_s", lambda: clock[0])
    connection = SimpleNamespace(is_open=True, call_for_client=call)
    dialer = SimpleNamespace(connections={"w0": connection}, handlers={})
    cluster = client.Cluster("f0", 1, dialer)
    cluster._addresses = ["w0"]
    with pytest.raises(Unavailable):
        await cluster.call(ledger.add, "a", 1)
    assert tries == [0.0]

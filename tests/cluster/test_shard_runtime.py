import asyncio
import random

import pytest

from cairn.cluster import directory
from cairn.cluster.commit import archiver
from cairn.cluster.shard.blobs import folder_of
from cairn.protocol.errors import MatrixError
from cairn.storage.log import Change
from tests.cluster import ledger
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually

NAMES = [f"account{number}" for number in range(12)]


async def test_transfers_apply_once_through_crashes_and_lost_replies(tmp_path):
    rng = random.Random(1)
    expected = dict.fromkeys(NAMES, 0)
    async with LocalCluster(tmp_path, workers=3, shards=6) as local:
        is_running = True

        async def keep_transferring():
            while is_running:
                source, target = rng.sample(NAMES, 2)
                await local.call(ledger.transfer, source, target, 3)
                expected[source] -= 3
                expected[target] += 3

        load = [asyncio.create_task(keep_transferring()) for _ in range(20)]
        for name, erase in [("w0", False), ("w1", True)]:
            for running in local.running.values():
                running.link.loses_reply = lambda: rng.random() < 0.05
            await asyncio.sleep(0.5)
            await local.crash(name, erase)
            await local.settled()
            await local.start_worker(name)
            await local.settled()
        is_running = False
        await asyncio.gather(*load)
        assert any(expected.values())
        assert {name: await local.call(ledger.balance, name) for name in NAMES} == expected


async def test_an_owner_cut_off_from_the_log_answers_nothing_stale(tmp_path):
    async with LocalCluster(tmp_path, workers=2) as local:
        await local.call(ledger.add, "a", 1)
        old_owner = local.owner_of("a")
        stale_front, _ = local.add_front()
        stale_front.adopt(local.cluster.view)
        stale_front.adopt = lambda view: None
        local.running[old_owner].link.is_cut = True
        assert await local.call(ledger.add, "a", 1) == 2
        assert local.owner_of("a") != old_owner
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(stale_front.call(ledger.balance, "a"), 1)
        local.running[old_owner].link.is_cut = False
        await local.settled()
        assert await local.call(ledger.balance, "a") == 2


async def test_an_urgent_update_reaches_every_front_before_the_reply(tmp_path):
    async with LocalCluster(tmp_path, workers=2) as local:
        _, feeds = local.add_front()
        seen = {}
        feed = feeds.open(ledger.BALANCE, lambda key, value, _: seen.update({key: value}), seen.pop)
        for step in range(30):
            await feed.follow(["a"])
            if step == 10:
                await local.reopen("a")
            if step == 20:
                local.running[local.owner_of("a")].link.is_cut = True
            total = await local.call(ledger.add, "a", 1)
            assert not feed.is_current("a") or seen["a"] == total
        assert seen["a"] == 30


async def test_a_step_that_waits_is_still_atomic(tmp_path):
    async with LocalCluster(tmp_path) as local:
        writes = asyncio.gather(*[local.call(ledger.add_around_a_wait, "a") for _ in range(10)])
        while not writes.done():
            assert await local.call(ledger.balance, "a") % 2 == 0
        assert await local.call(ledger.balance, "a") == 20


async def test_a_failure_after_a_write_leaves_nothing(tmp_path):
    async with LocalCluster(tmp_path) as local:
        await local.call(ledger.add, "a", 5)
        with pytest.raises(MatrixError, match="Internal"):
            await local.call(ledger.add_then_fail, "a")
        assert await local.call(ledger.balance, "a") == 5


async def test_a_seal_holds_writes_until_it_is_lifted(tmp_path):
    async with LocalCluster(tmp_path) as local:
        await local.log.commit([Change(put=[(directory.SEAL_KEY, b"1")])])
        write = asyncio.create_task(local.call(ledger.add, "a", 1))
        await asyncio.sleep(0.5)
        assert not write.done()
        await local.log.commit([Change(delete=[(directory.SEAL_KEY, directory.SEAL_KEY + b"\0")])])
        assert await write == 1


@pytest.mark.parametrize("engine", ["rocksdb", "sqlite"])
async def test_the_log_empties_and_an_erased_engine_is_rebuilt(tmp_path, engine, monkeypatch):
    monkeypatch.setattr(archiver, "SEGMENT_MAX_AGE_S", 0.2)
    rng = random.Random(2)
    notes = {}
    async with LocalCluster(tmp_path, shards=1, engine=engine) as local:
        for _ in range(40):
            batch = {f"n{rng.randrange(2000)}": rng.randbytes(3000) for _ in range(50)}
            await asyncio.gather(*[local.call(ledger.put_note, *note) for note in batch.items()])
            notes |= batch
            await asyncio.sleep(0.1)

        async def log_is_empty():
            return await local.log.read([directory.records_after(0, 0, 1)]) == [[]]

        await eventually(log_is_empty, 60)
        await local.crash("w0", erase=True)
        await local.start_worker("w0")
        assert {name: await local.call(ledger.get_note, name) for name in notes} == notes


async def test_only_published_blobs_outlive_a_sweep(tmp_path, monkeypatch):
    monkeypatch.setattr(archiver, "UPKEEP_INTERVAL_S", 0.1)
    async with LocalCluster(tmp_path, workers=3, shards=1) as local:
        kept = await local.call(ledger.keep_blob, "k", b"kept", True)
        dropped = await local.call(ledger.keep_blob, "k", b"dropped", True)
        orphan = await local.call(ledger.keep_blob, "k", b"orphan", False)
        await local.call(ledger.drop_blob, "k", dropped)

        async def swept():
            return not {dropped, orphan} & await local.vault.names(folder_of(0))

        await eventually(swept, 60)
        assert await local.call(ledger.get_blob, "k", kept) == b"kept"

"""A snapshot restores the exact state, wherever its rows were read."""

import asyncio
import random
from pathlib import Path

import pytest

from cairn.cluster.commit import archiver, snapshots
from cairn.cluster.commit.records import decode_record
from cairn.cluster.commit.replica import Replica
from cairn.cluster.sealed.policy import Limits
from cairn.runtime.errors import Unavailable
from cairn.services.budget.owned import shed_garbage
from cairn.storage.engines import open_engine
from cairn.storage.engines.rocksdb import RocksFiles
from tests.cluster import ledger
from tests.rigs.local import ALLOWANCE_BYTES, LocalCluster


class Scene:
    def __init__(self, local):
        self.local, self.chance = local, random.Random(1)
        self.engine = local.running["w0"].engine
        self.controller = local.running["w0"].worker.controllers[0]
        self.archiver, self.owned = self.controller.archiver, self.controller.owned

    async def write(self, rows=1500):
        def work(shard):
            for _ in range(rows):
                key = ledger.NOTES.table.prefix + b"%d" % self.chance.randrange(4000)
                shard.store.set(key, self.chance.choice([None, b"", self.chance.randbytes(40)]))

        await self.local.on_shard(0, work)
        await self.local.call(ledger.put_note, "n", b"x")
        await self.archiver._trim(self.owned.sequence)

    async def flush(self):
        await asyncio.to_thread(self.engine._flush, then_compact=False)

    async def restores_exactly(self):
        engine = open_engine("rocksdb", self.local.directory / "copy", ALLOWANCE_BYTES)
        try:
            copy = Replica(0, engine, self.local.log, self.local.vault)
            while copy.sequence != self.owned.sequence:
                await copy.catch_up()
            return engine.scan(b"\0", b"\1", 10**6) == self.engine.scan(b"\0", b"\1", 10**6)
        finally:
            engine.close()


@pytest.fixture
async def scene(tmp_path, monkeypatch):
    async def never(self):
        pass

    monkeypatch.setattr(archiver.Archiver, "start", lambda self: None)
    monkeypatch.setattr("cairn.storage.engines.rocksdb.RocksEngine.reclaim", never)
    monkeypatch.setattr(snapshots, "BLOB_BYTES", 1000)
    settings = {"failover": {"timeout": "60s"}}
    async with LocalCluster(tmp_path, shards=1, settings=settings) as local:
        await local.shard(0)
        yield Scene(local)


async def test_a_large_snapshot_waits_for_the_files_and_is_not_read_on_the_loop(scene, monkeypatch):
    monkeypatch.setattr(archiver, "LARGE_SNAPSHOT_BYTES", 0)
    monkeypatch.setattr(archiver, "MAX_SEGMENT_BYTES", 10_000)
    await scene.write(rows=10)
    await scene.archiver._snapshot()
    first = scene.archiver.manifest.snapshot
    monkeypatch.delattr(Replica, "pages")
    for _ in range(3):
        await scene.write()
    await scene.archiver._snapshot_if_due()
    assert scene.archiver.manifest.snapshot == first

    flushed = scene.owned.sequence
    await scene.flush()
    await scene.write(rows=100)
    await scene.archiver._snapshot_if_due()
    manifest = scene.archiver.manifest
    assert len(manifest.snapshot) > 1
    assert flushed <= manifest.snapshot_sequence < scene.owned.sequence
    assert await scene.restores_exactly()


@pytest.mark.parametrize("trouble", ["old", "gone", "gone halfway", "moving on"])
async def test_files_that_are_old_or_gone_or_changing_do_no_harm(scene, trouble):
    await scene.write(rows=6000)
    await scene.flush()
    files = RocksFiles(str(scene.engine._home.data))
    least = scene.owned.replica.sequence if trouble == "old" else 1
    await scene.write()
    put, link = scene.local.vault.put, Path(files.path).with_name("link")
    if trouble != "gone":
        link.symlink_to(files.path)

    async def put_in_trouble(name, data):
        await put(name, data)
        scene.local.vault.put = put
        if trouble == "gone halfway":
            link.unlink()
        await scene.write()
        await scene.flush()

    scene.local.vault.put = put_in_trouble
    await scene.archiver._snapshot(RocksFiles(str(link)), least + (trouble == "old"))
    assert scene.archiver.manifest.snapshot_sequence >= least + (trouble == "old")
    assert await scene.restores_exactly()


def delete_notes(shard):
    for number in range(4000):
        shard.store.set(ledger.NOTES.table.prefix + b"%d" % number, None)
    shard.wants_snapshot = True


async def test_a_wanted_snapshot_lacks_rows_whose_deletion_was_not_yet_committed(scene):
    await scene.write()
    shard, tick = scene.owned.shard, asyncio.Future()
    host_wants_commit, shard.host.wants_commit = shard.host.wants_commit, lambda _: None

    def work():
        delete_notes(shard)
        tick.set_result(asyncio.ensure_future(scene.archiver._snapshot_if_due()))

    deleting = shard.run(work)
    await asyncio.wait([snapshot := await tick], timeout=0.5)  # Long enough to take a wrong one.
    shard.host.wants_commit = host_wants_commit
    host_wants_commit(shard)
    await asyncio.gather(deleting, snapshot)
    assert scene.archiver.manifest.snapshot_sequence == scene.owned.sequence
    assert scene.archiver.manifest.snapshot_bytes < 2000


async def test_a_wanted_snapshot_that_fails_is_taken_again(scene, monkeypatch):
    async def fail(*_):
        assert scene.owned.shard.local(archiver.Archived).is_shrinking
        raise Unavailable("The vault is away")

    await scene.write()
    await scene.archiver._snapshot()
    await scene.local.on_shard(0, delete_notes)
    with monkeypatch.context() as patch, pytest.raises(Unavailable):
        patch.setattr(scene.archiver, "_put", fail)
        await scene.archiver._snapshot_if_due()
    await scene.archiver._snapshot_if_due()
    assert scene.archiver.manifest.snapshot_bytes < 2000


async def test_a_new_owner_is_asked_to_replace_a_snapshot_of_rows_that_are_gone(scene, monkeypatch):
    async def is_wanted():
        scene.owned.shard.wants_snapshot = False  # As on a new owner.
        await scene.local.call(shed_garbage, 0)
        return scene.owned.shard.wants_snapshot

    monkeypatch.setattr("cairn.services.budget.recounting.REST_FACTOR", 0)
    monkeypatch.setattr("cairn.services.budget.owned.limits_of", lambda _: Limits(0, 0, 0))
    await scene.write()
    await scene.archiver._snapshot()
    assert not await is_wanted()
    await scene.local.on_shard(0, delete_notes)
    assert await is_wanted()


@pytest.mark.parametrize("from_files", [False, True])
async def test_large_rows_make_no_large_blob(scene, from_files):
    def write(shard):
        for number in range(200):
            shard.store.set(ledger.NOTES.table.prefix + b"%d" % number, row + b"%d" % number)
            shard.pause()

    row = scene.chance.randbytes(60_000)
    await scene.local.on_shard(0, write)
    await scene.flush()
    files = RocksFiles(str(scene.engine._home.data)) if from_files else None
    snapshot = snapshots.Snapshot(scene.owned.replica, scene.owned.sequence)
    blobs = [decode_record(blob).values() async for blob in snapshot.blobs(files, 1)]
    assert max(sum(map(len, values)) for values in blobs) < 3 << 20
    assert sum(value.startswith(row) for values in blobs for value in values) == 200

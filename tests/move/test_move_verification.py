"""The parts of a copy that a healthy move never exercises."""

import asyncio
import os

import pytest

from cairn.cluster import directory
from cairn.cluster.commit.replica import FIRST_KEY, Replica
from cairn.move.inspection import Inspector, digest_pages
from cairn.move.verifier import Mismatch, Verifier
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.engines import open_engine
from cairn.storage.log import Change
from tests.cluster.ledger import NOTES, put_note
from tests.rigs.local import ALLOWANCE_BYTES, LocalCluster

ROWS = 3500


def fill(shard):
    for number in range(ROWS):
        NOTES.put(shard, f"{number:05}", value=b"note")


async def verify(local, copy):
    """While writes go on, to rows both behind and ahead of the page being compared."""
    inspector, verifier = Inspector(local.running["w0"].worker), Verifier(copy)

    async def write():
        while True:
            await local.call(put_note, f"{int.from_bytes(os.urandom(2)) % ROWS:05}x", os.urandom(8))

    writing = asyncio.create_task(write())
    try:
        while (start := verifier.start) is not None:
            await verifier.compare(start, await digest_pages.function(inspector, 0, start))
    finally:
        writing.cancel()


@pytest.mark.parametrize("damage", [None, "changed", "lost", "added"])
async def test_a_table_that_the_move_has_never_heard_of_is_verified(tmp_path, damage):
    async with LocalCluster(tmp_path / "old", shards=1) as local:
        await local.on_shard(0, fill)
        engine = open_engine("sqlite", tmp_path / "new", ALLOWANCE_BYTES)
        copy = Replica(0, engine, local.log, local.vault)
        await copy.catch_up()
        await local.call(put_note, "one more", b"")
        last = copy.prefix + [page async for page in copy.pages(FIRST_KEY)][-1][-1][0]
        if damage is None:
            await verify(local, copy)
        else:
            rows = {"changed": (last, b"x"), "lost": (last, None), "added": (last + b"x", b"")}
            engine.write([rows[damage]])
            with pytest.raises(Mismatch):
                await verify(local, copy)
        engine.close()


async def test_a_pin_keeps_the_snapshot_until_it_lapses(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        shard = await local.shard(0)
        archiver = local.running["w0"].worker.controllers[0].archiver
        await asyncio.sleep(1)
        expiry = now_ms() + 3000
        await local.log.commit([Change(put=[(directory.pin_key(0), b"%d" % expiry)])])
        await local.on_shard(0, fill)
        shard.wants_snapshot = True
        written = local.running["w0"].worker.controllers[0].owned.sequence
        async with asyncio.timeout(30):
            while archiver.manifest.snapshot_sequence < written:
                await asyncio.sleep(0.05)
        assert archiver.manifest.snapshot_ms >= expiry


async def test_a_seal_frees_every_call_that_waits_for_a_lock(tmp_path):
    async with LocalCluster(tmp_path, shards=1) as local:
        shard = await local.shard(0)
        release = asyncio.Event()

        def take_a_turn():
            with shard.lock("room"):
                shard.wait(release.wait())

        calls = [shard.run(take_a_turn) for _ in range(4)]
        await local.log.commit([Change(put=[(directory.SEAL_KEY, b"sealed")])])
        async with asyncio.timeout(10):
            while shard.is_open:
                await asyncio.sleep(0.02)
            release.set()
            outcomes = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(outcome) for outcome in outcomes] == [Unavailable] * 4

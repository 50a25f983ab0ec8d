"""Moves between running clusters, with traffic to both."""

import asyncio
import copy
import os
import shutil
import time

import pytest

from cairn.cluster.commit.ensembles import read_ensembles
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home
from cairn.cluster.directory import COPYING_KEY
from cairn.storage.log import read_key
from sim.clients import Client
from sim.moving.chatter import same_device
from sim.target import Target
from tests.move.moving_rig import (
    chatting,
    files_holding,
    in_thread,
    move,
    start_pair,
    target_of,
    tracebacks,
)
from tests.rigs.waiting import eventually

SHAPES = {
    "1 to 3": ({"nodes": 1, "engine": "sqlite"}, {"nodes": 3, "engine": "rocksdb"}),
    "3 to 3": ({"nodes": 3, "engine": "rocksdb"}, {"nodes": 3, "engine": "sqlite"}),
}
if os.environ.get("CAIRN_MOVE_TESTS") == "all":
    SHAPES["12 to 7"] = ({"nodes": 12, "engine": "sqlite"}, {"nodes": 7, "engine": "rocksdb"})


@pytest.mark.parametrize(("old", "new"), SHAPES.values(), ids=list(SHAPES))
async def test_no_request_fails_and_the_old_cluster_can_be_erased(start_cairn, old, new):
    old, new = await start_pair(start_cairn, old, new)
    key = (old.data / "secrets/signing.key").read_bytes()
    async with chatting(old) as chatter:
        await asyncio.sleep(2)
        status = await move(old, "start", "--to", new.data)
        assert status["is_caught_up"]
        assert status["copied_bytes"] == status["total_bytes"] > 0
        chatter.targets.append(target_of(new, old))

        rehearsal = await move(old, "cutover", "--rehearse")
        assert rehearsal["phase"] == "copying"
        assert rehearsal["pause_s"] > 0
        assert not (new.data / "secrets/signing.key").exists()
        await asyncio.sleep(1)

        began = time.monotonic()
        status = await move(old, "cutover")
        assert (status["phase"], status["is_active"]) == ("handed over", True)
        await asyncio.sleep(2)
        await chatter.stop()
        print(rehearsal["pause_s"], status["pause_s"], chatter.longest_wait(began))
        assert chatter.retries == []

        assert (new.data / "secrets/signing.key").read_bytes() == key
        assert files_holding(old.data, key.split()[-1]) == []
        await in_thread(old.erase, *await in_thread(old.nodes))
        assert await chatter.faults(target_of(new, old)) == []
        async with asyncio.timeout(30):
            while not chatter.federation.commons.requests["query"]:
                await asyncio.sleep(0.1)
    assert tracebacks(old, new) == []


async def test_the_old_cluster_commits_to_its_ledgers_until_the_cutover(start_cairn):
    old, new = await start_pair(start_cairn, {"nodes": 3, "shards": 3})
    async with chatting(old) as chatter:
        access = Access(Home(old.data))
        try:
            await eventually(lambda: read_ensembles(access.log))
            assert (await move(old, "start", "--to", new.data))["is_caught_up"]
            assert await read_key(access.log, COPYING_KEY) is None
            await eventually(lambda: read_ensembles(access.log))
        finally:
            await access.close()
        assert (await move(old, "cutover"))["is_active"]
        await chatter.stop()
        assert await chatter.faults(target_of(new, old)) == []


async def test_moving_on_from_a_copy_of_the_directory_in_which_no_node_ran(start_cairn, tmp_path):
    """Such a copy still has the placeholders that its cluster was created with."""
    (first, second), third = await asyncio.gather(
        start_pair(start_cairn, {"shards": 3}), in_thread(start_cairn, standby=True)
    )
    alice = await Client(Target.of(first)).register("alice")
    laptop = copy.copy(second)
    laptop.data = tmp_path / "laptop"
    shutil.copytree(second.data, laptop.data, ignore=shutil.ignore_patterns("nodes", "run"))
    await move(first, "start", "--to", second.data)
    await move(first, "cutover")
    await in_thread(first.stop)

    assert (await move(laptop, "start", "--to", third.data))["shards"] == 3
    await move(laptop, "cutover")
    moved = same_device(alice, target_of(third, first))
    assert (await moved.call("GET", "account", "whoami"))["user_id"] == alice.user_id
    assert (await in_thread(third.status))["server_name"] == first.server_name

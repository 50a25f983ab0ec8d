"""etcd stays small, and recovers from being full, with no operator."""

import asyncio
import contextlib
import os

from aetcd import rpc

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import MIN_ETCD_NODE_BUDGET_BYTES, allowances
from cairn.cluster.deployment.home import Home
from cairn.node.etcd.control import Control
from cairn.runtime.errors import Unavailable
from cairn.storage.files import allocated_bytes
from cairn.storage.log import Change
from tests.node.notes import Notes, healthy


@contextlib.asynccontextmanager
async def smallest_cluster(start_cairn):
    server = start_cairn(nodes=3, budget=str(3 * MIN_ETCD_NODE_BUDGET_BYTES))
    access = Access(Home(server.data))
    try:
        yield server, access.log
    finally:
        await access.close()


async def test_traffic_beyond_the_budget_passes_through_the_log(start_cairn):
    async with smallest_cluster(start_cairn) as (server, log):
        directory, value = server.nodes()[0].directory / "log", os.urandom(100_000)
        written = peak = 0
        while written < 1.1 * MIN_ETCD_NODE_BUDGET_BYTES:
            peak = max(peak, allocated_bytes(directory))
            if log.is_crowded():
                await asyncio.sleep(0.05)
                continue
            with contextlib.suppress(Unavailable):
                await asyncio.gather(*[log.commit([Change(put=[(b"t", value)])]) for _ in range(4)])
                written += 4 * len(value)
        print(f"Peak: {peak / 1e6:.0f} MB")
        assert peak < MIN_ETCD_NODE_BUDGET_BYTES


async def test_a_log_that_was_filled_far_past_its_allowance_shrinks(start_cairn):
    async with smallest_cluster(start_cairn) as (server, _):
        notes, node = await Notes(server).register(), server.nodes()[0]
        access = Access(Home(server.data), node.name)
        control = Control(access.entry().log_address, access.credentials)

        def put(key, value):
            return control._channel.stubs.keys.Put(rpc.PutRequest(key=key, value=value), timeout=60)

        for number in range(2 * allowances(access.charter).log // (4 << 20)):
            await put(b"t%d" % number, bytes(4 << 20))
        await control._channel.stubs.keys.DeleteRange(
            rpc.DeleteRangeRequest(key=b"t", range_end=b"u")
        )
        async with asyncio.timeout(120):
            while not await is_well(control):
                await asyncio.sleep(0.5)
        await notes.write()
        await healthy(server)
        await notes.check()


async def is_well(control):
    with contextlib.suppress(Unavailable):  # A member does not answer while it shrinks.
        status = await control.status()
        return not status.errors and status.dbSize < 20 << 20

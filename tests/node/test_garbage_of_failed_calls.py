"""A federation always has dead servers, so a cycle for each failed call would be a leak."""

import asyncio
import gc
import socket
from contextlib import closing
from functools import partial

import pytest
import uvloop

from cairn.federation.discovery import Route
from cairn.federation.errors import Unreachable
from cairn.federation.send.front.connection import Connection
from cairn.federation.settings import FederationSettings
from cairn.federation.web import WebClient
from cairn.net.rpc.peers import Dialer
from cairn.runtime.errors import Unavailable

CALLS, FEW_OBJECTS = 200, 1000


async def fetch(web, address):
    await web.fetch("POST", f"https://{address}/", b"{}")


async def stream(web, address):
    async with web.stream("GET", f"https://{address}/"):
        pass


async def send(web, address):
    await Connection(Route(address, "far.test", "far.test")).open(web)


async def garbage_of(call):
    async def fail():
        try:
            await call()
        except (Unreachable, Unavailable):
            return
        pytest.fail("Something answered")

    await fail()  # What is made once may have cycles.
    gc.freeze()  # What earlier tests left may still turn into garbage.
    gc.disable()
    try:
        for _ in range(CALLS):
            await fail()
            await asyncio.sleep(0)
        return gc.collect()
    finally:
        gc.unfreeze()
        gc.enable()


@pytest.fixture
def address():
    """Nothing listens there."""
    with socket.socket() as unheard:
        unheard.bind(("127.0.0.1", 0))
        yield f"127.0.0.1:{unheard.getsockname()[1]}"


@pytest.mark.parametrize("call", [fetch, stream, send])
@pytest.mark.parametrize("allowed", ["127.0.0.1/32", ""])
def test_a_call_that_is_refused_or_barred_leaves_no_cycle(address, call, allowed):
    async def run():
        found = await garbage_of(
            partial(call, web := WebClient(FederationSettings(allowed)), address)
        )
        await web.close()
        return found

    assert uvloop.run(run()) < FEW_OBJECTS


def test_nor_does_one_to_a_dead_node(address):
    async def run():
        with closing(Dialer(None)) as dialer:
            return await garbage_of(partial(dialer.connect, address))

    assert uvloop.run(run()) < FEW_OBJECTS

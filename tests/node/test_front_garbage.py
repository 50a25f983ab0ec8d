"""A front sets new objects aside unseen, so a cycle for each request would be a leak."""

import asyncio
import gc
from types import SimpleNamespace

import pytest

from cairn.api.gate import Gate
from cairn.api.router import Router
from cairn.cluster.client import Cluster
from cairn.move.tunnel import Exit
from cairn.move.usher import Stage
from cairn.net.rpc.peers import Dialer


@pytest.mark.parametrize("method", ["GET", "PUT"])
async def test_a_request_leaves_no_cycle(method):
    async def endpoint(request):
        return {}

    front = SimpleNamespace(cluster=Cluster("", 1, Dialer(None)))
    usher = SimpleNamespace(
        stage=Stage.SERVING, on_retirement=[], arrivals=Exit(), departures=Exit()
    )
    gate = Gate(front, Router([(method, "/x", endpoint)]), usher)
    request = SimpleNamespace(front=front, method=method, path="/x")
    gc.collect()
    gc.disable()
    try:
        for _ in range(100):
            assert (await asyncio.create_task(gate.answer(request)))[0] == 200
        assert gc.collect() < 100
    finally:
        gc.enable()

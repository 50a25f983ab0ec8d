"""A front sets new objects aside unseen, so a cycle for each request would be a leak."""

import asyncio
import gc
import socket
from types import SimpleNamespace

import pytest
import uvloop

from cairn.api.gate import Gate
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.move.tunnel import Exit
from cairn.move.usher import Stage
from tests.rigs.http import bare_front
from tests.rigs.waiting import eventually

REQUESTS = {
    "a read": b"GET /x HTTP/1.1\r\n\r\n",
    "a write": b"PUT /x HTTP/1.1\r\nContent-Length: 2\r\n\r\n{}",
    "a large write": b"PUT /x HTTP/1.1\r\nContent-Length: 50000\r\n\r\n" + bytes(50_000),
    "a body that is broken off": b"PUT /x HTTP/1.1\r\nContent-Length: 50000\r\n\r\n{",
    "a poll that is given up": b"GET /_matrix/client/v3/sync HTTP/1.1\r\n\r\n",
    "a refusal": b"GET /unknown HTTP/1.1\r\n\r\n",
}


@pytest.mark.parametrize("kind", REQUESTS)
def test_a_request_leaves_no_cycle(kind):
    async def endpoint(request):
        await request.body()
        await asyncio.sleep(60 if request.path == "/_matrix/client/v3/sync" else 0)
        return {}

    async def garbage():
        usher = SimpleNamespace(
            stage=Stage.SERVING, on_retirement=[], arrivals=Exit(), departures=Exit()
        )
        routes = [
            ("GET", "/x", endpoint),
            ("PUT", "/x", endpoint),
            ("GET", "/_matrix/client/v3/sync", endpoint),
        ]
        front, listener = bare_front(), socket.create_server(("127.0.0.1", 0), backlog=100)
        server = http_server(front, Gate(front, Router(routes), usher).answer)
        address = listener.getsockname()
        server.serve(listener, None)
        gc.freeze()  # What earlier tests left may still turn into garbage.
        gc.disable()
        clients = [socket.create_connection(address) for _ in range(100)]
        await eventually(lambda: len(server.connections) == len(clients))
        for client in clients:
            client.sendall(REQUESTS[kind])
        await asyncio.sleep(0.1)
        for client in clients:
            client.close()
        await eventually(lambda: not server.connections and not server._running)
        found = gc.collect()
        await server.drain(1)
        return found

    try:
        assert uvloop.run(garbage()) < 100
    finally:
        gc.unfreeze()
        gc.enable()

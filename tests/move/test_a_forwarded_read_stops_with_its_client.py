"""The other cluster does no more work for a client that has left than this one would."""

import asyncio
import socket
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from cairn.api.gate import Gate
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.move import tunnel
from cairn.move.usher import Stage
from cairn.net.rpc.peers import Dialer, Server
from cairn.runtime.abandonment import has_left
from tests.cluster.test_hung_up_clients import usher_at
from tests.rigs.http import bare_front
from tests.rigs.waiting import eventually


@asynccontextmanager
async def forwarding_to(far_usher, tmp_path):
    """The gate of a retired cluster, with a real tunnel to the new one."""
    far, dialer, address = Server(), Dialer(None), f"unix:{tmp_path}/far"
    far.provide(far_usher.arrivals, *tunnel.OFFERED)
    await far.listen(address, None)
    usher = usher_at(Stage.RETIRED)
    usher.peer = SimpleNamespace(dialer=dialer, reach=lambda _: asyncio.sleep(0, address))
    try:
        yield Gate(bare_front(), Router([]), usher)
    finally:
        dialer.close()
        far.close()


@pytest.mark.parametrize(
    ("method", "path", "end"),
    [
        ("GET", "/_matrix/client/v3/sync", "stopped"),
        ("POST", "/_matrix/client/unstable/org.matrix.simplified_msc3575/sync", "stopped"),
        ("GET", "/_matrix/client/v3/rooms/!a/messages", "stopped"),
        ("POST", "/_matrix/client/v3/keys/query", "stopped"),
        ("POST", "/_matrix/client/v3/createRoom", "finished"),
        ("PUT", "/_matrix/client/v3/rooms/!a/send/m.room.message/sync", "finished"),
    ],
)
async def test_only_a_read_is_stopped(tmp_path, method, path, end):
    async def endpoint(request):
        seen.append("begun")
        try:
            while not has_left():
                await asyncio.sleep(0.01)
            await asyncio.sleep(0)
        except asyncio.CancelledError:
            seen.append("stopped")
            raise
        seen.append("finished")
        return {}

    seen = []
    Gate(bare_front(), Router([(method, path, endpoint)]), new := usher_at(Stage.SERVING))
    async with forwarding_to(new, tmp_path) as old:
        server = http_server(bare_front(), old.answer)
        address = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
        server.serve(listener, None)
        with socket.create_connection(address) as client:
            client.sendall(f"{method} {path} HTTP/1.1\r\n\r\n".encode())
            await eventually(lambda: seen)
        await eventually(lambda: len(seen) > 1, 30)
        await server.drain(1)
    assert seen == ["begun", end]

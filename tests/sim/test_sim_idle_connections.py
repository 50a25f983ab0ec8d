"""The simulator's clients give up an idle connection before a server does, as real ones do."""

import asyncio
from types import SimpleNamespace

import pytest

from cairn.federation.web import KEEP_ALIVE_S
from cairn.net.http.connection import IDLE_PATIENCE_S
from sim.wire import client


@pytest.mark.parametrize(
    ("idle_s", "is_reused"), [(KEEP_ALIVE_S - 1, True), (IDLE_PATIENCE_S, False)]
)
async def test_only_a_young_connection_is_used_again(monkeypatch, idle_s, is_reused):
    """The server answers once on each connection, and its close crosses the next request."""

    async def serve(reader, writer):
        await reader.readuntil(b"\r\n\r\n")
        writer.write(b"HTTP/1.1 200 OK\r\ncontent-length: 0\r\n\r\n")
        await reader.read(1)
        writer.close()

    now = [0.0]
    monkeypatch.setattr(client, "time", SimpleNamespace(monotonic=lambda: now[0]), raising=False)
    async with await asyncio.start_server(serve, "127.0.0.1") as server:
        http = client.HttpClient([f"http://127.0.0.1:{server.sockets[0].getsockname()[1]}"], None)
        await http.request("GET", "/")
        now[0] += idle_s
        [reply] = await asyncio.gather(http.request("GET", "/"), return_exceptions=True)
        http.close()
    assert isinstance(reply, ConnectionResetError if is_reused else client.Response)

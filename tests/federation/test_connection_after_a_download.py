"""A download's limit on silence ends with it, and does not fail its connection's next request."""

import asyncio

from cairn.federation.settings import FederationSettings
from cairn.federation.web import WebClient


async def test_no_timer_runs_on_an_idle_connection():
    async def serve(reader, writer):
        while line := await reader.readline():
            if line.startswith(b"GET /"):
                size = int(line.split()[1][1:])
                writer.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % size + bytes(size))
        writer.close()

    web = WebClient(FederationSettings(allow_networks="127.0.0.1/32"))
    async with await asyncio.start_server(serve, "127.0.0.1", 0) as server, web.session:
        port = server.sockets[0].getsockname()[1]
        for size in range(100_000, 3_000_000, 100_000):
            async with web.stream("GET", f"http://127.0.0.1:{port}/{size}") as response:
                while await response.content.read(10_000):
                    await asyncio.sleep(0)
            [[(idle, _)]] = web.session.connector._conns.values()
            assert idle._read_timeout_handle is None

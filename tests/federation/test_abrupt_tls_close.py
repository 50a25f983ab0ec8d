"""A peer may close its socket right after a long answer, without ending TLS first."""

import asyncio
import socket
import threading

import pytest
import uvloop

from cairn.federation.settings import FederationSettings
from cairn.federation.web import WebClient


def serve(listener, tls, size):
    with tls.wrap_socket(listener.accept()[0], server_side=True) as connection:
        connection.recv(65536)
        connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n" % size + bytes(size))


async def read_slowly(settings, port):
    web, size = WebClient(settings), 0
    try:
        async with web.stream("GET", f"https://127.0.0.1:{port}/") as response:
            async for piece in response.content.iter_chunked(100_000):
                size += len(piece)
                await asyncio.sleep(0.002)
    finally:
        await web.close()
    return size


@pytest.mark.parametrize("size", range(600_000, 3_000_000, 210_000))
def test_a_slow_reader_gets_the_end(authority, size):
    settings = FederationSettings(extra_ca=str(authority.certificate), allow_networks="127.0.0.0/8")
    with socket.create_server(("127.0.0.1", 0)) as listener:
        tls = authority.issue().server_context()
        peer = threading.Thread(target=serve, args=(listener, tls, size), daemon=True)
        peer.start()
        assert uvloop.run(read_slowly(settings, listener.getsockname()[1])) == size

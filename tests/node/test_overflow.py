"""A front that is swamped by new TLS connections shares them with one that has fewer."""

import asyncio
import socket
import ssl
import tempfile
import threading
from types import SimpleNamespace

import pytest

from cairn.net.http import overflow
from cairn.net.http.connection import CONNECTIONS
from cairn.net.http.handshakes import THREADS, handshakes
from cairn.net.http.overflow import LONG_LINE, Overflow
from cairn.net.rpc.peers import Dialer, Server
from tests.rigs.http import bare_server
from tests.rigs.waiting import eventually

CLIENTS = LONG_LINE + 10


@pytest.fixture
async def pair(authority, monkeypatch):
    """Two fronts. `surge` calls the first while no handshake can be done, and then lets them."""
    monkeypatch.setattr(overflow, "EVEN_MARGIN", 0)
    monkeypatch.setattr(overflow, "SURGE_S", 0)
    identity, trust = authority.issue(), ssl.create_default_context(cafile=authority.certificate)
    may_answer, held, writers = asyncio.Event(), [], []

    def front(name, address):
        async def where(request):
            if request.method == "PUT":
                held.append(request)
                await may_answer.wait()
            return f"{name} {request.peer_address()}".split()

        listener = socket.create_server(("127.0.0.1", 0))
        port, http = (
            listener.getsockname()[1],
            bare_server([(m, "/", where) for m in ("GET", "PUT")]),
        )
        http.serve(listener, (identity.certificate, identity.key))
        dialer = Dialer(None)
        sharing = Overflow(http, b"same", dialer, lambda: [address])
        return SimpleNamespace(port=port, http=http, dialer=dialer, overflow=sharing)

    async def surge(meanwhile):
        gate, stuck = threading.Event(), threading.Semaphore(0)
        try:
            for _ in range(THREADS):
                handshakes().join(lambda: (stuck.release(), gate.wait()))
                await asyncio.to_thread(stuck.acquire)
            options = {"ssl": trust, "local_addr": ("127.0.0.7", 0), "ssl_handshake_timeout": 300}
            calls = [
                asyncio.open_connection("127.0.0.1", near.port, **options) for _ in range(CLIENTS)
            ]
            connecting = asyncio.gather(*calls)
            await eventually(lambda: handshakes().waiting == CLIENTS)
            await meanwhile()
        finally:
            gate.set()
        streams = await connecting
        writers.extend(writer for _, writer in streams)
        return streams

    with tempfile.TemporaryDirectory() as directory:
        address, server = f"unix:{directory}/far", Server()
        near, far = front("near", address), front("far", "")
        # The two share this process's line.
        near.overflow._line = lambda: len(near.http.connections)
        far.overflow._line = lambda: 0
        far.overflow.serve(server)
        await server.listen(address, None)
        yield SimpleNamespace(
            near=near, far=far, link=server, surge=surge, may_answer=may_answer, held=held
        )
        for writer in writers:
            writer.transport.abort()
        for each in (near, far):
            await asyncio.gather(each.overflow.drain(1), each.http.drain(1))
            each.dialer.close()
        server.close()
    await eventually(lambda: CONNECTIONS.used_bytes == 0)


async def ask(stream, method=b"GET"):
    reader, writer = stream
    writer.write(method + b" / HTTP/1.1\r\nContent-Length: 0\r\n\r\n")
    return (await reader.readuntil(b"]")).rpartition(b"\r\n")[2]


async def forwarded(pair):
    async def share():
        pair.near.overflow.review()
        await eventually(lambda: len(pair.far.http.connections) == CLIENTS - LONG_LINE)

    streams = await pair.surge(share)
    answers = await asyncio.gather(*map(ask, streams))
    assert answers.count(b'["near","127.0.0.7"]') == LONG_LINE
    return [s for s, said in zip(streams, answers, strict=True) if said == b'["far","127.0.0.7"]']


async def test_the_excess_is_served_elsewhere_under_the_clients_own_address(pair):
    streams = await forwarded(pair)
    assert len(streams) == CLIENTS - LONG_LINE
    for _, writer in streams:
        writer.transport.abort()
    await eventually(lambda: not pair.far.http.connections)


async def test_clients_learn_at_once_that_the_far_front_has_gone(pair):
    streams = await forwarded(pair)
    pair.link.close()
    for reader, _ in streams:
        await eventually(lambda reader=reader: reader.at_eof() or reader.exception())
    await eventually(lambda: not pair.far.http.connections)


async def test_a_front_that_stops_lets_forwarded_requests_finish(pair):
    busy, idle, *_ = await forwarded(pair)
    asking = asyncio.create_task(ask(busy, b"PUT"))
    await eventually(lambda: pair.held)
    draining = asyncio.create_task(pair.near.overflow.drain(300))
    assert await idle[0].read() == b""
    assert not draining.done()
    pair.may_answer.set()
    assert await asking == b'["far","127.0.0.7"]'
    await draining


async def test_only_an_emptier_front_with_the_same_certificate_and_a_short_line_has_room(pair):
    far = pair.far.overflow
    assert far.room(b"same", 1000) == LONG_LINE
    assert far.room(b"other", 1000) == 0
    far._line = lambda: LONG_LINE
    assert far.room(b"same", 1000) == 0
    far._line = lambda: 0
    pair.far.http.connections, own = set(range(900)), pair.far.http.connections
    assert far.room(b"same", 1000) == 0
    pair.far.http.connections = own


@pytest.mark.parametrize("is_surge", [True, False])
async def test_a_surge_is_shared_evenly_though_no_line_forms(
    pair, authority, monkeypatch, is_surge
):
    """They come one by one, as they do at a front whose loop is too slow to accept them faster."""
    monkeypatch.setattr(overflow, "SURGE_S", 300 * is_surge)
    monkeypatch.setattr(overflow, "EVEN_SHARE", 1)
    near, far = pair.near, pair.far
    near.overflow._line = lambda: 0
    trust, streams = ssl.create_default_context(cafile=authority.certificate), []
    try:
        for _ in range(8 * LONG_LINE):
            streams.append(await asyncio.open_connection("127.0.0.1", near.port, ssl=trust))
            near.overflow.review()
            excess = len(near.http.connections) - len(far.http.connections)
            if is_surge and excess > LONG_LINE:
                await eventually(lambda: any(n for _, n in near.overflow._spare_room.values()))
        answers = await asyncio.gather(*map(ask, streams))
    finally:
        for _, writer in streams:
            writer.transport.abort()
    kept, shared = (answers.count(b'["%b","127.0.0.1"]' % name) for name in (b"near", b"far"))
    assert kept + shared == len(streams)
    assert abs(kept - shared) <= 2 * LONG_LINE if is_surge else not shared

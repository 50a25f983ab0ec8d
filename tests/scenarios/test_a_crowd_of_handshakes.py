"""Many new TLS connections at once, as when a node dies and its clients come here."""

import asyncio
import queue
import socket
import ssl
import threading
from functools import partial
from types import SimpleNamespace

import pytest

from cairn.net.http import handshakes as pacing
from cairn.net.http import tls
from cairn.net.http.handshakes import Handshakes
from tests.rigs.http import bare_server
from tests.rigs.waiting import eventually

PATIENCE_S = 20


@pytest.fixture
def stopped_line(monkeypatch):
    """A line with one thread, which is kept busy until the event is set."""
    monkeypatch.setattr(pacing, "THREADS", 1)
    line, has_begun, may_go_on = Handshakes(), threading.Event(), threading.Event()
    line.join(lambda: has_begun.set() or may_go_on.wait(PATIENCE_S))
    assert has_begun.wait(PATIENCE_S)
    return line, may_go_on


@pytest.mark.parametrize(("long_wait_s", "step"), [(3600, 1), (-1, -1)])
def test_a_line_is_served_in_order_until_it_is_long_and_without_those_who_left(
    stopped_line, monkeypatch, long_wait_s, step
):
    monkeypatch.setattr(pacing, "LONG_WAIT_S", long_wait_s)
    (line, may_go_on), answered = stopped_line, queue.Queue()
    callers = [partial(answered.put, number) for number in range(30)]
    for caller in callers:
        line.join(caller)
    line.leave(callers[0])
    line.leave(callers[-1])
    may_go_on.set()
    assert [answered.get(timeout=PATIENCE_S) for _ in range(28)] == list(range(1, 29))[::step]


def test_a_line_outlives_a_handshake_that_fails(stopped_line):
    (line, may_go_on), is_answered = stopped_line, threading.Event()
    line.join(lambda: 1 / 0)
    line.join(is_answered.set)
    may_go_on.set()
    assert is_answered.wait(PATIENCE_S)


@pytest.fixture
async def front(authority):
    identity, listener = authority.issue(), socket.create_server(("127.0.0.1", 0))
    server, address = bare_server(), listener.getsockname()
    server.serve(listener, (identity.certificate, identity.key))
    yield server, address
    await server.drain(1)


def hello_of(authority):
    hello = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        authority.client_context().wrap_bio(ssl.MemoryBIO(), hello, False, "a.test").do_handshake()
    return hello.read()


async def test_a_crowd_is_worked_through_while_the_event_loop_has_no_time(
    front, authority, monkeypatch, stopped_line
):
    (_, address), (line, may_go_on) = front, stopped_line
    monkeypatch.setattr(pacing, "LONG_WAIT_S", 3600)
    monkeypatch.setattr(tls, "handshakes", lambda: line)
    streams = [await asyncio.open_connection(*address) for _ in range(50)]
    for _, writer in streams:
        writer.write(hello_of(authority))
    async with asyncio.timeout(PATIENCE_S):
        while len(line._waiting) < len(streams):
            await asyncio.sleep(0.01)
    is_through = threading.Event()
    line.join(is_through.set)
    may_go_on.set()
    assert is_through.wait(PATIENCE_S)  # This blocks the loop.
    for reader, writer in streams:
        assert await reader.readexactly(1) == b"\x16"
        writer.close()


@pytest.mark.parametrize("long_wait_s", [3600, -1])
async def test_one_addresss_flood_does_not_queue_anothers_hello(
    front, authority, monkeypatch, stopped_line, long_wait_s
):
    (_, address), (line, may_go_on), greeted, writers = front, stopped_line, [], []
    monkeypatch.setattr(pacing, "LONG_WAIT_S", long_wait_s)
    monkeypatch.setattr(tls, "handshakes", lambda: line)
    monkeypatch.setattr(tls.SecureConnection, "_greet", lambda each: greeted.append(each.peer))
    for host in ["127.0.0.2"] * 20 + ["127.0.0.3"] + ["127.0.0.2"] * 20:
        writers.append((await asyncio.open_connection(*address, local_addr=(host, 0)))[1])
        writers[-1].write(hello_of(authority))
        await eventually(lambda: line.waiting == len(writers))
    may_go_on.set()
    await eventually(lambda: len(greeted) == len(writers))
    assert greeted.index("127.0.0.3") <= 1
    for writer in writers:
        writer.close()


async def test_a_connection_may_be_closed_while_its_hello_is_being_answered(
    front, authority, monkeypatch, caplog
):
    (server, address), line = front, asyncio.Queue()
    fake = SimpleNamespace(
        join=lambda answer, party: line.put_nowait(answer), leave=lambda answer: None
    )
    monkeypatch.setattr(tls, "handshakes", lambda: fake)
    reader, writer = await asyncio.open_connection(*address)
    writer.write(hello_of(authority))
    async with asyncio.timeout(PATIENCE_S):
        (await line.get())()
        (connection,) = server.connections
        connection.close()
        assert await reader.read() == b""
    writer.close()
    assert not caplog.records


async def test_a_hello_that_never_ends_is_cut_off_while_it_waits(front, monkeypatch, stopped_line):
    (server, address), (line, may_go_on) = front, stopped_line
    monkeypatch.setattr(tls, "handshakes", lambda: line)
    _, writer = await asyncio.open_connection(*address)
    writer.write(b"\x16\x03\x01")
    async with asyncio.timeout(PATIENCE_S):
        while not line._waiting:
            await asyncio.sleep(0.01)
        writer.write(bytes(tls.MAX_HELLO_BYTES))
        while server.connections:
            await asyncio.sleep(0.01)
    assert not line._waiting
    may_go_on.set()
    writer.close()

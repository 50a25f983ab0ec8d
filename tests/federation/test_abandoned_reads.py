"""A history read leaves its queue when its asker gives up, or is about to."""

import asyncio
import socket
from types import SimpleNamespace

import pytest

from cairn.api.federation import room_history
from cairn.api.http import ROUTES
from cairn.cluster.client import Cluster
from cairn.federation.serve.front import history, shared_reads
from cairn.net.rpc.peers import Dialer
from cairn.runtime.clock import monotonic_s
from tests.rigs.http import bare_server
from tests.rigs.waiting import eventually

PATH = "/_matrix/federation/v1/state_ids/{room_id}"


async def test_reads_that_were_given_up_never_reach_the_shard(monkeypatch):
    arrived, reached, is_free = [], [], asyncio.Event()

    async def authenticate(request):
        arrived.append(request)
        return SimpleNamespace(origin="far.test")

    async def call(operation, room_id, origin, event_id):
        reached.append(event_id)
        await is_free.wait()
        return history.Reading()

    async def ask(event_id):
        reader, writer = await asyncio.open_connection(*address)
        path = f"{PATH.format(room_id='!a')}?event_id={event_id}"
        writer.write(f"GET {path} HTTP/1.1\r\nHost: a\r\n\r\n".encode())
        return reader, writer

    monkeypatch.setattr(room_history, "for_servers", authenticate)
    monkeypatch.setattr(shared_reads, "READS_PER_ORIGIN", 1)
    front = SimpleNamespace(cluster=Cluster("", 1, Dialer(None)), server_name="a")
    front.cluster.call = call
    reads = shared_reads.SharedReads(front)
    front.service = lambda _: reads
    service = history.History(front)
    front.service = lambda _: service
    server = bare_server(ROUTES, front)
    listener = socket.create_server(("127.0.0.1", 0))
    address = listener.getsockname()
    server.serve(listener, None)

    first = await ask("first")
    await eventually(lambda: reached)
    impatient = [await ask("given-up") for _ in range(5)]
    await eventually(lambda: len(arrived) == 6)
    for _, writer in impatient:
        writer.close()
    await eventually(lambda: not any(each.connection.is_open for each in arrived[1:]))
    retry = await ask("retry")
    is_free.set()
    for reader, writer in (first, retry):
        assert b" 404 " in await reader.readline()
        writer.close()
    await server.drain(1)
    assert reached == ["first", "retry"]


@pytest.mark.parametrize(
    ("method", "handler", "arguments"),
    [
        ("GET", room_history.event, "/{event_id}"),
        ("GET", room_history.backfill, "/{room_id}"),
        ("POST", room_history.get_missing_events, "/{room_id}"),
        ("GET", room_history.timestamp_to_event, "/{room_id}"),
        ("GET", room_history.event_auth, "/{room_id}/{event_id}"),
        ("GET", room_history.state_ids, "/{room_id}"),
    ],
)
async def test_a_read_that_outlasts_its_patience_is_told_when_to_retry(
    monkeypatch, method, handler, arguments
):
    async def authenticate(request):
        request.deadline_s = monotonic_s() + 0.05
        return SimpleNamespace(origin="far.test", parse=lambda gap: gap([], ["$a"]))

    monkeypatch.setattr(room_history, "for_servers", authenticate)
    front = SimpleNamespace(cluster=Cluster("", 1, Dialer(None)), server_name="a")
    front.cluster.call = lambda *_: asyncio.Event().wait()
    reads = shared_reads.SharedReads(front)
    front.service = lambda _: reads
    service = history.History(front)
    front.service = lambda _: service
    route = f"/_matrix/federation/v1/{handler.__name__}{arguments}"
    server = bare_server(ROUTES, front)
    listener = socket.create_server(("127.0.0.1", 0))
    address = listener.getsockname()
    server.serve(listener, None)

    reader, writer = await asyncio.open_connection(*address)
    path = route.format(room_id="!a", event_id="$a")
    async with asyncio.timeout(20):
        for _ in range(shared_reads.READS_PER_ORIGIN + 1):
            writer.write(f"{method} {path}?v=a&ts=1&dir=b&event_id=a HTTP/1.1\r\n\r\n".encode())
            reply = await reader.readuntil(b"}")
            assert reply.startswith(b"HTTP/1.1 429 ")
            assert b"retry_after_ms" in reply
    assert not reads.places_of("far.test").locked()
    writer.close()
    await server.drain(1)

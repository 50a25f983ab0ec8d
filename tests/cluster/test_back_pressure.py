"""What waits where, when a worker or a front is offered more than it can do."""

import asyncio
import socket
import ssl
import time
from types import SimpleNamespace

import pytest
import uvloop

from cairn.cluster import admission_queue as queue
from cairn.cluster.ownership import heartbeat
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.net.http import tls
from cairn.net.rpc.connection import Connection
from cairn.protocol.errors import MatrixError
from tests.rigs.http import bare_server
from tests.rigs.local import LocalCluster

RAN = []
BATCH = bytes(queue.INGEST.window // 4)


@operation("test.flood_in")
def flood_in(shard: Shard, index: int, events: bytes) -> None:
    with shard.lock("room"):
        time.sleep(0.005)
        shard.pause()
        RAN.append(f"flood {index}")


@operation("test.follow_up")
def follow_up(shard: Shard, index: int) -> None:
    with shard.lock("room"):
        RAN.append("follow-up")


@operation("test.get_stuck")
def get_stuck(shard: Shard, index: int, events: bytes) -> None:
    shard.wait(asyncio.sleep(3600))


@pytest.fixture
def patience_s(monkeypatch):
    def hold(seconds):
        for held in (flood_in, get_stuck):
            policy = queue.Policy(queue.INGEST, seconds, lambda *_: queue.Ticket())
            monkeypatch.setitem(queue.HELD, held.name, policy)

    RAN.clear()
    hold(60)
    return hold


async def test_a_flood_holds_up_neither_work_under_way_nor_other_shards(tmp_path, patience_s):
    async with LocalCluster(tmp_path) as local:
        flood = [local.call(flood_in, 0, BATCH) for _ in range(100)]
        await asyncio.gather(*flood, local.call(follow_up, 0), local.call(flood_in, 1, BATCH))
    assert len(RAN) == 102
    assert RAN.index("follow-up") < 50
    assert RAN.index("flood 1") < 50


async def test_calls_that_are_stuck_do_not_keep_others_out(tmp_path, patience_s):
    async with LocalCluster(tmp_path) as local:
        stuck = [asyncio.create_task(local.call(get_stuck, 0, BATCH)) for _ in range(12)]
        await asyncio.sleep(0.05)
        await asyncio.wait_for(local.call(flood_in, 0, BATCH), 30)
        assert not any(task.done() for task in stuck)
        for task in stuck:
            task.cancel()


async def test_a_long_line_refuses_newcomers_with_a_retry_and_then_recovers(tmp_path, patience_s):
    patience_s(0.05)
    async with LocalCluster(tmp_path) as local:
        flood = asyncio.gather(*[local.call(flood_in, 0, BATCH) for _ in range(20)])
        refusals = []
        while not refusals:
            calls = [local.call(flood_in, 0, BATCH) for _ in range(40)]
            flood = asyncio.gather(flood, *calls, return_exceptions=True)
            await asyncio.sleep(0.1)
            try:
                await local.call(flood_in, 0, BATCH)
            except MatrixError as refusal:
                refusals.append(refusal)
        assert (refusals[0].status, refusals[0].extra["retry_after_ms"] > 0) == (429, True)
        await flood
        await local.call(flood_in, 0, BATCH)


@pytest.mark.parametrize(("usual_patience_s", "is_refused"), [(10, True), (40, False)])
async def test_full_machines_refuse_members_sooner_but_not_servers(
    tmp_path, patience_s, monkeypatch, usual_patience_s, is_refused
):
    patience_s(usual_patience_s)
    monkeypatch.setattr(queue, "HURRIED_PATIENCE_S", 0)
    monkeypatch.setattr(heartbeat, "are_all_full", lambda view: True)
    async with LocalCluster(tmp_path) as local:
        calls = [local.call(flood_in, 0, BATCH) for _ in range(20)]
        outcomes = await asyncio.gather(*calls, return_exceptions=True)
    assert {each.status for each in outcomes if each} == ({429} if is_refused else set())
    assert len(RAN) == outcomes.count(None) > 0


def test_a_front_takes_many_waiting_connections_in_a_turn():
    async def turns_to_accept(count):
        server = bare_server()
        listener = socket.create_server(("127.0.0.1", 0), backlog=count)
        clients = [socket.create_connection(listener.getsockname()) for _ in range(count)]
        server.serve(listener, None)
        turns = 0
        while len(server.connections) < count:
            turns += 1
            await asyncio.sleep(0)
        await server.drain(1)
        for client in clients:
            client.close()
        return turns

    assert uvloop.run(turns_to_accept(200)) < 40


async def test_a_client_that_gave_up_in_line_gets_no_handshake(authority, monkeypatch):
    line, identity = [], authority.issue()
    queue = SimpleNamespace(join=lambda answer, party: line.append(answer), leave=line.remove)
    monkeypatch.setattr(tls, "handshakes", lambda: queue)
    server, listener = bare_server(), socket.create_server(("127.0.0.1", 0))
    client = socket.create_connection(listener.getsockname())
    server.serve(listener, (identity.certificate, identity.key))
    async with asyncio.timeout(10):
        with client:
            client.send(b"\x16\x03\x01")
            while not line:
                await asyncio.sleep(0.01)
        while server.connections:
            await asyncio.sleep(0.01)
    assert line == []
    await server.drain(1)


async def test_a_hello_in_two_packets_is_answered_only_in_its_turn(authority, monkeypatch):
    line, identity = asyncio.Queue(), authority.issue()
    queue = SimpleNamespace(join=lambda answer, party: line.put_nowait(answer))
    monkeypatch.setattr(tls, "handshakes", lambda: queue)
    server, listener = bare_server(), socket.create_server(("127.0.0.1", 0))
    reader, writer = await asyncio.open_connection(*listener.getsockname())
    server.serve(listener, (identity.certificate, identity.key))
    hello = ssl.MemoryBIO()
    with pytest.raises(ssl.SSLWantReadError):
        authority.client_context().wrap_bio(ssl.MemoryBIO(), hello, False, "a.test").do_handshake()
    async with asyncio.timeout(10):
        for piece in (hello.read(100), hello.read()):
            writer.write(piece)
            (await line.get())()
        assert await reader.readexactly(1) == b"\x16"
    writer.close()
    await server.drain(1)


def test_a_link_that_the_loop_has_just_closed_can_be_closed():
    async def close_twice():
        ours, theirs = socket.socketpair()
        with theirs:
            loop = asyncio.get_running_loop()
            transport, link = await loop.create_connection(lambda: Connection({}), sock=ours)
            own = transport.get_extra_info("socket")
            transport.set_protocol(asyncio.Protocol())  # So that the link does not hear of it.
            transport.abort()
            while own.fileno() >= 0:
                await asyncio.sleep(0)
            assert link.is_open
            link.close()
            return link.is_open

    assert not uvloop.run(close_twice())

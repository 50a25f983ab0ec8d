"""Wherever a request waits, it starts no write once its client has left, and ends one it began."""

import asyncio
import ctypes
import socket
import struct
from contextlib import asynccontextmanager
from types import SimpleNamespace

import pytest

from cairn.api.gate import Gate
from cairn.api.router import Router
from cairn.api.serving import http_server
from cairn.cluster.shard.operations import command
from cairn.cluster.shard.shard import Shard
from cairn.move import tunnel
from cairn.move.usher import Stage
from cairn.net.http.forwarding import Forwarder
from cairn.net.rpc.peers import Dialer, Server, for_client, remote
from cairn.rooms.ephemeral.receipts import add_receipt, own_receipts
from cairn.rooms.ephemeral.typists import Typists, set_typing
from cairn.runtime.abandonment import abandoned_if
from cairn.runtime.errors import Unavailable
from cairn.runtime.shared_work import SharedWork
from tests.cluster import ledger
from tests.cluster.held_up import GATES, CutLink, put_note_after_a_read
from tests.rigs.http import bare_front
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually
from tests.rooms.room_rig import ADA, new_room


@command("test.add_and_wait")
def add_and_wait(shard: Shard, name: str) -> None:
    ledger.add(shard, name, 1)
    shard.wait(GATES.pop().wait())


@for_client
@remote("test.note_arrival")
async def note_arrival(arrivals: list[str], name: str) -> None:
    arrivals.append(name)


def drop_all_packets(link):
    attach_filter, program = 26, ctypes.create_string_buffer(struct.pack("HBBI", 6, 0, 0, 0))
    link.setsockopt(
        socket.SOL_SOCKET, attach_filter, struct.pack("HP", 1, ctypes.addressof(program))
    )


def usher_at(stage):
    async def announce():
        pass

    return SimpleNamespace(
        stage=stage,
        on_retirement=[],
        arrivals=tunnel.Exit(),
        departures=tunnel.Exit(),
        announce=announce,
        changed=lambda _: asyncio.sleep(0.01),
    )


def gate_for(handler, usher, path="/note"):
    async def endpoint(request):
        request.sender = "@ada:a.test"
        await handler()
        return {}

    return Gate(bare_front(), Router([("PUT", path, endpoint)]), usher)


@asynccontextmanager
async def request_to(gate, path="/note"):
    """Gives a function that hangs up. On leaving, it waits for the request's end."""
    requests, ended = [], asyncio.Event()

    async def answer(request):
        requests.append(request)
        try:
            return await gate.answer(request)
        finally:
            ended.set()

    async def hang_up():
        client.close()
        await eventually(lambda: not requests[0].connection.is_open)

    server = http_server(bare_front(), answer)
    address = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
    server.serve(listener, None)
    with socket.create_connection(address) as client:
        client.sendall(b"PUT %b HTTP/1.1\r\ncontent-length: 0\r\n\r\n" % path.encode())
        await eventually(lambda: requests)
        yield hang_up
        await ended.wait()
    await server.drain(1)


def serving(handler):
    return request_to(gate_for(handler, usher_at(Stage.SERVING)))


@pytest.fixture
async def local(tmp_path):
    async with LocalCluster(tmp_path) as made:
        await made.call(ledger.balance, "a")
        yield made


def link_of(local):
    return local.cluster.dialer.connections[local.cluster.address_of("w0")]


@pytest.mark.parametrize("path", ["/note", "/_matrix/federation/note"])
@pytest.mark.parametrize("stage", [Stage.STARTING, Stage.SEALED])
async def test_a_write_that_was_held_at_the_gate_does_not_run(local, stage, path):
    usher = usher_at(stage)
    gate = gate_for(lambda: local.call(ledger.put_note, "a", b"late"), usher, path)
    async with request_to(gate, path) as hang_up:
        await hang_up()
        usher.stage = Stage.SERVING
    assert await local.call(ledger.get_note, "a") is None


async def test_nor_one_that_waits_in_its_shard(local):
    GATES.append(read := asyncio.Event())
    async with serving(lambda: local.call(put_note_after_a_read, "a", b"old")) as hang_up:
        await eventually(lambda: not GATES)
        await hang_up()
        await local.call(ledger.put_note, "a", b"new")
        read.set()
    assert await local.call(ledger.get_note, "a") == b"new"


async def test_nor_one_that_a_short_cut_or_a_pause_kept_from_its_worker(local):
    connection, other = link_of(local), local.add_front()[0]
    await other.call(ledger.balance, "a")
    link = CutLink(connection)
    async with serving(lambda: local.call(ledger.put_note, "a", b"old")) as hang_up:
        await eventually(lambda: any(b"old" in data for data in link.held))
        await hang_up()
        await other.call(ledger.put_note, "a", b"new")
        connection._transport = link._real
        link._real.write(b"".join(link.held))
    assert await other.call(ledger.get_note, "a") == b"new"


async def test_nor_one_that_a_slow_link_delivers_long_before_its_withdrawal(local):
    connection, other = link_of(local), local.add_front()[0]
    await other.call(ledger.balance, "a")
    link = CutLink(connection)
    async with serving(lambda: local.call(ledger.add, "a", 100)) as hang_up:
        await eventually(lambda: any(ledger.add.name.encode() in data for data in link.held))
        ahead = len(link.held)
        await hang_up()
        async with serving(lambda: other.call(ledger.add, "a", 1)):
            pass
        link._real.write(b"".join(link.held[:ahead]))
        for _ in range(2):  # By the second answer, the worker has read that call.
            await other.call(ledger.balance, "a")
        connection._transport = link._real
        link._real.write(b"".join(link.held[ahead:]))
    assert await other.call(ledger.balance, "a") == 1


@pytest.mark.parametrize(
    ("write", "old", "new"),
    [
        (set_typing, [30_000], [0]),
        (add_receipt, ["m.read", "$old", ""], ["m.read", "$new", ""]),
    ],
)
async def test_nor_a_typing_notice_or_a_receipt(local, write, old, new):
    def shown(shard):
        typists = shard.local(Typists).latest(room.room_id).user_ids
        return typists + [receipt.event_id for receipt in own_receipts(room, ADA)]

    room = await local.on_shard(0, new_room)
    connection, other = link_of(local), local.add_front()[0]
    await other.call(ledger.balance, "a")
    link = CutLink(connection)
    async with serving(lambda: local.call(write, room.room_id, ADA, *old)) as hang_up:
        await eventually(lambda: any(write.name.encode() in data for data in link.held))
        ahead = len(link.held)
        await hang_up()
        async with serving(lambda: other.call(write, room.room_id, ADA, *new)):
            pass
        link._real.write(b"".join(link.held[:ahead]))
        for _ in range(2):  # By the second answer, the worker has read that call.
            await other.call(ledger.balance, "a")
        connection._transport = link._real
        link._real.write(b"".join(link.held[ahead:]))
    assert await local.on_shard(0, shown) == new[1:2]


async def test_a_member_who_writes_through_two_fronts_at_once_is_served_by_both(local):
    async def write(front):
        with abandoned_if(lambda: False, lambda: "@ada:a.test"):
            await front.call(ledger.add, "a", 1)

    await asyncio.gather(*map(write, [local.cluster, local.add_front()[0]] * 50))
    assert await local.call(ledger.balance, "a") == 100


async def test_a_call_that_was_lost_on_the_wire_is_not_sent_again_once_withdrawn(monkeypatch):
    monkeypatch.setattr("cairn.net.rpc.connection.SILENT_PINGS", 10**6)
    server, dialer, arrivals = Server(), Dialer(None), []
    server.provide(arrivals, note_arrival)
    await server.listen("127.0.0.1:0", None)
    address = f"127.0.0.1:{server._listeners[0].sockets[0].getsockname()[1]}"
    await dialer.call(address, note_arrival, "first")
    near, [far] = dialer.connections[address], server._connections
    drop_all_packets(far._transport.get_extra_info("socket"))
    with abandoned_if(lambda: False) as withdraw_calls:
        call = asyncio.create_task(dialer.call(address, note_arrival, "late"))
        await eventually(lambda: near._calls)
        withdraw_calls()
        with pytest.raises(Unavailable):
            await asyncio.wait_for(call, 30)
    await dialer.call(address, note_arrival, "next")
    await eventually(lambda: not far.is_open)
    assert arrivals == ["first", "next"]
    dialer.close()
    server.close()


async def test_nor_one_that_waits_in_the_cluster_to_which_it_was_passed_on(local):
    new, old, gateway = usher_at(Stage.SERVING), usher_at(Stage.RETIRED), Server()
    gate_for(lambda: local.call(put_note_after_a_read, "a", b"old"), new)
    gateway.provide(new.arrivals, *tunnel.OFFERED)
    await gateway.listen(address := local._address("gateway"), None)
    old.peer = SimpleNamespace(dialer=Dialer(None), reach=lambda _: asyncio.sleep(0, address))
    GATES.append(read := asyncio.Event())
    async with request_to(gate_for(None, old)) as hang_up:
        await eventually(lambda: not GATES)
        await hang_up()
        await old.peer.dialer.call(address, tunnel.push, b"behind the withdrawal", None)
        await local.call(ledger.put_note, "a", b"new")
        read.set()
    old.peer.dialer.close()
    gateway.close()
    assert await local.call(ledger.get_note, "a") == b"new"


async def test_nor_one_that_a_slow_link_between_the_clusters_delivers_late(local):
    new, old, gateway = usher_at(Stage.SERVING), usher_at(Stage.RETIRED), Server()
    has_arrived = asyncio.Event()

    async def write():
        has_arrived.set()
        await local.call(ledger.add, "a", 100)

    gate_for(write, new)
    gateway.provide(new.arrivals, *tunnel.OFFERED)
    await gateway.listen(address := local._address("gateway"), None)
    old.peer = SimpleNamespace(dialer=Dialer(None), reach=lambda _: asyncio.sleep(0, address))
    link = CutLink(connection := await old.peer.dialer.connect(address))
    async with request_to(gate_for(None, old)) as hang_up:
        await eventually(lambda: any(b"/note" in data for data in link.held))
        ahead = len(link.held)
        await hang_up()
        async with serving(lambda: local.call(ledger.add, "a", 1)):
            pass
        link._real.write(b"".join(link.held[:ahead]))
        await has_arrived.wait()
        for _ in range(2):  # Time enough for a roll call that went no further than this front.
            await local.call(ledger.balance, "a")
        connection._transport = link._real
        link._real.write(b"".join(link.held[ahead:]))
    old.peer.dialer.close()
    gateway.close()
    assert await local.call(ledger.balance, "a") == 1


async def test_a_front_that_carries_a_connection_passes_on_nothing_from_a_client_that_has_left():
    sent, (near, client) = [], socket.socketpair()
    loop = asyncio.get_running_loop()
    link = SimpleNamespace(
        call=lambda *_, **__: loop.create_future(),
        notify=lambda name, body, can_wait: sent.append(bytes(body)),
    )
    transport, _ = await loop.create_connection(asyncio.Protocol, sock=near)
    accepted = SimpleNamespace(transport=transport, peer="", connection_lost=lambda _: None)
    (forwarder := Forwarder()).forward(accepted, b"hello", link)
    with client:
        client.sendall(b"a write")
    await eventually(lambda: not forwarder.streams)
    assert b"hello" in sent[0]
    assert b"a write" not in b"".join(sent)


@pytest.mark.parametrize("fault", ["none", "its reply is lost"])
async def test_a_request_whose_first_write_has_run_unheard_is_seen_through(local, fault):
    async def write():
        await local.call(add_and_wait, "a")
        await local.call(ledger.put_note, "a", b"the rest")

    GATES.append(written := asyncio.Event())
    async with serving(write) as hang_up:
        await eventually(lambda: not GATES)
        await hang_up()
        if fault != "none":
            link_of(local).close()
        written.set()
    assert await local.call(ledger.balance, "a") == 1
    assert await local.call(ledger.get_note, "a") == b"the rest"


async def test_so_is_one_whose_other_call_is_withdrawn_first(local):
    other = next(n for n in "bcdefgh" if local.cluster.shard_of(n) != local.cluster.shard_of("a"))
    has_left = asyncio.Event()

    async def second():
        await has_left.wait()
        await local.call(ledger.put_note, other, b"the rest")

    GATES.append(written := asyncio.Event())
    async with serving(lambda: asyncio.gather(local.call(add_and_wait, "a"), second())) as hang_up:
        await eventually(lambda: not GATES)
        await hang_up()
        has_left.set()
        await asyncio.sleep(0)
        await local.call(ledger.balance, other)
        written.set()
    assert await local.call(ledger.get_note, other) == b"the rest"


async def test_work_that_others_share_outlives_the_client_that_began_it(local):
    shared, has_left = SharedWork(), asyncio.Event()

    async def work():
        await has_left.wait()
        return await local.call(ledger.balance, "a")

    async with serving(lambda: shared.run("key", work)) as hang_up:
        await hang_up()
        has_left.set()
        assert await shared.run("key", work) == 0

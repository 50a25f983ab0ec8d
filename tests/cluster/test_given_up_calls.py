"""A call that was given up never runs after its successor."""

import asyncio
import socket
import sys
from types import SimpleNamespace

import pytest

from cairn.cluster.client import Cluster
from cairn.federation.client import FederationClient
from cairn.net.rpc.peers import Dialer
from cairn.protocol.signing import SigningKey
from cairn.runtime.abandonment import Abandoned, abandoned_if, is_abandoned
from cairn.runtime.errors import Unavailable
from tests.cluster import ledger
from tests.cluster.held_up import GATES, CutLink, put_note_after_a_read
from tests.rigs.http import bare_server
from tests.rigs.local import LocalCluster
from tests.rigs.waiting import eventually


async def give_up_a_write(local, front):
    """The write's first copy stays in the network, and its repeat is under way."""
    await front.call(ledger.put_note, "a", b"first")
    connection = front.dialer.connections[front.address_of(local.owner_of("a"))]
    link = CutLink(connection)
    write = asyncio.create_task(front.call(ledger.put_note, "a", b"old"))
    await eventually(lambda: any(b"old" in data for data in link.held))
    return connection, link, write


async def test_a_copy_that_arrives_after_its_repeat_does_not_run(tmp_path):
    async with LocalCluster(tmp_path) as local:
        connection, link, write = await give_up_a_write(local, local.cluster)
        connection.close()
        await write
        await local.call(ledger.put_note, "a", b"new")
        await link.heal()
        assert await local.call(ledger.get_note, "a") == b"new"


async def test_nor_does_it_when_its_shard_has_been_elsewhere_and_come_back(tmp_path):
    async with LocalCluster(tmp_path, workers=2, shards=1) as local:
        home, front = local.owner_of("a"), local.add_front()[0]
        (away,) = set(local.names) - {home}
        connection, link, write = await give_up_a_write(local, front)

        async def unreachable(address, direct=front.dialer.open):
            if address == front.address_of(home):
                raise Unavailable("The link is cut")
            return await direct(address)

        front.dialer.open, front.dialer.detour_to = unreachable, lambda _: None
        connection.close()
        await local.running[home].worker.drain()
        await write
        await front.call(ledger.put_note, "a", b"new")
        local.running[home].worker._is_draining = False
        await eventually(lambda: not local.cluster.view.workers[home].is_draining)
        await local.running[away].worker.drain()
        await eventually(lambda: local.running[home].worker.controllers[0].owned)
        await link.heal()
        assert await local.call(ledger.get_note, "a") == b"new"


async def test_the_kernel_of_a_killed_caller_sends_nothing_more():
    """A reset drops what waits to be sent. After an ordinary close that would follow."""
    script = (
        "import asyncio, os, sys; from cairn.net.rpc.peers import Dialer\n"
        "async def dial(): _ = await Dialer(None).open(sys.argv[1]); os.kill(os.getpid(), 9)\n"
        "asyncio.run(dial())"
    )
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        await (await asyncio.create_subprocess_exec(sys.executable, "-c", script, address)).wait()
        with listener.accept()[0] as link, pytest.raises(ConnectionResetError):
            link.recv(1)


async def test_a_copy_that_waits_for_a_read_does_not_write_after_its_repeat(tmp_path):
    async with LocalCluster(tmp_path) as local:
        GATES.append(gate := asyncio.Event())
        write = asyncio.create_task(local.call(put_note_after_a_read, "a", b"old"))
        await eventually(lambda: not GATES)
        local.cluster.dialer.hang_up(local.cluster.address_of("w0"))
        await write
        await local.call(ledger.put_note, "a", b"new")
        gate.set()
        assert await local.call(ledger.get_note, "a") == b"new"
        assert await local.call(ledger.get_note, "a") == b"new"


@pytest.mark.parametrize("has_begun", [False, True])
async def test_a_write_whose_client_hung_up_is_given_up_unless_it_has_begun(tmp_path, has_begun):
    async with LocalCluster(tmp_path) as local:
        front, is_cut, ended = local.add_front()[0], False, asyncio.Event()

        async def unless_cut(address, direct=front.dialer.open):
            if is_cut:
                raise Unavailable("The link is cut")
            return await direct(address)

        async def write(request):
            nonlocal is_cut
            await (front.call(ledger.add, "a", 1) if has_begun else front.call(ledger.balance, "a"))
            is_cut, front.dialer.open = True, unless_cut
            front.dialer.hang_up(front.address_of("w0"))
            requests.append(request)
            try:
                await front.call(ledger.put_note, "a", b"late")
            finally:
                ended.set()
            return {}

        requests, server = [], bare_server([("PUT", "/note", write)])
        address = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
        server.serve(listener, None)
        with socket.create_connection(address) as client:
            client.sendall(b"PUT /note HTTP/1.1\r\ncontent-length: 0\r\n\r\n")
            await eventually(lambda: requests)
        await eventually(lambda: not requests[0].connection.is_open)
        is_cut = False
        await ended.wait()
        await server.drain(1)
        assert await local.call(ledger.get_note, "a") == (b"late" if has_begun else None)


@pytest.mark.parametrize("paused", ["before it was read", "between its calls"])
async def test_a_paused_front_runs_no_write_whose_client_has_hung_up(tmp_path, paused):
    async with LocalCluster(tmp_path) as local:
        front = local.add_front()[0]
        await front.call(ledger.balance, "a")

        async def write(request):
            if paused == "between its calls":
                client.close()
            await front.call(ledger.put_note, "a", b"late")
            return {}

        server = bare_server([("PUT", "/note", write)])
        address = (listener := socket.create_server(("127.0.0.1", 0))).getsockname()
        server.serve(listener, None)
        with socket.create_connection(address) as client:
            await eventually(lambda: server.connections)
            client.sendall(b"PUT /note HTTP/1.1\r\ncontent-length: 0\r\n\r\n")
            if paused == "before it was read":
                client.close()
            await eventually(lambda: not server.connections)
        await server.drain(5)
        assert await local.call(ledger.get_note, "a") is None


async def test_nor_is_one_given_up_that_has_changed_another_server():
    async def connect(server, attempt):
        return b"{}"

    key = SigningKey.generate("a.test")
    client = FederationClient(lambda: key, None, SimpleNamespace(connect=connect))
    has_left = False
    with abandoned_if(lambda: has_left):
        await client.call("b.test", "PUT", "/invite", dict, {})
        has_left = True
        assert not is_abandoned()
    with abandoned_if(lambda: True):
        await client.call("b.test", "GET", "/profile", dict)
        with pytest.raises(Abandoned):
            await client.call("b.test", "PUT", "/invite", dict, {})


async def test_a_short_lived_cluster_leaves_the_dialer_its_detours():
    own = Cluster("node1", 1, dialer := Dialer(None))
    Cluster("", 1, dialer)
    assert dialer.detour_to.__self__ is own

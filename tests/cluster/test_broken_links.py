"""Calls between processes when a link is cut, or a peer freezes or dies."""

import asyncio
import contextlib
import random
import socket

import pytest
import uvloop

from cairn.net.rpc import peers as rpc
from cairn.net.rpc.connection import Connection, pack
from cairn.runtime.errors import Unavailable
from tests.cluster import ledger
from tests.rigs.local import LocalCluster


def cut(dialer, addresses, outcome):
    """Connections to `addresses`, for as long as they are in that set, end in `outcome`."""
    direct = dialer.open

    async def open_unless_cut(address):
        if address in addresses:
            await outcome()
        return await direct(address)

    dialer.open = open_unless_cut
    for address in addresses:
        dialer.hang_up(address)


async def time_out():
    raise Unavailable("Cannot reach it") from TimeoutError()


async def test_calls_and_pushes_go_round_a_cut_link_until_it_returns(tmp_path, monkeypatch):
    monkeypatch.setattr(rpc, "DETOUR_CHECK_S", 0.05)
    async with LocalCluster(tmp_path, workers=3) as local, asyncio.timeout(30):
        address, dialer = local.cluster.address_of(local.owner_of("a")), local.cluster.dialer
        cut(dialer, unreachable := {address}, time_out)
        seen = {}
        feed = local.feeds.open(ledger.BALANCE, lambda k, v, _: seen.update({k: v}), seen.pop)
        await feed.follow(["a"])
        assert await local.call(ledger.add, "a", 5) == 5
        assert seen == {"a": 5}
        await local.call(ledger.put_note, "a", note := bytes(range(256)) * 3000)
        assert await local.call(ledger.get_note, "a") == note

        relayed = dialer.connections[address]
        unreachable.clear()
        while relayed.is_open:
            await asyncio.sleep(0.02)
        assert seen == {}
        assert await local.call(ledger.add, "a", 1) == 6


async def refuse():
    raise Unavailable("Cannot reach it") from ConnectionRefusedError()


async def test_calls_go_round_a_firewall_that_refuses_them(tmp_path):
    async with LocalCluster(tmp_path, workers=3) as local, asyncio.timeout(30):
        address, dialer = local.cluster.address_of(local.owner_of("a")), local.cluster.dialer
        cut(dialer, {address}, refuse)
        with pytest.raises(Unavailable) as first:
            await dialer.connect(address)
        assert isinstance(first.value.__cause__, ConnectionRefusedError)  # Failover goes by this.
        assert await local.call(ledger.add, "a", 5) == 5
        assert dialer.connections[address].is_open


async def test_a_worker_relays_only_to_its_fellows(tmp_path):
    async with LocalCluster(tmp_path) as local:
        connection = await local.cluster.dialer.connect(local.cluster.address_of("w0"))
        with pytest.raises(Unavailable, match="not a worker"):
            await connection.call(rpc.RELAY, pack(f"unix:{tmp_path}/elsewhere"))


async def test_a_call_that_is_dialling_a_frozen_owner_turns_to_its_successor(tmp_path):
    async with LocalCluster(tmp_path, workers=2) as local, asyncio.timeout(30):
        owner = local.owner_of("a")
        cut(local.cluster.dialer, {local.cluster.address_of(owner)}, asyncio.Event().wait)
        call = asyncio.create_task(local.call(ledger.add, "a", 1))
        await local.crash(owner)
        assert await call == 1


def test_giving_up_at_any_point_of_a_handshake_logs_no_error(authority, caplog):
    tls, rng = authority.issue().server_context(), random.Random(1)

    def shake_hands_and_die(listener):
        with contextlib.suppress(OSError), listener:
            listener.settimeout(0.1)
            tls.wrap_socket(listener.accept()[0], server_side=True).close()

    async def give_up_at_random():
        dialer = rpc.Dialer(authority.client_context())
        for _ in range(150):
            listener = socket.create_server(("127.0.0.1", 0))
            address = f"127.0.0.1:{listener.getsockname()[1]}"
            peer = asyncio.to_thread(shake_hands_and_die, listener)
            both = asyncio.gather(peer, dialer.connect(address), return_exceptions=True)
            await asyncio.sleep(rng.uniform(0, 0.004))
            dialer.hang_up(address)
            assert isinstance((await both)[1], Connection | Unavailable)

    uvloop.run(give_up_at_random())
    assert not [record for record in caplog.records if record.name == "asyncio"]

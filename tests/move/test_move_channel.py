"""How calls to the other cluster find a node."""

import asyncio
import contextlib

from cairn.move.channel import Gateway
from cairn.move.partner import secret_context
from sim.servers.ports import free_port
from tests.move.moving_rig import SecretHolder, peer_by_secret

SECRET = b"s" * 32
KEYS = [f"token {number}" for number in range(300)]


async def test_keys_spread_over_the_nodes_and_avoid_a_dead_one():
    gateways = {f"127.0.0.1:{free_port()}": Gateway() for _ in range(3)}
    for address, gateway in gateways.items():
        await gateway.open(address, SecretHolder(SECRET))
    peer = peer_by_secret(list(gateways), SECRET)
    peer.dial_all()
    async with asyncio.timeout(30):
        while len(peer.dialer.connections) < len(gateways):
            await asyncio.sleep(0.01)
        first = {key: await peer.reach(key) for key in KEYS}
        assert all(list(first.values()).count(address) > 50 for address in gateways)

        dead, gateway = gateways.popitem()
        gateway.close()
        while peer.dialer.connections[dead].is_open:
            await asyncio.sleep(0.01)
        for key, address in first.items():
            assert await peer.reach(key) in (gateways if address == dead else [address])
    peer.close()
    for gateway in gateways.values():
        gateway.close()


async def test_a_gateway_that_closes_during_a_handshake_keeps_no_connection():
    gateway, port = Gateway(), free_port()
    await gateway.open(f"127.0.0.1:{port}", SecretHolder(SECRET))
    reader, writer = await asyncio.open_connection("127.0.0.1", port)
    async with asyncio.timeout(30):
        while not gateway._connections:
            await asyncio.sleep(0.01)
        gateway.close()
        with contextlib.suppress(ConnectionError):
            await writer.start_tls(secret_context(SECRET, is_server=False), server_hostname="any")
            assert await reader.read() == b""
    writer.close()

"""How much each kind of server keeps on disk, at its tidiest and without its write-ahead log."""

import asyncio

from sim.scenarios.density import at_rest
from sim.servers.cairn import Cairn
from sim.servers.homeserver import Homeserver
from sim.servers.synapse_tuned import TunedSynapse


async def stored_bytes(server: Homeserver) -> int:
    if isinstance(server, Cairn):
        return (await at_rest(server, "--older-than", "1d")).total()
    if isinstance(server, TunedSynapse):
        return await asyncio.to_thread(server.postgres.packed_bytes)
    raise TypeError(f"{type(server).__name__} cannot be weighed")

"""Carrying a connection between two processes that are both alive and cannot reach each other.

Bytes pass unchanged, so calls, pushes and leases keep their order, and losing either half closes
the other. To both ends it is an ordinary connection.
"""

import msgspec
from msgspec import Raw

from cairn.cluster.client import Cluster
from cairn.net.rpc.connection import Connection
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks


class Relay:
    """The worker in the middle. `handle` answers `rpc.RELAY`."""

    def __init__(self, cluster: Cluster, tasks: Tasks) -> None:
        self._cluster = cluster
        self._tasks = tasks

    def handle(self, caller: Connection, number: int, body: Raw) -> None:
        address = msgspec.msgpack.decode(body, type=str)
        if not any(worker.address == address for worker in self._cluster.view.workers.values()):
            raise Unavailable(f"{address} is not a worker of this cluster")
        self._tasks.spawn(self._join(caller, number, address))

    async def _join(self, caller: Connection, number: int, address: str) -> None:
        try:
            caller.splice(number, await self._cluster.dialer.open(address))
        except Unavailable as error:
            caller.refuse(number, error)

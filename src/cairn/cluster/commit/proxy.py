"""A worker's way to the log through the commit proxy: the supervisor beside etcd's leader.

The commit proxy makes one call of all the workers' calls. It is only a short cut. It keeps nothing,
fencing stays in the changes' guards, and a worker that gets no answer goes straight to the log for
a while. It gives up soon enough for the next heartbeat to renew the lease in time.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from typing import TypeVar

from cairn.cluster.directory import View
from cairn.net.rpc.peers import Dialer, Server, remote
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import Change, Log, Span
from cairn.storage.logs.grouping import GroupCommit, GroupRead

T = TypeVar("T")

PATIENCE_S = 0.7
AVOID_S = 10.0


@remote("cluster.commit_in_group")
async def commit_in_group(groups: GroupCommit, changes: Sequence[Change]) -> list[bool]:
    return await groups.commit(changes)


@remote("cluster.commit_with_others")
async def commit_with_others(groups: GroupCommit, changes: Sequence[Change]) -> list[bool]:
    return await groups.commit_with_others(changes)


@remote("cluster.read_in_group")
async def read_in_group(groups: GroupRead, spans: Sequence[Span]) -> list[list[Row]]:
    return await groups.read(spans)


def serve_as_commit_proxy(server: Server, log: Log) -> None:
    server.provide(GroupCommit(log), commit_in_group, commit_with_others)
    server.provide(GroupRead(log), read_in_group)


class ProxyRoute:
    """For commits that delete nothing, and small reads. Like the log, it never repeats a call."""

    def __init__(self, log: Log, dialer: Dialer, address_of: Callable[[str], str]) -> None:
        """`address_of` gives where a node's supervisor answers, or nothing."""
        self._log = log
        self._dialer = dialer
        self._address_of = address_of
        self._address = ""
        self._avoid_until: dict[str, float] = {}

    @property
    def is_open(self) -> bool:
        return bool(self._address) and monotonic_s() > self._avoid_until.get(self._address, 0)

    def follow(self, view: View) -> None:
        nodes = [worker.node for worker in view.workers.values() if worker.is_beside_leader]
        self._address = self._address_of(nodes[0]) if len(set(nodes)) == 1 else ""

    async def commit(self, changes: Sequence[Change], can_wait: bool = False) -> list[bool]:
        if not self.is_open:
            return await self._log.commit(changes)
        call = commit_with_others if can_wait else commit_in_group
        return await self._answer(self._dialer.call(self._address, call, changes))

    async def read(self, spans: Sequence[Span]) -> list[list[Row]]:
        if not self.is_open:
            return await self._log.read(spans)
        return await self._answer(self._dialer.call(self._address, read_in_group, spans))

    async def _answer(self, call: Awaitable[T]) -> T:
        address = self._address
        try:
            async with asyncio.timeout(PATIENCE_S):
                return await call
        except (Unavailable, MatrixError, TimeoutError) as error:
            self._avoid_until[address] = monotonic_s() + AVOID_S
            raise Unavailable(f"The commit proxy did not answer: {error!r}") from error

"""A worker's way to the log through the commit proxy: the supervisor beside etcd's leader.

The commit proxy makes one call of all the workers' calls. It is only a short cut. It keeps nothing,
fencing stays in the changes' guards, and a worker that gets no answer goes straight to the log for
a while. It gives up soon enough for the next heartbeat to renew the lease in time.
"""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from contextlib import suppress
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
READ_BY_S = 0.15
"""From the start of a call. A later read is left out, so that it cannot cost a lease."""


@remote("cluster.commit_in_group")
async def commit_in_group(groups: GroupCommit, changes: Sequence[Change]) -> list[bool]:
    return await groups.commit(changes)


@remote("cluster.commit_and_read")
async def commit_and_read(
    groups: tuple[GroupCommit, GroupRead], changes: Sequence[Change], spans: Sequence[Span]
) -> tuple[list[bool], list[list[Row]] | None]:
    """For heartbeats. Those that share a commit also share the read that follows it."""
    (commits, reads), deadline = groups, monotonic_s() + READ_BY_S
    applied = await commits.commit_with_others(changes)
    if (left_s := deadline - monotonic_s()) > 0:
        with suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(left_s):
                return applied, await reads.read(spans)
    return applied, None


@remote("cluster.read_in_group")
async def read_in_group(groups: GroupRead, spans: Sequence[Span]) -> list[list[Row]]:
    return await groups.read(spans)


def serve_as_commit_proxy(server: Server, log: Log) -> None:
    commits, reads = GroupCommit(log), GroupRead(log)
    server.provide(commits, commit_in_group)
    server.provide(reads, read_in_group)
    server.provide((commits, reads), commit_and_read)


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

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        if not self.is_open:
            return await self._log.commit(changes)
        return await self._answer(self._dialer.call(self._address, commit_in_group, changes))

    async def commit_and_read(
        self, changes: Sequence[Change], spans: Sequence[Span]
    ) -> tuple[list[bool], list[list[Row]] | None]:
        """Waits a moment for other workers. The rows are from after the commit, if they came."""
        if not self.is_open:
            return await self._log.commit(changes), None
        return await self._answer(self._dialer.call(self._address, commit_and_read, changes, spans))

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

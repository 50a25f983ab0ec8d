"""Sends a worker's records to the log by way of the scribe: the supervisor beside etcd's leader.

The scribe makes one transaction of all the workers' commits. It is only a short cut. It keeps
nothing, fencing stays in the changes' guards, and a worker that gets no answer goes straight to
the log for a while. Heartbeats never pass through it, so no lease depends on it.
"""

import asyncio
import time
from collections.abc import Callable, Sequence

from cairn.cluster.directory import View
from cairn.cluster.rpc import Dialer, remote
from cairn.protocol.errors import MatrixError
from cairn.storage.errors import Unavailable
from cairn.storage.log import Change, Log
from cairn.storage.logs.grouping import GroupCommit

PATIENCE_S = 0.7
AVOID_S = 3.0


@remote
async def commit_in_group(groups: GroupCommit, changes: Sequence[Change]) -> list[bool]:
    return await groups.commit(changes)


class ScribeRoute:
    def __init__(self, log: Log, dialer: Dialer, address_of: Callable[[str], str]) -> None:
        """`address_of` gives where a node's supervisor answers, or nothing."""
        self._log = log
        self._dialer = dialer
        self._address_of = address_of
        self._address = ""
        self._avoid_until = 0.0

    @property
    def is_open(self) -> bool:
        return bool(self._address) and time.monotonic() > self._avoid_until

    def follow(self, view: View) -> None:
        nodes = [worker.node for worker in view.workers.values() if worker.is_beside_leader]
        self._address = self._address_of(min(nodes)) if nodes else ""

    async def commit(self, changes: Sequence[Change]) -> list[bool]:
        if not self.is_open:
            return await self._log.commit(changes)
        try:
            async with asyncio.timeout(PATIENCE_S):
                return await self._dialer.call(self._address, commit_in_group, changes)
        except (Unavailable, MatrixError, TimeoutError) as error:
            self._avoid_until = time.monotonic() + AVOID_S
            raise Unavailable(f"The scribe did not commit: {error!r}") from error

"""A front's part in draining its node: sending its clients to other nodes, a few at a time.

All at once, their handshakes and first syncs would hold up the other nodes' replies. The ports
stay open, so a client that knows no other address comes back, and is served.
"""

import asyncio
from typing import Any

from cairn.cluster.deployment.access import Access
from cairn.cluster.front import Front
from cairn.net.http.overflow import Overflow
from cairn.net.http.server import HttpServer
from cairn.node.drain.drainer import POLL_S, note_clients_gone
from cairn.node.settings import ProcessSettings
from cairn.runtime.clock import monotonic_s
from cairn.runtime.randomness import chance
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks

NOTICE_SHARE, SPREAD_SHARE, GRACE_SHARE = 0.1, 0.6, 0.1
"""Of `processes.drain_timeout`: for a load balancer to see `/ready` fail, the most for dismissing
the connections, and for an idle one to bring a request, whose reply can announce the close."""
DISMISSALS_PER_S = 25
ROUND_REST_S = 10.0
LONGEST_REQUEST_S = 600.0
"""A client that never finishes must not hold up a drain for good."""


class DrainingFront:
    def __init__(
        self, front: Front, access: Access, http: HttpServer[Any], overflow: Overflow
    ) -> None:
        self._front = front
        self._access = access
        self._http = http
        self._overflow = overflow
        self._timeout_s = front.settings.of(ProcessSettings).drain_timeout
        self._mark = ""
        self._dismissed_share = 0.0
        self._tasks = Tasks()
        front.cluster.on_view.append(self._follow_view)

    def takes_guest(self) -> bool:
        """Whether to answer a sync that another front passes on. Those leave at the same pace."""
        return chance.random() >= self._dismissed_share

    def _follow_view(self) -> None:
        view, node = self._front.cluster.view, self._access.node
        mark = view.drained[node] if view.is_drained(node) else ""
        is_full = node in view.crowded_nodes() or node in view.starved_nodes()
        self._overflow.takes_clients = not (mark or is_full)
        if mark != self._mark:
            self._tasks.cancel()
            self._mark, self._dismissed_share = mark, 0.0
            if mark:
                self._tasks.spawn(self._let_clients_go(mark))

    async def _let_clients_go(self, mark: str) -> None:
        dialer, name = self._access.dialer, self._front.name
        supervisor = self._access.supervisor_of(self._access.node)
        await asyncio.sleep(NOTICE_SHARE * self._timeout_s)
        while True:
            await self._dismiss_all()
            await persist(lambda: dialer.call(supervisor, note_clients_gone, name, mark), POLL_S)
            await asyncio.sleep(ROUND_REST_S)

    async def _dismiss_all(self) -> None:
        leaving, began = list(self._http.connections), monotonic_s()
        spread_s = min(len(leaving) / DISMISSALS_PER_S, SPREAD_SHARE * self._timeout_s)
        for number, connection in enumerate(leaving):
            share = number / len(leaving)
            if (early_s := began + share * spread_s - monotonic_s()) > 0:
                await asyncio.sleep(early_s)
            self._dismissed_share = max(self._dismissed_share, share)
            connection.dismiss()
        self._dismissed_share = 1.0
        idle_until = monotonic_s() + GRACE_SHARE * self._timeout_s
        deadline = idle_until + LONGEST_REQUEST_S
        while (leaving := [each for each in leaving if each.is_open]) and monotonic_s() < deadline:
            for connection in leaving:
                connection.dismiss()  # Again, for a long poll that has begun since.
                if not connection.requests and monotonic_s() >= idle_until:
                    connection.close()
            await asyncio.sleep(POLL_S)

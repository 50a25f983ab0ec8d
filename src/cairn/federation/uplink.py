"""Finding out that a front has no route to other servers, by having another node try one.

From one machine, a dead server and a lost uplink look the same.
"""

import asyncio
import logging
from collections.abc import Callable
from contextlib import suppress

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Unreachable
from cairn.federation.outside import remote, web
from cairn.net.rpc import peers
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance

logger = logging.getLogger(__name__)

FROM_LEVEL = 8
CHECK_INTERVAL_S = 5.0
"""Also the time without any answer, after a failure, before the first check."""
PROBE_TIMEOUT_S = 5.0
WITNESSES = 2
"""Other fronts that are asked in one check. The first may have no route either."""


class Uplink:
    def __init__(self, front: Front) -> None:
        self.is_lost = False
        """Another node reaches a server that this front does not, and nobody answers this one."""
        self.other_nodes: Callable[[], list[str]] = list
        """The addresses of their fronts."""
        self.on_reached_elsewhere: Callable[[str], None] = lambda server: None
        self._front = front
        self._answered = self._silent = ""
        """The last server to answer, and the last to fail since."""
        self._is_checking = False
        remote(front).discovery.on_outcome = self._note

    async def reaches(self, server: str) -> bool:
        """Any status will do. A failure here starts no check, or two nodes would never stop."""
        with suppress(Unreachable):
            for route in (await remote(self._front).discovery.routes(server))[:2]:
                url, host = f"https://{route.address}{endpoint('v1/version')}", route.host_header
                with suppress(Unreachable):
                    await web(self._front).fetch(
                        "GET",
                        url,
                        headers={"Host": host},
                        timeout_s=PROBE_TIMEOUT_S,
                        tls_name=route.tls_name,
                    )
                    self._note(server, has_answered=True)
                    return True
        return False

    def _note(self, server: str, has_answered: bool) -> None:
        if has_answered:
            self._answered, self._silent, self.is_lost = server, "", False
            return
        self._silent = server
        if not self._is_checking:
            self._is_checking = True
            self._front.tasks.spawn(self._check())

    async def _check(self) -> None:
        """For as long as the proof can be repeated."""
        try:
            await asyncio.sleep(CHECK_INTERVAL_S)
            while (server := self._silent) and await self._is_our_fault(server):
                if not self.is_lost:
                    logger.warning("Only another node reaches %s, so it takes over", server)
                    self.on_reached_elsewhere(server)
                self.is_lost = True
                await asyncio.sleep(CHECK_INTERVAL_S)
        finally:
            self.is_lost = self._is_checking = False

    async def _is_our_fault(self, server: str) -> bool:
        """The last to answer is tried too, so that no server takes our duties by ignoring us."""
        cluster, others = self._front.cluster, self.other_nodes()
        if not others or cluster.view.level < FROM_LEVEL:
            return False
        ours = filter(None, {server, self._answered})
        if any(await asyncio.gather(*map(self.reaches, ours))):
            return False
        for address in chance.sample(others, min(len(others), WITNESSES)):
            with suppress(Unavailable):
                if await cluster.dialer.call(address, try_server, server):
                    return bool(self._silent)
        return False


@peers.remote("federation.try_server")
async def try_server(uplink: Uplink, server: str) -> bool:
    return await uplink.reaches(server)

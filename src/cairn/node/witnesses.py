"""A starting node's proof that no machine was shut out while it was down.

Until it has that, a removed machine looks like a member, and could give it a false roster or log.
Every node that took part in the removal refuses this node's keys. So those are still good if most
storage nodes take them. With fewer the log cannot run, unless some have never had a seat in it.
"""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Collection

from cairn.cluster.deployment.access import Access, roster_version
from cairn.cluster.roster import NodeEntry
from cairn.node.etcd.recovery import quorum
from cairn.protocol.errors import MatrixError
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

RETRY_S, ROUND_S = 0.1, 10.0
"""Each round goes by the roster that this machine has by then."""


class Witnesses:
    def __init__(self, access: Access, name: str) -> None:
        self._access, self._name = access, name
        self._silent: set[str] = set()

    @property
    def state(self) -> str:
        """Empty unless the node is waiting."""
        return f"waiting for {', '.join(sorted(self._silent))}" if self._silent else ""

    async def await_majority(
        self, never_seated: Callable[[], Awaitable[Collection[str]]] | None = None
    ) -> None:
        """`never_seated` gives the storage nodes without which the log can start."""
        if self._access.charter.is_local:  # Its nodes share one `secrets/`.
            return
        uncounted: Collection[str] = ()
        while not await self._hears_majority(uncounted):
            logger.warning(
                "This node serves nobody until most storage nodes answer, and is %s. If they have "
                "left the cluster, copy cluster.json from another node.",
                self.state,
            )
            uncounted = await never_seated() if never_seated else ()
        self._silent = set()

    async def _hears_majority(self, uncounted: Collection[str]) -> bool:
        await self._access.refresh()
        nodes = self._access.charter.roster.storage()
        others = [node for node in nodes if node.name != self._name]
        most_silent = len(nodes) - quorum(len(nodes) - len(uncounted))
        self._silent = {node.name for node in others}
        tasks = Tasks()
        try:
            answers = asyncio.as_completed([tasks.spawn(self._call(node)) for node in others])
            async with asyncio.timeout(ROUND_S):
                while len(self._silent) > most_silent:
                    self._silent.remove(await next(answers))
        except TimeoutError:
            return False
        finally:
            tasks.cancel()
        return True

    async def _call(self, node: NodeEntry) -> str:
        while True:
            with contextlib.suppress(Unavailable, MatrixError):
                await self._access.dialer.call(node.address(), roster_version)
                return node.name
            await asyncio.sleep(RETRY_S)

"""How a front learns the state of the cluster from a shard worker, and is counted as alive."""

import asyncio
from collections.abc import Callable, Sequence
from contextlib import suppress

from cairn.cluster.client import Cluster
from cairn.cluster.directory import View
from cairn.cluster.levels import known_level
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance

POLL_INTERVAL_S, HURRIED_POLL_S = 0.3, 0.06
ANSWER_TIMEOUT_S = 1.0
FRONT_TIMEOUT_S = 3.0
RETURN_INTERVAL_S, RETURN_PATIENCE_S = 10.0, 0.1
"""For a front that had to turn to a farther worker, and tries the nearest again."""


class Viewpoint:
    """The worker's side."""

    def __init__(self, cluster: Cluster, has_lease: Callable[[], bool]) -> None:
        self.cluster = cluster
        self.has_lease = has_lease
        self.last_heard: dict[str, tuple[float, list[int], bool]] = {}
        """When each front last asked, its demand then, and whether it was shut in."""

    def recent_fronts(self) -> list[str]:
        cutoff = monotonic_s() - FRONT_TIMEOUT_S
        self.last_heard = {name: each for name, each in self.last_heard.items() if each[0] > cutoff}
        return sorted(self.last_heard)

    def demands(self) -> dict[str, list[int]]:
        return {name: demand for name, (_, demand, _) in self.last_heard.items() if any(demand)}

    def shut_in(self) -> list[str]:
        return [name for name, (*_, is_shut_in) in self.last_heard.items() if is_shut_in]


@remote("cluster.current_view")
async def current_view(
    viewpoint: Viewpoint, front: str, demand: list[int], is_shut_in: bool
) -> View:
    if not viewpoint.has_lease():
        raise Unavailable("This worker is out of touch with the log")
    if front:
        viewpoint.last_heard[front] = monotonic_s(), demand, is_shut_in
    return viewpoint.cluster.view


class ViewFollower:
    """The front's side. Repeat `keep_up` every `POLL_INTERVAL_S`.

    `seeds` are shard workers' addresses, nearest first. With an empty `name`, the caller looks
    without being listed as a front.
    """

    def __init__(self, cluster: Cluster, name: str, seeds: Sequence[str]) -> None:
        self._cluster = cluster
        self._name = name
        self._seeds = list(seeds)
        self._home = self._seeds[0]
        self._return_at = 0.0

    async def refresh(self) -> None:
        if self._home != self._seeds[0] and monotonic_s() > self._return_at:
            self._return_at = monotonic_s() + RETURN_INTERVAL_S
            with suppress(Unavailable, TimeoutError):
                async with asyncio.timeout(RETURN_PATIENCE_S):
                    self._home = await self._ask(self._seeds[0])
                return
        try:
            await self._ask(self._home)
        except (Unavailable, TimeoutError):
            known = {*self._seeds, *(w.address for w in self._cluster.view.workers.values())}
            await self._find_home(chance.sample(sorted(known), len(known)))

    async def keep_up(self) -> None:
        """Refresh, and go on doing so quickly for as long as calls wait for a new owner."""
        await self.refresh()
        while self._cluster.expects_failover():
            await asyncio.sleep(HURRIED_POLL_S)
            await self.refresh()

    async def _ask(self, address: str) -> str:
        cluster = self._cluster
        async with asyncio.timeout(ANSWER_TIMEOUT_S):
            report = self._name, cluster.demand(), cluster.is_shut_in()
            view = await cluster.dialer.call(address, current_view, *report)
        known_level(view.level)
        cluster.adopt(view)
        return address

    async def _find_home(self, addresses: list[str]) -> None:
        answers = await asyncio.gather(*map(self._ask, addresses), return_exceptions=True)
        answered = [answer for answer in answers if isinstance(answer, str)]
        if not answered:
            raise Unavailable("No shard worker answers")
        self._home = self._seeds[0] if self._seeds[0] in answered else answered[0]
        self._return_at = monotonic_s() + RETURN_INTERVAL_S

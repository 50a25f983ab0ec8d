"""Every front's copy of the list of absent servers, so that whichever hears from one can say so."""

import asyncio
from collections.abc import Callable
from functools import partial

from cairn.cluster.front import Front, standing
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.federation.outbound.absences import RETRY_TIMES, seen
from cairn.runtime.clock import monotonic_s

REPORT_INTERVAL_S = 5.0
FOLLOW_AGAIN_S = 0.5


@standing
class Sightings:
    def __init__(self, front: Front) -> None:
        self.retry_at_ms: dict[str, int] = {}
        """For each absent server. It may lag: see `retry_time`."""
        self.on_absence: Callable[[str, int], None] = lambda server, retry_at_ms: None
        self._front = front
        self._reported_at: dict[str, float] = {}
        """For absent servers only."""
        self._lost: dict[int, asyncio.Future[None]] = {}
        self._feed = front.feeds.open(RETRY_TIMES, self._update, self._on_lost)
        for index in range(front.cluster.shard_count):
            front.tasks.repeat(partial(self._follow_until_lost, index), FOLLOW_AGAIN_S)

    def note(self, server: str) -> None:
        """Called for every request whose signature is good."""
        if self.retry_at_ms.get(server):
            now = monotonic_s()
            if self._reported_at.get(server, 0.0) < now - REPORT_INTERVAL_S:
                self._reported_at[server] = now
                self._front.tasks.spawn(self._front.cluster.call(seen, server))

    async def retry_time(self, server: str, has_changed: bool) -> int | None:
        """None unless the server is absent. `has_changed` waits for pushes that are being held."""
        index = self._front.cluster.shard_of(server)
        await self.follow(index)
        if has_changed:
            await self._front.feeds.flush([index])
        return self.retry_at_ms.get(server)

    async def follow(self, index: int) -> asyncio.Future[None]:
        """The future is done when the shard has closed, or the link to it has broken."""
        await self._feed.follow([key_on_shard(index, self._front.cluster.shard_count)])
        if index not in self._lost:
            self._lost[index] = asyncio.get_running_loop().create_future()
        return self._lost[index]

    async def _follow_until_lost(self, index: int) -> None:
        await asyncio.shield(await self.follow(index))

    def _on_lost(self, key: str) -> None:
        if lost := self._lost.pop(self._front.cluster.shard_of(key), None):
            lost.set_result(None)

    def _update(self, key: str, times: dict[str, int | None], is_first: bool) -> None:
        if is_first:
            shard_of = self._front.cluster.shard_of
            kept = {s: at for s, at in self.retry_at_ms.items() if shard_of(s) != shard_of(key)}
            self.retry_at_ms = kept
        for server, retry_at_ms in times.items():
            if retry_at_ms is None:
                self.retry_at_ms.pop(server, None)
                self._reported_at.pop(server, None)
            else:
                self.retry_at_ms[server] = retry_at_ms
                self.on_absence(server, retry_at_ms)

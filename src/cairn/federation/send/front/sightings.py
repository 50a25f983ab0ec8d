"""Every front's copy of the list of absent servers, so that whichever hears from one can say so."""

import asyncio
from collections.abc import Callable
from functools import partial

from cairn.cluster.front import Front, standing
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.federation.send.shard.absences import RETRY_TIMES, seen
from cairn.runtime.clock import monotonic_s

REPORT_INTERVAL_S = 5.0
FOLLOW_AGAIN_S = 0.5


@standing
class Sightings:
    def __init__(self, front: Front) -> None:
        self.retry_at: dict[str, float] = {}
        """For each absent server: a monotonic time, or 0 if due. It may lag: see `retry_time`."""
        self.on_absence: Callable[[str, float], None] = lambda server, retry_at: None
        self._front = front
        self._reported_at: dict[str, float] = {}
        """For absent servers only."""
        self._lost: dict[int, asyncio.Future[None]] = {}
        self._feed = front.feeds.open(RETRY_TIMES, self._update, self._on_lost)
        for index in range(front.cluster.shard_count):
            front.tasks.repeat(partial(self._follow_until_lost, index), FOLLOW_AGAIN_S)

    def note(self, server: str) -> None:
        """Called for every request whose signature is good."""
        if self.retry_at.get(server):
            now = monotonic_s()
            if self._reported_at.get(server, 0.0) < now - REPORT_INTERVAL_S:
                self._reported_at[server] = now
                self._front.tasks.spawn(self._front.cluster.call(seen, server))

    async def retry_time(self, server: str, has_changed: bool) -> float | None:
        """None unless the server is absent. `has_changed` waits for pushes that are being held."""
        index = self._front.cluster.shard_of(server)
        await self.follow(index)
        if has_changed:
            await self._front.feeds.flush([index])
        return self.retry_at.get(server)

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

    def _update(self, key: str, waits_ms: dict[str, int | None], is_first: bool) -> None:
        if is_first:
            shard_of = self._front.cluster.shard_of
            kept = {s: at for s, at in self.retry_at.items() if shard_of(s) != shard_of(key)}
            self.retry_at = kept
        for server, wait_ms in waits_ms.items():
            if wait_ms is None:
                self.retry_at.pop(server, None)
                self._reported_at.pop(server, None)
            else:
                retry_at = self.retry_at[server] = wait_ms and monotonic_s() + wait_ms / 1000
                self.on_absence(server, retry_at)

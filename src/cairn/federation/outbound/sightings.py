"""Every front's copy of the list of absent servers, so that whichever hears from one can say so."""

import time
from collections.abc import Callable

from lru import LRU

from cairn.cluster.front import Front, standing
from cairn.cluster.subscriptions.topics import key_on_shard
from cairn.federation.outbound.absences import RETRY_TIMES, seen

REPORT_INTERVAL_S = 5.0
FOLLOW_INTERVAL_S = 2.0


@standing
class Sightings:
    def __init__(self, front: Front) -> None:
        self.retry_at_ms: dict[str, int] = {}
        """For each absent server. It is up to date only just after `follow`."""
        self.on_absence: Callable[[str, int], None] = lambda server, retry_at_ms: None
        self._front = front
        self._reported_at: LRU[str, float] = LRU(10_000)
        self._feed = front.feeds.open(RETRY_TIMES, self._update, lambda key: None)
        for index in range(front.cluster.shard_count):
            self._keep_following(index)

    def note(self, server: str) -> None:
        """Called for every request whose signature is good."""
        if self.retry_at_ms.get(server):
            now = time.monotonic()
            if self._reported_at.get(server, 0.0) < now - REPORT_INTERVAL_S:
                self._reported_at[server] = now
                self._front.tasks.spawn(self._front.cluster.call(seen, server))

    async def follow(self, server: str | int) -> None:
        """Return once `retry_at_ms` is up to date for a server, or for a shard's servers."""
        cluster = self._front.cluster
        await self._feed.follow([key_on_shard(cluster.shard_of(server), cluster.shard_count)])

    def _keep_following(self, index: int) -> None:
        self._front.tasks.repeat(lambda: self.follow(index), FOLLOW_INTERVAL_S)

    def _update(self, key: str, times: dict[str, int | None], is_first: bool) -> None:
        if is_first:
            shard_of = self._front.cluster.shard_of
            kept = {s: at for s, at in self.retry_at_ms.items() if shard_of(s) != shard_of(key)}
            self.retry_at_ms = kept
        for server, retry_at_ms in times.items():
            if retry_at_ms is None:
                self.retry_at_ms.pop(server, None)
            else:
                self.retry_at_ms[server] = retry_at_ms
                self.on_absence(server, retry_at_ms)

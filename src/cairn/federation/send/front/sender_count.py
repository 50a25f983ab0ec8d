"""How many fronts send: more than the cluster's size calls for, while senders are short of CPU."""

import asyncio
from collections.abc import Callable
from contextlib import suppress
from math import ceil

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.subscriptions.topics import Topic, key_on_shard
from cairn.rooms.outbox.lanes import fewest_senders
from cairn.runtime.clock import monotonic_s
from cairn.runtime.load import SPARE_SHARE, load

GROW_AFTER_S, SHRINK_AFTER_S = 10.0, 300.0
"""Every change costs handshakes with the servers that move."""
GROWTH = 1.5
SHORT_SHARE = 0.8
"""A front this busy is about to limit the cluster. Below it, more senders only cost more CPU."""
FOLLOW_AGAIN_S, FIRST_ANSWER_S = 0.5, 2.0
HOME_SHARD = 0

WANTED = Records(131, "senders wanted", int, Retention(Keep.FLOOR, "One row, on the first shard."))
WANTED_TOPIC: Topic[int] = Topic("senders", int, lambda shard, key: WANTED.get(shard) or 0)


@operation("federation.change_senders")
def change_senders(shard: Shard, index: int, before: int, after: int) -> None:
    """Several senders may ask at once, and only the first counts."""
    if (WANTED.get(shard) or 0) == before:
        WANTED.put(shard, value=after)
        WANTED_TOPIC.publish(shard, key_on_shard(index, shard.host.shard_count), after)


class SenderCount:
    def __init__(self, front: Front, on_change: Callable[[], None]) -> None:
        self._front = front
        self._on_change = on_change
        self._wanted = 0
        self._is_known, self._is_lost = asyncio.Event(), asyncio.Event()
        self._reviewed_at = self._pressed_since = self._calm_since = monotonic_s()
        self._sending_s = 0.0
        self._feed = front.feeds.open(WANTED_TOPIC, self._update, lambda _: self._is_lost.set())
        front.tasks.repeat(self._follow_until_lost, FOLLOW_AGAIN_S)

    def among(self, fronts: int) -> int:
        return min(fronts, max(fewest_senders(fronts), self._wanted))

    async def first_answer(self) -> None:
        """One shard that is down must not stop all sending, so this does not wait for long."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._is_known.wait(), FIRST_ANSWER_S)

    def add_work(self, seconds: float) -> None:
        """The part of sending that can be timed: signing, sharing out and writing."""
        self._sending_s += seconds

    def review(self) -> None:
        """A sender calls this every few seconds while it has work."""
        now, fronts = monotonic_s(), len(self._front.cluster.view.fronts())
        sending_share = self._sending_s / max(now - self._reviewed_at, 1e-3)
        self._reviewed_at, self._sending_s = now, 0.0
        # More senders would not help a front that is busy with its clients.
        if load.busy_share() < SHORT_SHARE or sending_share < SPARE_SHARE:
            self._pressed_since = now
        if load.busy_share() > SHORT_SHARE / GROWTH and sending_share > SPARE_SHARE / GROWTH:
            self._calm_since = now
        count = self.among(fronts)
        if now - self._pressed_since > GROW_AFTER_S and count < fronts:
            self._ask_for(ceil(count * GROWTH))
        elif now - self._calm_since > SHRINK_AFTER_S and count > fewest_senders(fronts):
            self._ask_for(count - 1)

    def _ask_for(self, count: int) -> None:
        self._pressed_since = self._calm_since = monotonic_s()
        front = self._front
        front.tasks.spawn(front.cluster.call(change_senders, HOME_SHARD, self._wanted, count))

    async def _follow_until_lost(self) -> None:
        await self._feed.follow([key_on_shard(HOME_SHARD, self._front.cluster.shard_count)])
        self._is_lost.clear()
        await self._is_lost.wait()

    def _update(self, key: str, wanted: int, is_first: bool) -> None:
        self._is_known.set()
        if wanted != self._wanted:
            self._wanted = wanted
            self._pressed_since = self._calm_since = monotonic_s()
            self._on_change()

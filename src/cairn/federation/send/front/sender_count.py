"""How many fronts send: a few while there are few other servers, and then some on every node.

Load has no say, as each change costs handshakes and repeats, which a busy cluster can least afford.
"""

import asyncio
from collections.abc import Callable
from contextlib import suppress

from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention
from cairn.cluster.subscriptions.topics import Topic, key_on_shard
from cairn.federation.send.front.blame import SILENT_SERVERS
from cairn.rooms.outbox.lanes import MOST_SENDERS, fewest_senders
from cairn.runtime.clock import monotonic_s

SERVERS_TO_SPREAD = 16 * SILENT_SERVERS
"""At one sender. Each needs several servers, to tell that its own network is down."""
GATHER_AFTER_S = 3600.0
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
        self._had_servers_at: float | None = None
        self._feed = front.feeds.open(WANTED_TOPIC, self._update, lambda _: self._is_lost.set())
        front.tasks.repeat(self._follow_until_lost, FOLLOW_AGAIN_S)

    def among(self, fronts: int) -> int:
        return max(fewest_senders(fronts), self._wanted)

    async def first_answer(self) -> None:
        """One shard that is down must not stop all sending, so this does not wait for long."""
        with suppress(TimeoutError):
            await asyncio.wait_for(self._is_known.wait(), FIRST_ANSWER_S)

    def review(self, servers: int) -> None:
        """One sender calls this while it has work, with the number of servers that it knows."""
        now, wanted = monotonic_s(), self._wanted
        if servers >= SILENT_SERVERS or self._had_servers_at is None:
            self._had_servers_at = now
        if servers >= SERVERS_TO_SPREAD:
            wanted = MOST_SENDERS
        elif now - self._had_servers_at > GATHER_AFTER_S:
            wanted = 0
        if wanted != self._wanted:
            change = self._front.cluster.call(change_senders, HOME_SHARD, self._wanted, wanted)
            self._front.tasks.spawn(change)

    def stop_reviewing(self) -> None:
        """Time in which another sender reviews is not time without servers."""
        self._had_servers_at = None

    async def _follow_until_lost(self) -> None:
        await self._feed.follow([key_on_shard(HOME_SHARD, self._front.cluster.shard_count)])
        self._is_lost.clear()
        await self._is_lost.wait()

    def _update(self, key: str, wanted: int, is_first: bool) -> None:
        self._is_known.set()
        if wanted != self._wanted:
            self._wanted = wanted
            self._on_change()

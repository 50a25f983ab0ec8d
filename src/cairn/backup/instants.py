"""Finding every shard's head at one instant, with no pause and while ledgers are in use.

Each worker notes its heads when the marker rises (`cairn.net.rpc.marker`). A shard passes to a new
owner through the log, which carries no marker. So the notes are one instant only if no shard
changed hands from before the marker rose until after they were all made.
"""

import asyncio
import contextlib
from dataclasses import dataclass

from cairn.cluster import directory
from cairn.cluster.client import Cluster
from cairn.cluster.commit.owned_shard import OwnedShard
from cairn.cluster.directory import Head, View
from cairn.cluster.worker import Worker
from cairn.move.state import TENURES, parse_head
from cairn.net.rpc.marker import marker
from cairn.net.rpc.peers import remote
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Log


class MarkedHeads:
    """A worker's side."""

    def __init__(self, worker: Worker) -> None:
        self.worker = worker
        self.noted: list[tuple[OwnedShard, bytes | None]] = []
        marker.on_rise.append(self._note)

    def _note(self) -> None:
        owned_shards = [controller.owned for controller in self.worker.controllers]
        self.noted = [(owned, owned.head) for owned in owned_shards if owned]


@remote("backup.read_marked_heads")
async def read_marked_heads(heads: MarkedHeads, number: int) -> dict[int, tuple[bytes, Head]]:
    """Each with its owner's tenure."""
    if number != marker.number or not heads.worker.has_lease():
        raise Unavailable("The worker has no heads for this marker")
    return {
        owned.shard.index: (owned.tenure, parse_head(head))
        for owned, head in heads.noted
        if owned.shard.is_open
    }


@dataclass(frozen=True, slots=True)
class Instant:
    taken_ms: int
    heads: dict[int, Head]
    """Of the shards whose owners answered."""
    is_whole: bool
    """It has every shard, and they fit together."""
    view: View


class Instants:
    def __init__(self, log: Log, cluster: Cluster) -> None:
        self._log = log
        self._cluster = cluster
        self._tenures: dict[int, bytes] = {}

    async def take(self) -> Instant:
        """It has every write that was acknowledged before this call."""
        cluster, taken_ms = self._cluster, now_ms()
        # The time keeps it from repeating a number that an earlier process had only begun to send.
        marker.raise_to(number := max(marker.number + 1, taken_ms))
        found: dict[int, tuple[bytes, Head]] = {}

        async def ask(address: str) -> None:
            with contextlib.suppress(Unavailable):
                found.update(await cluster.dialer.call(address, read_marked_heads, number))

        await asyncio.gather(*[ask(worker.address) for worker in cluster.view.workers.values()])
        stored_view, stored = await self._log.read([directory.VIEW_SPAN, TENURES])
        earlier = self._tenures
        self._tenures = {directory.shard_in(key): tenure for key, tenure in stored}
        marked = {index: tenure for index, (tenure, _) in found.items()}
        is_whole = len(found) == cluster.shard_count and earlier == marked == self._tenures
        heads = {index: head for index, (_, head) in found.items()}
        return Instant(taken_ms, heads, is_whole, directory.parse_view(stored_view))

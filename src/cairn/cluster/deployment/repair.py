"""Learning when the vault has made up for nodes that left, joined or came back empty."""

import asyncio
from collections.abc import Sequence

from cairn.cluster.deployment.access import Access
from cairn.cluster.ownership.controller import Keeper
from cairn.cluster.ownership.directory import View
from cairn.cluster.shard.blobs import folder_of, listed_blobs
from cairn.net.rpc.peers import remote
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

WAIT_S = 0.7
ANSWER_TIMEOUT_S = 2.0


class Inspector:
    """A shard worker's side. A shard that was found whole stays so until the occasion changes."""

    def __init__(self, access: Access, keepers: Sequence[Keeper]) -> None:
        self._access = access
        self._keepers = keepers
        self._occasion = ""
        self._whole: set[int] = set()
        self._running: dict[int, asyncio.Task[None]] = {}
        self._tasks = Tasks()

    async def whole_shards(self, roster_version: int, occasion: str) -> list[int]:
        await self._access.refresh()
        if self._access.charter.roster.version != roster_version:
            return []
        if occasion != self._occasion:
            self._occasion, self._whole = occasion, set()
        whole = self._whole
        for keeper in self._keepers:
            if keeper.holding and keeper.index not in whole and keeper.index not in self._running:
                self._running[keeper.index] = self._tasks.spawn(self._inspect(keeper, whole))
        if self._running:
            await asyncio.wait(self._running.values(), timeout=WAIT_S)
        return sorted(whole)

    async def _inspect(self, keeper: Keeper, whole: set[int]) -> None:
        try:
            if keeper.holding and (archiver := keeper.archiver):
                shard = keeper.holding.shard
                listed = await shard.run(lambda: listed_blobs(shard))
                live = sorted({*archiver.manifest.blobs(), *listed})
                if not live or await shard.host.vault.mend(folder_of(keeper.index), live) == 0:
                    whole.add(keeper.index)
        finally:
            del self._running[keeper.index]


@remote
async def whole_shards(inspector: Inspector, roster_version: int, occasion: str) -> list[int]:
    return await inspector.whole_shards(roster_version, occasion)


async def count_unrepaired(access: Access, view: View, occasion: str) -> int:
    """How many shards have blobs that might not survive the loss of any minority.

    `occasion` must change whenever a node may have lost fragments.
    """
    version = access.charter.roster.version

    async def ask(address: str) -> list[int]:
        try:
            async with asyncio.timeout(ANSWER_TIMEOUT_S):
                return await access.dialer.call(address, whole_shards, version, occasion)
        except (Unavailable, TimeoutError):
            return []

    answers = await asyncio.gather(*[ask(each.address) for each in view.workers.values()])
    return len(view.plan) - len(set().union(*answers))

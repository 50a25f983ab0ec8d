"""Learning when the vault has made up for nodes that left, joined or came back empty."""

import asyncio
import contextlib
from collections.abc import Sequence
from math import inf

from cairn.cluster.deployment.access import Access
from cairn.cluster.ownership.controller import ShardController
from cairn.cluster.ownership.directory import View, manifest_key, parse_manifest
from cairn.cluster.shard.blobs import folder_of, listed_blobs
from cairn.net.rpc.peers import remote
from cairn.runtime import clock
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks
from cairn.storage.log import single
from cairn.storage.vault import BlobMissing

WAIT_S = 0.7
ANSWER_TIMEOUT_S = 2.0
SUSPECT_AFTER_S = 10.0
"""A shard that is not open and whole for this long is searched for lost blobs."""


class Inspector:
    """A shard worker's side. A shard that was found whole stays so until the occasion changes."""

    def __init__(self, access: Access, controllers: Sequence[ShardController]) -> None:
        self._access = access
        self._controllers = controllers
        self._occasion = ""
        self._whole: set[int] = set()
        self._running: dict[int, asyncio.Task[None]] = {}
        self._tasks = Tasks()
        self._lost: dict[int, str] = {}
        self._search_at_s: dict[int, float] = {}

    async def whole_shards(self, roster_version: int, occasion: str) -> list[int]:
        await self._access.refresh()
        if self._access.charter.roster.version != roster_version:
            return []
        if occasion != self._occasion:
            self._occasion, self._whole = occasion, set()
        whole = self._whole
        for controller in self._controllers:
            if (
                controller.holding
                and controller.index not in whole
                and controller.index not in self._running
            ):
                self._running[controller.index] = self._tasks.spawn(
                    self._inspect(controller, whole)
                )
        if self._running:
            await asyncio.wait(self._running.values(), timeout=WAIT_S)
        return sorted(whole)

    def lost_blobs(self) -> dict[int, str]:
        """By shard, as of the last search. Asking starts the next."""
        now_s = clock.monotonic_s()
        for controller in self._controllers:
            index = controller.index
            if not controller.replica.is_awaited or (controller.holding and index in self._whole):
                self._lost.pop(index, None)
                self._search_at_s.pop(index, None)
            elif now_s > self._search_at_s.setdefault(index, now_s + SUSPECT_AFTER_S):
                self._search_at_s[index] = inf
                self._tasks.spawn(self._search(controller))
        return self._lost

    async def _search(self, controller: ShardController) -> None:
        vault, index = self._access.vault, controller.index
        try:
            for name in await self._live_blobs(controller):
                try:
                    if await vault.mend(folder_of(index), [name]):
                        await vault.audit(name)
                except BlobMissing:
                    if name in await self._live_blobs(controller):
                        self._lost[index] = name
                        return
            self._lost.pop(index, None)
        finally:
            self._search_at_s[index] = clock.monotonic_s() + SUSPECT_AFTER_S

    async def _live_blobs(self, controller: ShardController) -> list[str]:
        if controller.holding is None or controller.archiver is None:
            (found,) = await self._access.log.read([single(manifest_key(controller.index))])
            return sorted(parse_manifest(found).blobs())
        shard, archiver = controller.holding.shard, controller.archiver
        listed = await shard.run(lambda: listed_blobs(shard))
        return sorted({*archiver.manifest.blobs(), *listed})

    async def _inspect(self, controller: ShardController, whole: set[int]) -> None:
        try:
            if controller.holding:
                live = await self._live_blobs(controller)
                if (
                    not live
                    or await self._access.vault.mend(folder_of(controller.index), live) == 0
                ):
                    whole.add(controller.index)
        finally:
            del self._running[controller.index]


@remote
async def whole_shards(inspector: Inspector, roster_version: int, occasion: str) -> list[int]:
    return await inspector.whole_shards(roster_version, occasion)


@remote
async def lost_blobs(inspector: Inspector) -> dict[int, str]:
    return inspector.lost_blobs()


async def find_lost_blobs(access: Access, view: View) -> dict[int, str]:
    """A blob of each shard that needs one which the vault no longer has."""
    lost: dict[int, str] = {}

    async def ask(address: str) -> None:
        with contextlib.suppress(Unavailable, TimeoutError):
            async with asyncio.timeout(WAIT_S):
                lost.update(await access.dialer.call(address, lost_blobs))

    await asyncio.gather(*[ask(each.address) for each in view.workers.values()])
    return lost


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

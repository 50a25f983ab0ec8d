"""A front's copy of the list of bridges."""

import asyncio
from collections.abc import Callable

from cairn.accounts.bridges import FROM_LEVEL, Registration, Registry
from cairn.cluster.client import Moved
from cairn.cluster.front import Front, standing
from cairn.services.bridges.shard.registering import HOME, REGISTERED, registrations

FOLLOW_REST_S = 0.25


class LastHeard:
    """The list as `Bridges` last heard it, which may lack a change that was just acknowledged."""

    def __init__(self, front: Front) -> None:
        self.registry = Registry()


@standing
class Bridges:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._last = front.service(LastHeard)
        self.on_change: list[Callable[[], None]] = []
        self._must_follow = asyncio.Event()
        self._is_served = False
        self._feed = front.feeds.open(REGISTERED, self._on_list, lambda _: self._must_follow.set())
        self._on_view()
        front.cluster.on_view.append(self._on_view)
        front.tasks.repeat(self._keep_following, FOLLOW_REST_S)

    @property
    def known(self) -> Registry:
        return self._last.registry

    async def current(self) -> Registry:
        if self._is_served:
            try:
                await self._feed.follow([HOME])
            except Moved:  # An open request's calls are relayed to the new cluster, but no feed is.
                return Registry(await self._front.cluster.call(registrations, HOME))
        return self.known

    def _on_view(self) -> None:
        if not self._is_served and self._front.cluster.view.level >= FROM_LEVEL:
            self._is_served = True
            self._must_follow.set()

    async def _keep_following(self) -> None:
        await self._must_follow.wait()
        await self._feed.follow([HOME])
        if self._feed.is_current(HOME):
            self._must_follow.clear()

    def _on_list(self, key: str, wanted: list[Registration], is_first: bool) -> None:
        if wanted != [each.registration for each in self.known.by_id.values()]:
            self._last.registry = Registry(wanted)
            for observer in self.on_change:
                observer()


async def bridges_of(front: Front) -> Registry:
    return await front.service(Bridges).current()

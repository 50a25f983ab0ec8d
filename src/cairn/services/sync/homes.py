"""Passing a `/sync` on to the front that holds the device's session."""

from functools import lru_cache

from lru import LRU
from xxhash import xxh3_64_intdigest

from cairn.cluster.connection import UNHURRIED
from cairn.cluster.directory import View
from cairn.cluster.rpc import remote
from cairn.services.front import Front
from cairn.services.site import Site
from cairn.services.sync.pacer import SyncSettings
from cairn.services.sync.sessions import SyncRequest, Syncs, mark_of
from cairn.services.sync.tokens import ISSUER, parse_token
from cairn.storage.errors import Unavailable

FIRST_FRONT_PORT = 50
SETTLED_AFTER = 3
MAX_GUESTS = 100_000


@remote
async def sync_here(front: Front, request: SyncRequest) -> bytes:
    return await front.service(Syncs).sync(request)


UNHURRIED.add(sync_here.name)


class Homes:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._syncs = front.service(Syncs)
        self._policy = front.settings.of(SyncSettings).home
        self._view = View()
        self._addresses: dict[int, str] = {}
        self._marks: tuple[int, ...] = ()
        self._guests: LRU[tuple[str, str], tuple[bytes, int]] = LRU(MAX_GUESTS)
        """The start of the last reply passed on to a device, and how many it got in a row."""

    async def sync(self, request: SyncRequest) -> bytes:
        if self._policy == "none":
            return await self._syncs.sync(request)
        self._refresh()
        key, streak = (request.user_id, request.device_id), 0
        if self._policy == "member":
            home = _home_of(request.user_id, self._marks)
        elif request.since is None:
            home = 0
        else:
            home = parse_token(request.since, self._front.cluster.shard_count).streams.get(
                ISSUER, 0
            )
            token, streak = self._guests.get(key, (b"", 0))
            streak = streak if token == request.since.encode() else 0
        if streak < SETTLED_AFTER and (address := self._addresses.get(home)):
            try:
                reply = await self._front.cluster.dialer.call(address, sync_here, request)
            except Unavailable:
                pass
            else:
                self._guests[key] = (reply[15 : reply.index(b'"', 15)], streak + 1)
                return reply
        return await self._syncs.sync(request)

    def _refresh(self) -> None:
        if self._view is not (view := self._front.cluster.view):
            self._view, roster = view, self._front.service(Site).access.charter.roster
            self._marks, self._addresses = tuple(map(mark_of, view.fronts())), {}
            for name in view.fronts():
                node, _, worker = name.partition("/")
                if name != self._front.name and (entry := roster.find(node)):
                    index = int(worker.removeprefix("front").lstrip("-"))
                    self._addresses[mark_of(name)] = entry.address(FIRST_FRONT_PORT + index)


@lru_cache(maxsize=MAX_GUESTS)
def _home_of(user_id: str, marks: tuple[int, ...]) -> int:
    return max(marks, key=lambda mark: xxh3_64_intdigest(user_id.encode(), mark), default=0)

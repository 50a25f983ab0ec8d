"""A fixed home front for each member. It last ran at 2753660, with `--set sync.home=member`.

It replaces `cairn.services.sync.homes.Homes`. There, `sync.home=none` is the other loser: always
`Syncs.sync`, on whichever front the request reached. See `../home-fronts.md`.
"""

from contextlib import suppress
from functools import lru_cache

from xxhash import xxh3_64_intdigest

from cairn.services.sync.homes import MAX_GUESTS, Homes, pass_on
from cairn.services.sync.sessions import SyncRequest, mark_of
from cairn.storage.errors import Unavailable


class MemberHomes(Homes):
    async def sync(self, request: SyncRequest) -> bytes:
        if address := self._addresses.get(_home_of(request.user_id, self._marks)):
            with suppress(Unavailable):
                return await pass_on(self._front.cluster.dialer, address, request)
        return await self._syncs.sync(request)

    def _refresh(self) -> None:
        super()._refresh()
        self._marks = tuple(map(mark_of, self._front.cluster.view.fronts()))


@lru_cache(maxsize=MAX_GUESTS)
def _home_of(user_id: str, marks: tuple[int, ...]) -> int:
    """Rendezvous hashing: few members move when a front comes or goes."""
    return max(marks, key=lambda mark: xxh3_64_intdigest(user_id.encode(), mark), default=0)

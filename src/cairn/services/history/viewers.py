"""Who is reading, with what their account says about how rooms look to them.

Each request holds its own copy of those settings, and sends one with each call. So a member reads
them only a few times at once, and one whose settings are large keeps that turn while a shard
reads for them. Syncs have turns of their own.
"""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from contextlib import AbstractAsyncContextManager, AsyncExitStack, asynccontextmanager
from weakref import WeakValueDictionary

from cairn.accounts.account_data import GLOBAL, read_account_data
from cairn.accounts.ignoring import IGNORED_USERS, ignored_in
from cairn.accounts.memberships import membership_in
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.rooms.views.default_rules import PUSH_RULES
from cairn.rooms.views.news import Viewer
from cairn.rooms.views.sight import not_in_room

TURNS_OF_A_MEMBER = 8
SMALL_BYTES = 8 << 10
SMALL_LIST = 200
"""About as many ignored users as fit those bytes."""

_Stored = list[bytes | None]
"""The ignore list, and the push rules."""


def _turns(front: Front) -> WeakValueDictionary[tuple[str, bool], asyncio.Semaphore]:
    return WeakValueDictionary()


def turn_of(front: Front, user_id: str, *, for_sync: bool = False) -> asyncio.Semaphore:
    """Never take one while holding another, nor wait for another server in one."""
    turns = front.service(_turns)
    return turns.setdefault((user_id, for_sync), asyncio.Semaphore(TURNS_OF_A_MEMBER))


@operation("history.preferences")
def _preferences(shard: Shard, user_id: str) -> list[bytes | None]:
    return [read_account_data(shard, user_id, GLOBAL, kind) for kind in (IGNORED_USERS, PUSH_RULES)]


@asynccontextmanager
async def _viewing(
    turns: asyncio.Semaphore, user_id: str, device_id: str, read: Callable[[], Awaitable[_Stored]]
) -> AsyncIterator[Viewer]:
    async with AsyncExitStack() as turn:
        await turn.enter_async_context(turns)
        ignored, rules = await read()
        if len(ignored or b"") + len(rules or b"") <= SMALL_BYTES:
            await turn.aclose()
        yield Viewer(user_id, device_id, ignored_in(ignored, user_id), rules or b"")


def viewing_with_rules(
    front: Front, user_id: str, *, for_sync: bool = False
) -> AbstractAsyncContextManager[Viewer]:
    turns = turn_of(front, user_id, for_sync=for_sync)
    return _viewing(turns, user_id, "", lambda: front.cluster.call(_preferences, user_id))


def viewing(
    front: Front, user_id: str, device_id: str, room_id: str | None = None
) -> AbstractAsyncContextManager[Viewer]:
    """Given a room, it refuses one that the user has forgotten."""

    async def read() -> _Stored:
        ignored = front.cluster.call(read_account_data, user_id, GLOBAL, IGNORED_USERS)
        if room_id is None:
            return [await ignored, None]
        return [(await asyncio.gather(ignored, check_remembered(front, user_id, room_id)))[0], None]

    return _viewing(turn_of(front, user_id), user_id, device_id, read)


async def check_remembered(front: Front, user_id: str, room_id: str) -> None:
    held = await front.cluster.call(membership_in, user_id, room_id)
    if held is not None and held.is_forgotten:
        raise not_in_room()

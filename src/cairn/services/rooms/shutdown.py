"""Taking this server's members, aliases and listing out of a room."""

import asyncio
from collections.abc import Awaitable, Callable
from http import HTTPStatus
from itertools import chain

from cairn.accounts.memberships import MEMBERSHIPS
from cairn.accounts.users import ACCOUNTS
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import parts_of
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.aliases import aliases_of, swap_alias
from cairn.rooms.actions.listings import set_published
from cairn.rooms.actions.shutdown import (
    SHUT_DOWN,
    Shutdown,
    next_to_leave,
    next_unneeded,
    note_shutdown,
)
from cairn.rooms.membership.intents import join_under_way
from cairn.runtime.errors import Unavailable
from cairn.services.rooms.membership import change_membership


@runs(SHUT_DOWN, is_slow=True)
async def shut_down(front: Front, task: Task) -> None:
    call, room_id, job_id = front.cluster.call, task.subject, task.details.decode()
    may_gain_members = await call(is_being_joined, room_id)

    async def remove_all(next_page: Callable[[str | None], Awaitable[list[str]]]) -> None:
        after = None
        while page := await next_page(after):
            await asyncio.gather(*(_remove(front, room_id, job_id, user_id) for user_id in page))
            after = page[-1]

    async def remove_those(membership: str) -> None:
        await remove_all(lambda after: call(next_to_leave, room_id, job_id, membership, after))

    # While a member is still joined, the others can leave without asking another server.
    for membership in ("knock", "invite"):
        await remove_those(membership)
    # All that need not wait for a redaction.
    await remove_all(lambda after: call(next_unneeded, room_id, job_id, after))
    await _unlist(front, room_id, job_id)
    await remove_those("join")
    # With no member joined, only the accounts know who is invited or has knocked.
    for user_id in chain.from_iterable(await front.cluster.call_all(users_at_door, room_id)):
        if await call(note_shutdown, room_id, job_id, Shutdown(0, members=[user_id])):
            await _remove(front, room_id, job_id, user_id)
    if not await _unlist(front, room_id, job_id):
        return
    if may_gain_members:
        raise Unavailable("A member's join through another server has not ended")
    await call(note_shutdown, room_id, job_id, Shutdown(0, is_done=True))


async def _unlist(front: Front, room_id: str, job_id: str) -> bool:
    """False if the job had ended."""
    call = front.cluster.call
    aliases = await call(aliases_of, room_id, None)
    if not await call(note_shutdown, room_id, job_id, Shutdown(0, aliases=aliases)):
        return False
    for alias in aliases:
        await call(swap_alias, alias, room_id, None)
    await call(set_published, room_id, False)
    return True


async def _remove(front: Front, room_id: str, job_id: str, user_id: str) -> None:
    try:
        await change_membership(front, user_id, room_id, user_id, "leave", {})
    except MatrixError as refusal:
        if refusal.status == HTTPStatus.TOO_MANY_REQUESTS or refusal.status >= 500:
            raise
        await front.cluster.call(note_shutdown, room_id, job_id, Shutdown(0, staying=[user_id]))


@operation("accounts.users_at_door")
def users_at_door(shard: Shard, index: int, room_id: str) -> list[str]:
    found = []
    for key, _ in ACCOUNTS.table.under(shard):
        [user_id] = parts_of(key, str)
        held = MEMBERSHIPS.get(shard, user_id, room_id)
        if held and held.membership in ("invite", "knock"):
            found.append(user_id)
        shard.pause()
    return found


@operation("rooms.is_being_joined")
def is_being_joined(shard: Shard, room_id: str) -> bool:
    return join_under_way(shard, room_id) is not None

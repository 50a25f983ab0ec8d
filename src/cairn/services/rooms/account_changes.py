"""Carrying a change to an account into each of its rooms."""

import asyncio
import logging
from collections.abc import Awaitable, Callable, Sequence
from http import HTTPStatus

import msgspec

from cairn.accounts.joins import Joined
from cairn.accounts.memberships import PENDING, membership_in, memberships_of, rooms_of
from cairn.accounts.profiles import MEMBER_FIELDS
from cairn.accounts.users import is_deactivated
from cairn.cluster.front import Front
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.tasks.queue import FOLLOW_JOIN, LEAVE_ROOMS, SPREAD_PROFILE, Task, note_progress
from cairn.cluster.tasks.runner import runs
from cairn.protocol.errors import MatrixError
from cairn.rooms.actions.members import servers_of, show_profile
from cairn.rooms.actions.notices import UNREAD_NOTICE, notices_user
from cairn.services.accounts.profiles import member_profile
from cairn.services.accounts.scatter import scatter
from cairn.services.keys.device_lists import queue_introduction, servers_in
from cairn.services.rooms.membership import change_membership

logger = logging.getLogger(__name__)

ROOMS_AT_ONCE = 32


@runs(SPREAD_PROFILE, in_order=False)
async def spread_profile(front: Front, pending: Task) -> None:
    rooms = await front.cluster.call(rooms_of, pending.subject)
    await _in_each(
        front, pending, rooms, lambda room_id: _show_profile(front, pending.subject, room_id)
    )


@runs(LEAVE_ROOMS, in_order=False)
async def leave_rooms(front: Front, pending: Task) -> None:
    """All of the user's, unless the details list some."""
    user_id = pending.subject

    async def leave(room_id: str) -> None:
        if not await front.cluster.call(must_leave, user_id, room_id, pending.number):
            return
        try:
            await change_membership(front, user_id, room_id, user_id, "leave", {})
        except MatrixError as refusal:
            if refusal.errcode != UNREAD_NOTICE:
                raise
            sender = notices_user(front.server_name)
            await change_membership(front, sender, room_id, user_id, "leave", {})

    rooms = await front.cluster.call(rooms_of, user_id, ("join", *PENDING))
    if pending.details:
        rooms = sorted(msgspec.msgpack.decode(pending.details, type=set[str]).intersection(rooms))
    await _in_each(front, pending, rooms, leave)


@operation("accounts.must_leave")
def must_leave(shard: Shard, user_id: str, room_id: str, closed_at: int) -> bool:
    """An account that was reactivated keeps the rooms that it has entered since."""
    held = membership_in(shard, user_id, room_id)
    return held is not None and (held.position < closed_at or is_deactivated(shard, user_id))


@runs(FOLLOW_JOIN, in_order=False)
async def catch_up_with_account(front: Front, pending: Task) -> None:
    user_id, joined = pending.subject, msgspec.msgpack.decode(pending.details, type=Joined)
    await _introduce_devices(front, user_id, joined.room_id, pending.number)
    if joined.copied:
        kept = [field for field in MEMBER_FIELDS if field not in joined.copied]
        await _in_each(
            front,
            pending,
            [joined.room_id],
            lambda room: _show_profile(front, user_id, room, kept, joined.event_id),
        )


async def _introduce_devices(front: Front, user_id: str, room_id: str, joined_at: int) -> None:
    """To the room's servers that were not being told of the user's devices already."""
    call = front.cluster.call
    if servers := set(await call(servers_of, room_id)):
        earlier = await call(rooms_joined_before, user_id, joined_at)
        informed = await scatter(front, servers_in, set(earlier) - {room_id})
        if servers := servers.difference(*informed):
            await call(queue_introduction, user_id, sorted(servers))


@operation("accounts.rooms_joined_before")
def rooms_joined_before(shard: Shard, user_id: str, position: int) -> list[str]:
    """Of two joins at once, each would otherwise leave a server to the other."""
    held = memberships_of(shard, user_id)
    return [room for room, m in held if m.membership == "join" and m.position < position]


async def _show_profile(
    front: Front, user_id: str, room_id: str, kept: Sequence[str] = (), only_over: str = ""
) -> None:
    """Until the room shows the profile as it was after the last write. Never a join."""
    replaces, written = only_over, None
    while (profile := await member_profile(front, user_id)) != written:
        profile_part = {field: value for field, value in profile.items() if field not in kept}
        outcome = await front.cluster.call(
            show_profile, room_id, user_id, profile_part, list(kept), replaces
        )
        if outcome is None or (only_over and not outcome[1]):
            return
        replaces, written = outcome[0], profile if outcome[1] else None


async def _in_each(
    front: Front, task: Task, room_ids: list[str], action: Callable[[str], Awaitable[None]]
) -> None:
    """A room's refusal is final. A passing failure is raised, once the others have been tried."""
    failures: list[MatrixError] = []

    async def attempt(room_id: str) -> None:
        try:
            await action(room_id)
        except MatrixError as error:
            logger.info("%s refused a member's change: %s", room_id, error.message)
            if error.status == HTTPStatus.TOO_MANY_REQUESTS or error.status >= 500:
                failures.append(error)

    for start in range(0, len(room_ids), ROOMS_AT_ONCE):
        if start:
            done = start - len(failures)
            await front.cluster.call(note_progress, task.subject, task.number, done, len(room_ids))
        await asyncio.gather(*map(attempt, room_ids[start : start + ROOMS_AT_ONCE]))
    if failures:
        raise failures[0]

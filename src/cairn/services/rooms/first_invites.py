"""Sending a new room's invites to other servers, for as long as their sender may invite.

The request has paid for them all, so they go as fast as those servers take them.
"""

import asyncio
import logging
from contextlib import suppress
from http import HTTPStatus

from cairn.accounts.users import Sanctions, read_account
from cairn.cluster.client import CALL_PATIENCE_S
from cairn.cluster.front import Front
from cairn.cluster.tasks.queue import Task
from cairn.cluster.tasks.runner import runs
from cairn.protocol.canonical import decode_object
from cairn.protocol.errors import MatrixError, retry_later
from cairn.protocol.identifiers import server_of
from cairn.rooms.actions.first_invites import (
    FINISH_INVITES,
    HEAD_START_S,
    Inviter,
    awaits_invites,
    begin_invite,
    count_invited,
    end_invites,
    finish_opening,
    owed_invites,
    stops_inviter,
)
from cairn.runtime.backoff import Backoff
from cairn.runtime.errors import Unavailable
from cairn.services.rooms.membership import change_membership

logger = logging.getLogger(__name__)

POLL_S, LEAVING_PATIENCE_S = 0.5, 30.0


async def invite_all(front: Front, room_id: str, inviter: Inviter, invitees: list[str]) -> None:
    """The room exists, so its creator must get its ID. A task sends what is stored and left."""
    # A client that gave up waiting would make a second room.
    with suppress(Unavailable, TimeoutError):
        async with asyncio.timeout(CALL_PATIENCE_S):
            try:
                left = await _send(front, room_id, inviter, invitees)
            except Unavailable:
                left = set(invitees)
            if not left:
                return
            while await front.cluster.call(awaits_invites, room_id, sorted(left)):
                await asyncio.sleep(POLL_S)


async def invite_before_leaving(front: Front, room_id: str, user_id: str) -> None:
    if owed := await _owed_by(front, room_id, user_id):
        await _send_at_once(front, room_id, owed)


async def invite_before_levels(front: Front, room_id: str, user_id: str, levels: bytes) -> None:
    if not (owed := await _owed_by(front, room_id, user_id)):
        return
    if await front.cluster.call(stops_inviter, room_id, user_id, decode_object(levels)):
        await _send_at_once(front, room_id, owed)


async def _owed_by(front: Front, room_id: str, user_id: str) -> dict[str, Inviter]:
    owed = await front.cluster.call(owed_invites, room_id)
    return {invitee: inviter for invitee, inviter in owed.items() if inviter.user_id == user_id}


async def _send_at_once(front: Front, room_id: str, owed: dict[str, Inviter]) -> None:
    """Afterwards nobody could send them.

    It refuses while a server is still taking them. One that takes none costs a single wait.
    """
    call, invitees, inviter = front.cluster.call, list(owed), next(iter(owed.values()))
    skipped: set[str] = set()
    with suppress(TimeoutError):
        async with asyncio.timeout(LEAVING_PATIENCE_S):
            while True:
                skipped |= await _send(front, room_id, inviter, list(owed))
                owed = await call(owed_invites, room_id)
                if not owed and not skipped:
                    return
                if not await call(awaits_invites, room_id, sorted(skipped.union(owed))):
                    return
                await asyncio.sleep(POLL_S)
    owed = await call(owed_invites, room_id)
    slow = set(map(server_of, owed))
    theirs = [each for each in invitees if server_of(each) in slow]
    if await call(count_invited, room_id, theirs):
        raise retry_later("The room's first invites are still being sent", 1000)


async def _send(front: Front, room_id: str, inviter: Inviter, invitees: list[str]) -> set[str]:
    """Gives the invitees whom it left to another front."""
    left: set[str] = set()
    call, sender = front.cluster.call, inviter.user_id
    direct = {"is_direct": True} if inviter.is_direct else {}

    async def may_invite() -> bool:
        account = await call(read_account, sender)
        return bool(account and not account.is_deactivated and account.sanctions == Sanctions())

    async def invite(invitee: str) -> None:
        try:
            await change_membership(front, sender, room_id, invitee, "invite", direct, (), [""])
        except MatrixError as error:
            if error.status in (HTTPStatus.TOO_MANY_REQUESTS, HTTPStatus.CONFLICT):
                raise
            logger.info("%s was made without an invite of %r: %r", room_id, invitee, error)

    async def invite_users_of(server: str) -> None:
        theirs = [each for each in invitees if server_of(each) == server]
        with suppress(MatrixError):  # The task goes on.
            for invitee in theirs:
                if not await may_invite():
                    await call(end_invites, room_id, theirs)
                    return
                if await call(begin_invite, room_id, invitee):
                    await invite(invitee)
                    await call(end_invites, room_id, [invitee])
                else:
                    left.add(invitee)

    await asyncio.gather(*map(invite_users_of, dict.fromkeys(map(server_of, invitees))))
    return left


@runs(FINISH_INVITES, in_order=False, is_slow=True, retries=Backoff(1.0, HEAD_START_S))
async def finish_invites(front: Front, task: Task) -> None:
    call, room_id = front.cluster.call, task.subject
    await call(finish_opening, room_id)
    if not (owed := await call(owed_invites, room_id)):
        return
    await _send(front, room_id, next(iter(owed.values())), list(owed))
    if left := await call(owed_invites, room_id):
        raise retry_later(f"{len(left)} invites await their servers", int(HEAD_START_S * 1000))

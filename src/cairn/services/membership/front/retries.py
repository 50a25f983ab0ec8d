"""Settling the handshakes for which no client waits."""

import asyncio
import logging
from collections.abc import Awaitable, Callable
from contextlib import suppress
from functools import partial

import msgspec

from cairn.accounts.hidden_invites import show_unanswered
from cairn.accounts.memberships import PENDING, Doubt, membership_in
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.tasks.queue import CHECK_INVITE, RETRY_HANDSHAKE, Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import RemoteError
from cairn.federation.send.front.questions import Questions
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.membership.machine import UNKNOWN_ID, Doubted, Ended, Row, Standing
from cairn.rooms.membership.roll_calls import CALL_ROLL
from cairn.runtime.clock import now_ms
from cairn.services.membership.front import requests
from cairn.services.membership.front.driver import Driver
from cairn.services.membership.front.invites import finish_invite
from cairn.services.membership.front.roll_calls import take_roll
from cairn.services.membership.shard import overdue_invites, store
from cairn.services.membership.shard.admission import is_member
from cairn.services.membership.shard.joining import is_owed

logger = logging.getLogger(__name__)


def _under_way(front: Front) -> set[tuple[str, str]]:
    return set()


async def _try_once(
    front: Front, room_id: str, whom: str, work: Callable[[], Awaitable[None]]
) -> None:
    """The room's shard offers the next try."""
    if (key := (room_id, whom)) in (under_way := front.service(_under_way)):
        return
    under_way.add(key)
    try:
        await work()
    except MatrixError as error:
        logger.info("The membership of %s in %s is not settled: %s", whom, room_id, error.message)
    finally:
        under_way.remove(key)


@runs(CALL_ROLL, in_order=False, is_slow=True)
async def retry_roll_call(front: Front, pending: Task) -> None:
    await _try_once(front, pending.subject, "our users", partial(take_roll, front, pending.subject))


@runs(RETRY_HANDSHAKE, in_order=False, is_slow=True)
async def retry_handshake(front: Front, pending: Task) -> None:
    room_id, member = pending.subject, pending.details.decode()
    await _try_once(front, room_id, member, partial(_settle, front, room_id, member))


async def _settle(front: Front, room_id: str, member: str) -> None:
    if not front.is_local(member):
        await finish_invite(front, room_id, member)
        return
    await Driver(front, room_id, member).retry()
    row, _ = await front.cluster.call(store.look, room_id, member)
    await look_for_watched(front, room_id, member, row)
    if row.doubt and row.is_settled:
        await _ask_about(front, member, row.doubt)


async def hasten_invite(front: Front, room_id: str, invitee: str) -> None:
    """The invitee is answering an invite that the room does not have yet."""
    with suppress(MatrixError, TimeoutError):
        async with asyncio.timeout(requests.PATIENCE_S):
            await finish_invite(front, room_id, invitee)


@runs(overdue_invites.CONFIRM_INVITE, in_order=False, is_slow=True)
async def confirm_invite(front: Front, pending: Task) -> None:
    call, invite = front.cluster.call, (pending.subject, pending.details.decode())
    for server in await call(overdue_invites.holders_of_invite, *invite):
        if await Questions(front, server).holds(invite[1]):
            await call(overdue_invites.offer_invite, *invite)
            return


@runs(CHECK_INVITE, in_order=False)
async def note_doubt(front: Front, pending: Task) -> None:
    doubt = msgspec.msgpack.decode(pending.details, type=Doubt)
    await front.cluster.call(store.observe, doubt.room_id, pending.subject, Doubted(doubt))


async def look_for_watched(front: Front, room_id: str, user_id: str, row: Row) -> None:
    call = front.cluster.call
    for server in row.servers if row.watched and row.is_settled else ():
        with suppress(RemoteError):
            if not (cited := await requests.cited_by(front, server, room_id, user_id)):
                continue
            standing = tuple({*cited} & {*row.watched})
            if UNKNOWN_ID in row.watched and await call(is_member, room_id, user_id) is None:
                held = await call(membership_in, user_id, room_id)
                if not held or {held.event_id, *held.past_invites}.isdisjoint(cited):
                    standing = UNKNOWN_ID, *cited
            if standing:
                await call(store.observe, room_id, user_id, Standing(row.turn, standing))
                return


async def _ask_about(front: Front, user_id: str, doubt: Doubt) -> None:
    call, room_id, has_ended = front.cluster.call, doubt.room_id, False
    held = await call(membership_in, user_id, room_id)
    is_unnamed = not (doubt.ending_id or doubt.server)
    if is_unnamed and await call(is_member, room_id, user_id) is not None:
        pass  # Our copy of the room will tell.
    elif held and held.event_id == doubt.invite_id:
        server = doubt.server or server_of(held.sender)
        if held.membership == "knock" and await call(is_owed, room_id, server):
            return  # A server that lacks the knock answers as if it had refused it.
        if is_unnamed and abs(now_ms() - held.recorded_ms) < requests.PATIENCE_S * 1000:
            return  # Its sender stores it only after we have shown it.
        cited = await requests.cited_by(front, server, room_id, user_id)
        has_ended = cited is None or doubt.ending_id in cited
        if is_unnamed and has_ended:  # That is no proof, so the invite may return.
            await call(show_unanswered, user_id, room_id, held.event_id, False)
        if not has_ended and (held.membership == "knock" or now_ms() - doubt.heard_ms < DAY_MS):
            return
    elif doubt.server and not (held and held.membership in ("join", *PENDING)):
        # A kick that crossed the knock has ended it for the member, and perhaps only for them.
        cited = await requests.cited_by(front, doubt.server, room_id, user_id)
        if cited and doubt.invite_id in cited:
            await call(store.observe, room_id, user_id, Ended(doubt.invite_id))
    await call(store.observe, room_id, user_id, Doubted(doubt, True, has_ended))

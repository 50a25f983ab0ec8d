"""Settling the handshakes for which no client waits."""

import asyncio
import logging
from contextlib import suppress

import msgspec

from cairn.accounts.memberships import Doubt, membership_in, reject_remote
from cairn.cluster.front import Front
from cairn.cluster.shard.budget_classes import DAY_MS
from cairn.cluster.tasks.queue import CHECK_INVITE, RETRY_HANDSHAKE, Task
from cairn.cluster.tasks.runner import runs
from cairn.federation.errors import Refused
from cairn.protocol.errors import MatrixError
from cairn.protocol.identifiers import server_of
from cairn.rooms.membership.machine import Doubted
from cairn.runtime.clock import now_ms
from cairn.services.membership.front import requests
from cairn.services.membership.front.driver import Driver
from cairn.services.membership.front.invites import finish_invite
from cairn.services.membership.shard import store

logger = logging.getLogger(__name__)


def _under_way(front: Front) -> set[tuple[str, str]]:
    return set()


@runs(RETRY_HANDSHAKE, in_order=False, is_slow=True)
async def retry_handshake(front: Front, pending: Task) -> None:
    """One try. The room's shard offers the next."""
    room_id, member = key = pending.subject, pending.details.decode()
    if key in (under_way := front.service(_under_way)):
        return
    under_way.add(key)
    try:
        if not front.is_local(member):
            await finish_invite(front, room_id, member)
            return
        doubt = await Driver(front, room_id, member).retry()
        if doubt and await _is_resolved(front, member, doubt):
            await front.cluster.call(store.observe, room_id, member, Doubted(doubt, True))
    except MatrixError as error:
        logger.info("The handshake of %s in %s is not settled: %s", member, room_id, error.message)
    finally:
        under_way.remove(key)


async def hasten_invite(front: Front, room_id: str, invitee: str) -> None:
    """The invitee is answering an invite that the room does not have yet."""
    with suppress(MatrixError, TimeoutError):
        async with asyncio.timeout(requests.PATIENCE_S):
            await finish_invite(front, room_id, invitee)


@runs(CHECK_INVITE, in_order=False)
async def note_doubt(front: Front, pending: Task) -> None:
    doubt = msgspec.msgpack.decode(pending.details, type=Doubt)
    await front.cluster.call(store.observe, doubt.room_id, pending.subject, Doubted(doubt))


async def _is_resolved(front: Front, user_id: str, doubt: Doubt) -> bool:
    """The inviter's server has the room's state, and shows it in its template for a leave."""
    held = await front.cluster.call(membership_in, user_id, doubt.room_id)
    if not held or held.event_id != doubt.invite_id:
        return True
    server, content = server_of(held.sender), {"membership": "leave"}
    try:
        leave = await requests.draft(front, server, doubt.room_id, user_id, content)
    except Refused as refusal:
        has_ended = (refusal.remote_status, refusal.errcode) == (403, "M_FORBIDDEN")
        if refusal.is_passing:
            raise
    else:
        has_ended = doubt.ending_id in leave.event.auth_events
    if has_ended:
        await front.cluster.call(reject_remote, user_id, doubt.room_id, doubt.invite_id, now_ms())
    return has_ended or abs(now_ms() - doubt.heard_ms) > DAY_MS

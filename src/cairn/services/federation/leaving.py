"""Leaving a room that this server is not in, at once or when its servers are back."""

import asyncio
import logging
from collections.abc import Sequence
from functools import partial

import msgspec

from cairn.accounts.errands import DELIVER_DECLINE, Errand
from cairn.accounts.memberships import reject_remote
from cairn.cluster.budget.classes import DAY_MS
from cairn.cluster.front import Front
from cairn.federation.inbound import unfinished_joins
from cairn.federation.inbound.releasing import is_passing
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError
from cairn.rooms.remote.sent_declines import is_joining
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.services.accounts.errands import errand
from cairn.services.federation.membership import JOINING, Handshake

logger = logging.getLogger(__name__)

UNFINISHED_POLL_S = 0.5


class _OwedDecline(msgspec.Struct, array_like=True):
    room_id: str
    pending_id: str
    via: list[str]
    declined_ms: int


async def leave_remote(
    front: Front, user_id: str, room_id: str, content: JsonObject, via: Sequence[str] = ()
) -> None:
    """Decline an invite or withdraw a knock. If no server takes it, it ends for the user alone."""
    handshake = Handshake(front, user_id, room_id, {**content, "membership": "leave"})
    try:
        await handshake.try_each(via, handshake.knock_or_leave)
    except MatrixError as error:
        if await front.cluster.call(is_joining, room_id, user_id):
            raise Unavailable(JOINING) from None
        logger.info("No server took the leave of %s from %s: %s", user_id, room_id, error.message)
        owed = _OwedDecline(room_id, handshake.began_from, handshake.servers, now_ms())
        details = msgspec.msgpack.encode(owed) if is_passing(error) else b""
        await front.cluster.call(
            reject_remote, user_id, room_id, owed.pending_id, owed.declined_ms, details
        )


@errand(DELIVER_DECLINE, in_order=False, is_slow=True)
async def deliver_decline(front: Front, pending: Errand) -> None:
    """Or the room would go on listing the invite, and take the next for a repeat."""
    owed = msgspec.msgpack.decode(pending.details, type=_OwedDecline)
    if abs(now_ms() - owed.declined_ms) > DAY_MS:
        return
    handshake = Handshake(front, pending.user_id, owed.room_id, {"membership": "leave"})
    try:
        await handshake.try_each(owed.via, partial(handshake.decline_late, owed.pending_id))
    except MatrixError as error:
        if is_passing(error):
            raise


@errand(unfinished_joins.TAKE_BACK_JOIN, in_order=False, is_slow=True)
async def take_back_join(front: Front, pending: Errand) -> None:
    """Leave, if a join that the room's server has taken comes to nothing here."""
    room_id, user_id = pending.user_id, pending.details.decode()
    handshake = Handshake(front, user_id, room_id, {"membership": "leave"})
    while True:
        owed, is_busy = await front.cluster.call(unfinished_joins.unfinished_join, room_id, user_id)
        if owed is None:
            return
        if not is_busy and await handshake.take_back(owed.server, owed.join_id):
            await asyncio.sleep(unfinished_joins.MARGIN_MS / 1000)
            await front.cluster.call(
                unfinished_joins.forget_unfinished, room_id, user_id, owed.join_id
            )
        await asyncio.sleep(UNFINISHED_POLL_S)

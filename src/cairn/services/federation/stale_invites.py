"""Ending invites that the invitee's server shows, though their room has no such invite."""

import asyncio
from hashlib import sha256

import msgspec

from cairn.accounts.errands import CHECK_INVITE, WITHDRAW_INVITE, Errand
from cairn.accounts.memberships import Doubt, membership_in, reject_remote
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused
from cairn.federation.outside import remote
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.identifiers import server_of
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.remote.admission import prepare_withdrawal
from cairn.rooms.remote.sent_invites import FailedInvite
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance
from cairn.services.accounts.errands import errand

PATIENCE_MS = 10 * 60_000
MAX_ANSWER_BYTES = 1 << 20
RETRY_GRACE_S = 2.0, 6.0
"""Synapse can put a withdrawal on top of an invite that arrives with it, so retries go first.
It is drawn from this range, or a client with the same pause would meet it every time."""


class _Template(msgspec.Struct):
    auth_events: list[str | tuple[str, object]] = []


class _Offer(msgspec.Struct):
    event: _Template


@errand(CHECK_INVITE, in_order=False, is_slow=True)
async def check_invite(front: Front, errand: Errand) -> None:
    """The inviter's server has the room's state, and shows it in its template for a leave."""
    doubt, user_id = msgspec.msgpack.decode(errand.details, type=Doubt), errand.user_id
    held = await front.cluster.call(membership_in, user_id, doubt.room_id)
    if not held or held.event_id != doubt.invite_id or now_ms() > doubt.heard_ms + PATIENCE_MS:
        return
    uri = endpoint("v1/make_leave/{}/{}", doubt.room_id, user_id)
    try:
        offer = await remote(front).call(
            server_of(held.sender), "GET", uri, _Offer, limit=MAX_ANSWER_BYTES
        )
    except Refused as refusal:
        if (refusal.remote_status, refusal.errcode) != (403, "M_FORBIDDEN"):
            raise
    else:
        cited = [each if isinstance(each, str) else each[0] for each in offer.event.auth_events]
        if doubt.ending_id not in cited:
            raise Unavailable("The inviter's server still has the invite")
    await front.cluster.call(reject_remote, user_id, doubt.room_id, doubt.invite_id, now_ms())


@errand(WITHDRAW_INVITE, in_order=False, is_slow=True)
async def withdraw_invite(front: Front, errand: Errand) -> None:
    """The withdrawal is in no room, so it goes in a transaction of its own."""
    failed = msgspec.msgpack.decode(errand.details, type=FailedInvite)
    if now_ms() > failed.sent_ms + PATIENCE_MS:
        return
    await asyncio.sleep(chance.uniform(*RETRY_GRACE_S))
    sender = failed.sender or errand.user_id
    prepared = await front.cluster.call(prepare_withdrawal, failed.room_id, sender, failed)
    if prepared is None:
        return
    pdu = front.service(Signer).pdu(prepared.event, ROOM_VERSIONS[prepared.version])
    body = {
        "origin": front.server_name,
        "origin_server_ts": failed.sent_ms,
        "pdus": [decode_object(pdu)],
    }
    uri = endpoint("v1/send/{}", "withdrawal-" + sha256(pdu).hexdigest()[:32])
    await remote(front).call(
        server_of(failed.invitee), "PUT", uri, JsonObject, body, limit=MAX_ANSWER_BYTES
    )

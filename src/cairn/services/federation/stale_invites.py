"""Ending invites that the invitee's server shows, though their room has no such invite."""

from contextlib import suppress
from hashlib import sha256

import msgspec

from cairn.accounts.errands import CHECK_INVITE, WITHDRAW_INVITE, Errand
from cairn.accounts.memberships import Doubt, membership_in, reject_remote
from cairn.cluster.budget.classes import DAY_MS
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, RemoteError
from cairn.federation.outside import remote
from cairn.federation.signer import Signer
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.identifiers import is_server_name, server_of
from cairn.protocol.versions import ROOM_VERSIONS
from cairn.rooms.remote.admission import prepare_withdrawal
from cairn.rooms.remote.sent_invites import FailedInvite
from cairn.runtime.clock import now_ms
from cairn.runtime.errors import Unavailable
from cairn.services.accounts.errands import errand
from cairn.services.federation.previews import senders_servers

PATIENCE_MS = 10 * 60_000
MAX_SERVERS_ASKED = 4
MAX_ANSWER_BYTES = 1 << 20


class _Template(msgspec.Struct):
    auth_events: list[str | tuple[str, object]] = []


class _Offer(msgspec.Struct):
    event: _Template


@errand(CHECK_INVITE, in_order=False, is_slow=True)
async def check_invite(front: Front, errand: Errand) -> None:
    """The inviter's server has the room's state. Failing that, so may those that it has named."""
    doubt, user_id = msgspec.msgpack.decode(errand.details, type=Doubt), errand.user_id
    held = await front.cluster.call(membership_in, user_id, doubt.room_id)
    if not held or held.event_id != doubt.invite_id or now_ms() > doubt.heard_ms + DAY_MS:
        return None
    named = dict.fromkeys([server_of(held.sender), *senders_servers(held.shown)])
    usable = [each for each in named if is_server_name(each) and each != front.server_name]
    for server in usable[:MAX_SERVERS_ASKED]:
        with suppress(RemoteError):
            if not await _has_ended_at(front, server, user_id, doubt):
                raise Unavailable(f"{server} still has the invite")
            call = front.cluster.call
            return await call(reject_remote, user_id, doubt.room_id, doubt.invite_id, now_ms())
    raise Unavailable("No server that the invite names has answered")


async def _has_ended_at(front: Front, server: str, user_id: str, doubt: Doubt) -> bool:
    """Its template for a leave shows the user's membership."""
    uri = endpoint("v1/make_leave/{}/{}", doubt.room_id, user_id)
    try:
        offer = await remote(front).call(server, "GET", uri, _Offer, limit=MAX_ANSWER_BYTES)
    except Refused as refusal:
        if (refusal.remote_status, refusal.errcode) != (403, "M_FORBIDDEN"):
            raise
        return True
    cited = [each if isinstance(each, str) else each[0] for each in offer.event.auth_events]
    return doubt.ending_id in cited


@errand(WITHDRAW_INVITE, in_order=False, is_slow=True)
async def withdraw_invite(front: Front, errand: Errand) -> None:
    """The withdrawal is in no room, so it goes in a transaction of its own."""
    failed = msgspec.msgpack.decode(errand.details, type=FailedInvite)
    if now_ms() > failed.sent_ms + PATIENCE_MS:
        return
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

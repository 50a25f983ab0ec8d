"""Creating rooms and sending events into them."""

from msgspec import Struct

from cairn.accounts.memberships import membership_in
from cairn.api.client.auth import (
    Requester,
    authenticate_writer,
    for_writers,
)
from cairn.api.http import Reply, Request, route
from cairn.cluster.front import Front
from cairn.federation.keyring import OWN_VALIDITY_MS
from cairn.protocol import names
from cairn.protocol.canonical import decode_object, encode_checked
from cairn.protocol.errors import MatrixError, forbidden, invalid_param
from cairn.protocol.parsing import MAX_EVENT_BYTES
from cairn.protocol.versions import room_version
from cairn.rooms.actions.founding import CANONICAL_ALIAS
from cairn.rooms.actions.sending import send_message, send_state
from cairn.runtime.clock import now_ms
from cairn.services.accounts.limits import CREATE_ROOM, INVITE, JOIN, SEND, limit_rate
from cairn.services.bridges.shard.puppets import send_message_at, send_state_at
from cairn.services.rooms.aliases import check_canonical_aliases
from cairn.services.rooms.creation import NewRoom, create_room
from cairn.services.rooms.first_invites import invite_before_leaving, invite_before_levels
from cairn.services.rooms.membership import change_membership
from cairn.services.rooms.redaction import send_redaction
from cairn.services.rooms.upgrade import upgrade_room

MAX_CONTENT_BYTES = 6 * MAX_EVENT_BYTES
"""A client may escape every character, and the event's limit applies to the canonical form."""
FOUNDING_EVENTS = 8
MOST_AHEAD_MS = OWN_VALIDITY_MS * 3 // 4
"""No other server takes an event that is dated after our key's validity, or those that follow."""
_ROOM = "/_matrix/client/v3/rooms/{room_id}"


class _Upgrade(Struct):
    new_version: str
    additional_creators: list[str] = []


@route(
    "POST",
    "/_matrix/client/v3/createRoom",
    for_writers(CREATE_ROOM, FOUNDING_EVENTS, is_state=True),
)
async def create(request: Request, who: Requester) -> Reply:
    wish = await request.json(NewRoom, empty=b"{}")
    return {"room_id": await create_room(request.front, who.user_id, wish, who.bridge)}


@route("POST", _ROOM + "/upgrade", for_writers(CREATE_ROOM, FOUNDING_EVENTS, is_state=True))
async def upgrade(request: Request, who: Requester, room_id: str) -> Reply:
    wish = await request.json(_Upgrade)
    version = room_version(wish.new_version)
    new_id = await upgrade_room(
        request.front, who.user_id, room_id, version, wish.additional_creators
    )
    return {"replacement_room": new_id}


async def _for_senders(request: Request) -> Requester:
    is_remedy = request.arguments["type"] == names.REDACTION
    return await authenticate_writer(request, SEND, is_remedy=is_remedy, even_suspended=is_remedy)


@route("PUT", _ROOM + "/send/{type}/{txn_id}", _for_senders)
async def send(request: Request, who: Requester, room_id: str, type: str, txn_id: str) -> Reply:
    _refuse_delay(request)
    content = await request.body(MAX_CONTENT_BYTES)
    sending = room_id, who.user_id, who.author, f"send/{type}", txn_id
    front, call, ts = request.front, request.front.cluster.call, _date(request, who)
    if type == names.REDACTION:
        return {"event_id": await send_redaction(front, *sending, content, who.is_suspended, ts)}
    if ts is not None:
        return {"event_id": await call(send_message_at, *sending, type, content, ts)}
    return {"event_id": await call(send_message, *sending, type, content)}


@route(
    "PUT",
    _ROOM + "/redact/{event_id}/{txn_id}",
    for_writers(SEND, is_remedy=True, even_suspended=True),
)
async def redact(
    request: Request, who: Requester, room_id: str, event_id: str, txn_id: str
) -> Reply:
    fields = decode_object(await request.body(MAX_CONTENT_BYTES) or b"{}")
    content = encode_checked(fields | {"redacts": event_id}, strict=False)
    sending = room_id, who.user_id, who.author, f"redact/{event_id}", txn_id
    return {"event_id": await send_redaction(request.front, *sending, content, who.is_suspended)}


@route("PUT", _ROOM + "/state/{type}", for_writers(SEND, is_state=True))
@route("PUT", _ROOM + "/state/{type}/{state_key}", for_writers(SEND, is_state=True))
async def put_state(
    request: Request, who: Requester, room_id: str, type: str, state_key: str = ""
) -> Reply:
    _refuse_delay(request)
    front, sender, ts = request.front, who.user_id, _date(request, who)
    body = await request.body(MAX_CONTENT_BYTES)
    if type == names.MEMBER:
        content = decode_object(body)
        membership = content.get("membership")
        if membership in ("invite", "join", "knock"):
            await _limit_entry(front, room_id, sender, membership)
        if membership == "leave" and state_key == sender:
            await invite_before_leaving(front, room_id, sender)
        event_id = await change_membership(
            front, sender, room_id, state_key, membership, content, ts=ts
        )
        if not event_id:
            raise forbidden("You are not in this room. Your request to enter it is cancelled")
        return {"event_id": event_id}
    if (type, state_key) == names.POWER_LEVELS_KEY:
        await invite_before_levels(front, room_id, sender, body)
    if type == CANONICAL_ALIAS:
        await check_canonical_aliases(front, room_id, decode_object(body))
    setting = room_id, sender, type, state_key, body
    if ts is not None:
        return {"event_id": await front.cluster.call(send_state_at, *setting, ts)}
    return {"event_id": await front.cluster.call(send_state, *setting)}


def _date(request: Request, who: Requester) -> int | None:
    """A bridge may say when an event happened on its own network."""
    if not who.bridge or request.param("ts") is None:
        return None
    if (ts := request.count("ts", 0)) > now_ms() + MOST_AHEAD_MS:
        raise invalid_param("ts is too far in the future. It counts milliseconds since 1970")
    return ts


async def _limit_entry(front: Front, room_id: str, sender: str, membership: str) -> None:
    """As the routes for these do. A member's new name for one room is no join."""
    held = (
        await front.cluster.call(membership_in, sender, room_id) if membership == "join" else None
    )
    if not (held and held.membership == "join"):
        limit_rate(front, INVITE if membership == "invite" else JOIN, sender)


def _refuse_delay(request: Request) -> None:
    """An event that is meant for later, such as the end of a call, must not be sent now."""
    if request.param("org.matrix.msc4140.delay") is not None:
        raise MatrixError(400, "M_UNRECOGNIZED", "This server does not support delayed events")

"""The requests of a handshake, and what their answers prove."""

import secrets
from collections.abc import Sequence
from typing import Any

import msgspec

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import NotConnected, Refused, RemoteError, Unreachable
from cairn.federation.outside import remote
from cairn.federation.signer import Signer
from cairn.protocol.building import finish_event
from cairn.protocol.canonical import JsonObject, decode_object
from cairn.protocol.errors import MatrixError
from cairn.protocol.events import Event, load_event, sign_event
from cairn.protocol.hashes import encode_pdu
from cairn.protocol.names import JOIN_AUTHORISER, MEMBER
from cairn.protocol.signing import signatures_by
from cairn.protocol.versions import ROOM_VERSIONS, RoomVersion, room_version
from cairn.rooms.membership.machine import Outcome, Signed
from cairn.runtime.clock import now_ms

MAX_ANSWER_BYTES = 1 << 20
PATIENCE_S = 10.0
"""How long a request waits for another server to catch up with events that are on their way."""
POLL_S = 0.1
_GRAPH_FIELDS = ("auth_events", "prev_events", "depth")


class _Offer(msgspec.Struct):
    event: JsonObject
    room_version: str = "1"


class _Hierarchy(msgspec.Struct):
    room: JsonObject


async def draft(
    front: Front, server: str, room_id: str, user_id: str, content: JsonObject
) -> Signed:
    """Our event, placed in the room's graph where the server says. Nothing else is its word."""
    kind = content["membership"]
    query = None if kind == "leave" else {"ver": list(ROOM_VERSIONS)}
    uri = endpoint(f"v1/make_{kind}/{{}}/{{}}", room_id, user_id, query=query)
    offer = await remote(front).call(server, "GET", uri, _Offer, limit=MAX_ANSWER_BYTES)
    version, offered = room_version(offer.room_version), offer.event.get("content")
    authoriser = offered.get(JOIN_AUTHORISER) if isinstance(offered, dict) else None
    if kind == "join" and version.restricted_joins and isinstance(authoriser, str):
        # Our own signature would pass for that of an authoriser on this server.
        if front.is_local(authoriser):
            raise Unreachable(server, "It named one of our users to authorise the join")
        content = content | {JOIN_AUTHORISER: authoriser}
    pdu = {name: offer.event.get(name) for name in _GRAPH_FIELDS} | {
        "type": MEMBER,
        "room_id": room_id,
        "sender": user_id,
        "state_key": user_id,
        "content": content,
        "origin_server_ts": now_ms(),
    }
    try:
        return Signed(finish_event(pdu, version), version.identifier, server)
    except MatrixError as error:
        raise Unreachable(server, f"Its template is invalid: {error.message}") from None


async def cited_by(front: Front, server: str, room_id: str, user_id: str) -> Sequence[str] | None:
    """A template for a leave cites the user's current event. None if they have nothing to leave."""
    try:
        leave = await draft(front, server, room_id, user_id, {"membership": "leave"})
    except Refused as refusal:
        if refusal.is_passing or refusal.remote_status == 401:  # It could not fetch our key.
            raise
        return None if (refusal.remote_status, refusal.errcode) == (403, "M_FORBIDDEN") else ()
    return leave.event.auth_events


async def is_public(front: Front, server: str, room_id: str) -> bool:
    """Whether that server says that a join needs no invite. A template does not show it."""
    uri = endpoint("v1/hierarchy/{}", room_id)
    try:
        answer = await remote(front).call(server, "GET", uri, _Hierarchy)
    except RemoteError:
        return False
    return answer.room.get("join_rule") == "public"


async def put(front: Front, server: str, uri: str, body: JsonObject | bytes) -> JsonObject:
    return await remote(front).call(server, "PUT", uri, JsonObject, body, limit=MAX_ANSWER_BYTES)


async def send_alone(front: Front, server: str, event: Event, pdu: bytes) -> None:
    """In a transaction of its own, for a server that is not in the event's room."""
    body: JsonObject = {"origin": front.server_name, "origin_server_ts": event.origin_server_ts}
    uri = endpoint("v1/send/{}", "withdrawal-" + secrets.token_hex(16))
    await put(front, server, uri, body | {"pdus": [decode_object(pdu)]})


def signed_pdu(front: Front, event: Event, version: str) -> bytes:
    return sign_event(event.json, ROOM_VERSIONS[version], front.service(Signer).key)


def outcome_of(error: MatrixError) -> Outcome | None:
    """What a failed request proves about the event that it carried, if anything."""
    if not isinstance(error, Refused):
        return Outcome.UNSENT if isinstance(error, NotConnected) else None
    status = error.remote_status
    if status >= 500 or status == 408:
        return None
    # A proxy's own page, or a complaint about the request, is no verdict on the event.
    is_verdict = status in (403, 413) or (status not in (401, 429) and "errcode" in error.body)
    return Outcome.REFUSED if is_verdict else Outcome.UNSENT


def with_signatures_of(server: str, event: Event, returned: Any, version: RoomVersion) -> Event:
    """Our event as we made it, with that server's signatures from the copy that it gave back."""
    theirs = signatures_by(returned, server) if isinstance(returned, dict) else {}
    sound = [
        (k, text) for k, text in theirs.items() if isinstance(text, str) and len(k + text) < 200
    ]
    if not sound:
        raise Unreachable(server, "It did not sign the event")
    pdu = event.pdu() | {"signatures": {server: dict(sound[:1])}}
    return load_event(encode_pdu(pdu, version), event.event_id, version)

"""Finding out which server made a request."""

import asyncio
from dataclasses import dataclass
from typing import TypeVar

import msgspec

from cairn.api.http import MAX_JSON_BYTES, Request
from cairn.cluster.front import Front
from cairn.federation.keyring import Keyring
from cairn.federation.receive.front.large_transactions import canonical_in_pieces, has_large_part
from cairn.federation.request_signing import Claim, parse_authorisation, request_bytes, unauthorised
from cairn.federation.send.front.sightings import Sightings
from cairn.protocol.canonical import JsonObject, decode_object, encode_canonical
from cairn.protocol.errors import MatrixError, bad_json
from cairn.protocol.signing import verify_signature
from cairn.runtime.clock import now_ms
from cairn.runtime.parties import act_for
from cairn.services.history.later_servers import Callers

T = TypeVar("T")


@dataclass(slots=True)
class Signed:
    origin: str
    content: JsonObject
    """The body, or an empty object if there was none or it is too large to parse whole."""

    def parse(self, kind: type[T]) -> T:
        try:
            return msgspec.convert(self.content, kind)
        except msgspec.ValidationError as error:
            raise bad_json(str(error)) from None


async def for_servers(request: Request, limit: int = MAX_JSON_BYTES) -> Signed:
    """Check the request's signature. This reads the body, so take that from the result."""
    claim, key = await identify(request)
    body = b"" if request.method == "GET" else await request.body(limit)
    return await check_signature(request, claim, key, body)


async def identify(request: Request) -> tuple[Claim, bytes]:
    """Who the request says it is from, and the key that would prove it."""
    front = request.front
    claim = parse_authorisation(request.header("authorization"))
    if claim.destination not in (None, front.server_name):
        raise unauthorised("The request is addressed to another server")
    request.sender = claim.origin
    keyring, now = front.service(Keyring), now_ms()
    key = keyring.cached(claim.origin, claim.key_id, now)
    if key is None:
        # Anyone can make it wait here, and nothing has been written yet.
        was_dispensable, request.is_dispensable = request.is_dispensable, True
        is_settled = await keyring.find(claim.origin, [claim.key_id], now)
        request.is_dispensable = was_dispensable
        key = keyring.cached(claim.origin, claim.key_id, now)
        if key is None and not is_settled:
            # A 401 would make the sender give up on us for ten minutes, over a passing fault.
            raise MatrixError(503, "M_UNKNOWN", f"The keys of {claim.origin} could not be fetched")
        if key is None:
            raise unauthorised(f"{claim.origin} publishes no such key")
    return claim, key


def _sorting(front: Front) -> asyncio.Lock:
    """Anyone can make us sort a large part, so that gets one request's share of a front."""
    return asyncio.Lock()


async def check_signature(request: Request, claim: Claim, key: bytes, body: bytes) -> Signed:
    front = request.front
    content: JsonObject = {}

    def is_signed(canonical: bytes) -> bool:
        signed = request_bytes(
            request.method, request.target, claim.origin, front.server_name, canonical
        )
        return verify_signature(key, signed, claim.signature)

    if len(body) <= MAX_JSON_BYTES:
        content = decode_object(body) if body else {}
        is_sound = is_signed(encode_canonical(content) if body else b"")
    else:
        is_sound = is_signed(await canonical_in_pieces(body, sorts_large=False))
        if not is_sound and has_large_part(body):
            async with front.service(_sorting):
                is_sound = is_signed(await canonical_in_pieces(body))
    if not is_sound:
        raise unauthorised("The request's signature is wrong")
    act_for(claim.origin)
    front.service(Sightings).note(claim.origin)
    front.service(Callers).note(claim.origin)
    return Signed(claim.origin, content)

"""Publishing, finding and claiming end-to-end encryption keys."""

import msgspec

from cairn.accounts.cross_signing import USAGES
from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.client.interactive import Guarded, confirm_cross_signing_reset
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import missing_param
from cairn.services.accounts.limits import KEY_CHANGE, LOOKUP
from cairn.services.keys.claims import Claims, claim
from cairn.services.keys.peers import DEFAULT_TIMEOUT_MS
from cairn.services.keys.queries import Wanted, query_keys
from cairn.services.keys.uploads import Upload, upload, upload_signatures, upload_signing_keys


class Query(msgspec.Struct):
    device_keys: Wanted
    timeout: int | None = None


class Claim(msgspec.Struct):
    one_time_keys: Claims
    timeout: int | None = None


class SigningKeys(Guarded):
    master_key: JsonObject | None = None
    self_signing_key: JsonObject | None = None
    user_signing_key: JsonObject | None = None


@route("POST", "/_matrix/client/v3/keys/upload", for_members(KEY_CHANGE))
async def post_upload(request: Request, who: Requester) -> Reply:
    if who.bridge and not who.device_id:
        raise missing_param("device_id")
    return {"one_time_key_counts": await upload(request.front, who, await request.json(Upload))}


@route("POST", "/_matrix/client/v3/keys/query", for_members(LOOKUP))
async def post_query(request: Request, who: Requester) -> Reply:
    query = await request.json(Query)
    timeout_ms = query.timeout or DEFAULT_TIMEOUT_MS
    return await query_keys(request.front, who.user_id, query.device_keys, timeout_ms)


@route("POST", "/_matrix/client/v3/keys/claim", for_members(LOOKUP))
async def post_claim(request: Request) -> Reply:
    body = await request.json(Claim)
    return await claim(request.front, body.one_time_keys, body.timeout or DEFAULT_TIMEOUT_MS)


@route("POST", "/_matrix/client/v3/keys/device_signing/upload", for_members(KEY_CHANGE))
@route("POST", "/_matrix/client/unstable/keys/device_signing/upload", for_members(KEY_CHANGE))
async def post_signing_keys(request: Request, who: Requester) -> Reply:
    front = request.front
    body = await request.json(SigningKeys)
    keys = {usage: key for usage in USAGES if (key := getattr(body, f"{usage}_key")) is not None}
    if not await upload_signing_keys(front, who.user_id, keys, proven=who.bridge is not None):
        await confirm_cross_signing_reset(
            front, who, body.auth, msgspec.json.encode(keys, order="sorted")
        )
        await upload_signing_keys(front, who.user_id, keys, proven=True)
    return {}


@route("POST", "/_matrix/client/v3/keys/signatures/upload", for_members(KEY_CHANGE))
@route("POST", "/_matrix/client/unstable/keys/signatures/upload", for_members(KEY_CHANGE))
async def post_signatures(request: Request, who: Requester) -> Reply:
    signed = await request.json(dict[str, dict[str, JsonObject]])
    return {"failures": await upload_signatures(request.front, who.user_id, signed)}

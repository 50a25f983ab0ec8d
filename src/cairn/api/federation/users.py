"""What other servers ask about our users: profiles, keys and OpenID tokens."""

import msgspec

from cairn.api.federation.auth import Signed, for_servers
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.protocol.identifiers import is_user_id
from cairn.services.accounts import openid
from cairn.services.accounts.profiles import profile_of
from cairn.services.keys.claims import Claims, claim_local
from cairn.services.keys.empty_lists import follow_up_empty_list
from cairn.services.keys.queries import Wanted, device_list, local_keys


class Query(msgspec.Struct):
    device_keys: Wanted


class Claim(msgspec.Struct):
    one_time_keys: Claims


@route("GET", "/_matrix/federation/v1/query/profile", for_servers)
async def get_profile(request: Request) -> Reply:
    user_id = _ours(request, request.required("user_id"))
    return await profile_of(request.front, user_id, request.param("field"))


@route("GET", "/_matrix/federation/v1/user/devices/{user_id}", for_servers)
async def get_devices(request: Request, who: Signed, user_id: str) -> Reply:
    origin = who.origin
    found = await device_list(request.front, _ours(request, user_id))
    if not found["devices"]:
        await follow_up_empty_list(request.front, user_id, origin)
    return found


@route("POST", "/_matrix/federation/v1/user/keys/query", for_servers)
async def post_query(request: Request, who: Signed) -> Reply:
    query = who.parse(Query)
    found = await local_keys(request.front, query.device_keys)
    return {
        "device_keys": found.device_keys,
        "master_keys": found.master_keys,
        "self_signing_keys": found.self_signing_keys,
    }


@route("POST", "/_matrix/federation/v1/user/keys/claim", for_servers)
async def post_claim(request: Request, who: Signed) -> Reply:
    claim = who.parse(Claim)
    return {"one_time_keys": await claim_local(request.front, claim.one_time_keys)}


@route("GET", "/_matrix/federation/v1/openid/userinfo", for_anyone)
async def get_user_info(request: Request) -> Reply:
    token = request.param("access_token")
    if token is None:
        raise MatrixError(401, "M_MISSING_TOKEN", "Missing access token")
    return {"sub": await openid.holder_of(request.front, token)}


def _ours(request: Request, user_id: str) -> str:
    if not is_user_id(user_id) or not request.front.is_local(user_id):
        raise invalid_param("That is not the ID of a user of this server")
    return user_id

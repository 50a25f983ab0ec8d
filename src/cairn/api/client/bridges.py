"""The routes that only bridges call, and those with which clients search bridges' networks."""

from typing import Literal

from msgspec import Struct

from cairn.accounts.bridges import Bridge
from cairn.api.client.auth import authenticate, for_members
from cairn.api.client.discovery import UNSTABLE_FEATURES
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import forbidden, not_found, too_large
from cairn.protocol.identifiers import fits_identifier
from cairn.services.accounts.limits import LOOKUP
from cairn.services.bridges.front import asking
from cairn.services.bridges.front.registry import bridges_of
from cairn.services.bridges.shard.directory import set_listed

UNSTABLE_FEATURES["fi.mau.msc2659.stable"] = True  # Without it, mautrix does not ping.

_THIRD_PARTY = "/_matrix/client/v3/thirdparty"
_NOT_FOR_BRIDGES = ("access_token", "user_id", "device_id", "org.matrix.msc3202.device_id")


class _Ping(Struct):
    transaction_id: str | None = None


class _Visibility(Struct):
    visibility: Literal["public", "private"]


async def _for_bridges(request: Request) -> Bridge:
    if (bridge := (await authenticate(request)).bridge) is None:
        raise forbidden("Only a bridge may do this")
    return bridge


@route("POST", "/_matrix/client/v1/appservice/{bridge_id}/ping", _for_bridges)
async def post_ping(request: Request, who: Bridge, bridge_id: str) -> Reply:
    if bridge_id != who.id:
        raise forbidden("That is another bridge's ID")
    body = await request.json(_Ping, empty=b"{}")
    return {"duration_ms": await asking.ping(request.front, who, body.transaction_id)}


@route("PUT", "/_matrix/client/v3/directory/list/appservice/{network}/{room_id}", _for_bridges)
async def put_listing(request: Request, who: Bridge, network: str, room_id: str) -> Reply:
    if not fits_identifier(network):
        raise too_large("A network's ID may have at most 255 bytes")
    is_listed = (await request.json(_Visibility)).visibility == "public"
    await request.front.cluster.call(set_listed, room_id, who.id, network, is_listed)
    return {}


@route("GET", _THIRD_PARTY + "/protocols", for_members(LOOKUP))
async def get_protocols(request: Request) -> Reply:
    return await asking.protocols(request.front)


@route("GET", _THIRD_PARTY + "/protocol/{protocol}", for_members(LOOKUP))
async def get_protocol(request: Request, protocol: str) -> Reply:
    if protocol not in (found := await asking.protocols(request.front, protocol)):
        raise not_found("No bridge offers that protocol")
    return found[protocol]


@route("GET", _THIRD_PARTY + "/location", for_members(LOOKUP))
@route("GET", _THIRD_PARTY + "/location/{protocol}", for_members(LOOKUP))
@route("GET", _THIRD_PARTY + "/user", for_members(LOOKUP))
@route("GET", _THIRD_PARTY + "/user/{protocol}", for_members(LOOKUP))
async def search_networks(request: Request, protocol: str = "") -> Reply:
    kind = request.path.partition("/thirdparty/")[2].partition("/")[0]
    bridges = (await bridges_of(request.front)).listeners
    if protocol:
        bridges = [each for each in bridges if protocol in each.registration.protocols]
    elif kind == "user":
        user_id = request.required("userid")
        bridges = [each for each in bridges if each.has_user(user_id)]
    else:
        alias = request.required("alias")
        bridges = [each for each in bridges if alias in each.aliases]
    query = {name: each for name, each in request.query.items() if name not in _NOT_FOR_BRIDGES}
    path = [kind, protocol] if protocol else [kind]
    return await asking.look_up(request.front, bridges, path, query)

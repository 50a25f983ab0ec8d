"""What anyone may ask about this server: its keys, its software and where it answers."""

from importlib.metadata import version

import msgspec

from cairn.api.http import Reply, Request, route
from cairn.federation.keyring import Keyring
from cairn.federation.settings import FederationSettings
from cairn.protocol.canonical import encode_canonical
from cairn.protocol.errors import not_found


class _KeyQuery(msgspec.Struct):
    server_keys: dict[str, msgspec.Raw]


@route("GET", "/_matrix/key/v2/server")
@route("GET", "/_matrix/key/v2/server/")
async def server_keys(request: Request) -> Reply:
    """In canonical order, for verifiers that check the bytes as they came."""
    return encode_canonical(request.front.service(Keyring).published())


@route("GET", "/_matrix/key/v2/query/{server_name}")
async def query_keys(request: Request, server_name: str) -> Reply:
    """We are a notary for no server but this one."""
    is_ours = server_name == request.front.server_name
    return {"server_keys": [request.front.service(Keyring).published()] if is_ours else []}


@route("POST", "/_matrix/key/v2/query")
async def query_many_keys(request: Request) -> Reply:
    own_name = request.front.server_name
    is_asked = own_name in (await request.json(_KeyQuery)).server_keys
    return await query_keys(request, own_name if is_asked else "")


@route("GET", "/_matrix/federation/v1/version")
async def software(request: Request) -> Reply:
    return _SOFTWARE


@route("GET", "/.well-known/matrix/server")
async def delegation(request: Request) -> Reply:
    if not (delegate := request.front.settings.of(FederationSettings).delegate_to):
        raise not_found("This server delegates to no other name")
    return {"m.server": delegate}


_SOFTWARE = {"server": {"name": "Cairn", "version": version("cairn-homeserver")}}

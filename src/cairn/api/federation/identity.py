"""What anyone may ask about this server: its keys, its software and where it answers."""

from importlib.metadata import version

import msgspec

from cairn.api.federation.auth import Signed, check_signature, identify
from cairn.api.http import Reply, Request, for_anyone, route
from cairn.federation.keyring import KeyAnswer, Keyring
from cairn.federation.settings import FederationSettings
from cairn.federation.verify.front.witnesses import ROOM_FIELD, Witnesses
from cairn.protocol.canonical import decode_object, encode_canonical
from cairn.protocol.errors import not_found


class _KeyQuery(msgspec.Struct):
    server_keys: dict[str, object]
    room_id: str | None = msgspec.field(default=None, name=ROOM_FIELD)


@route("GET", "/_matrix/key/v2/server", for_anyone)
@route("GET", "/_matrix/key/v2/server/", for_anyone)
async def server_keys(request: Request) -> Reply:
    """In canonical order, for verifiers that check the bytes as they came."""
    return encode_canonical(request.front.service(Keyring).published())


@route("GET", "/_matrix/key/v2/query/{server_name}", for_anyone)
async def query_keys(request: Request, server_name: str) -> Reply:
    """We are a notary for no server but this one."""
    is_ours = server_name == request.front.server_name
    return {"server_keys": [request.front.service(Keyring).published()] if is_ours else []}


@route("POST", "/_matrix/key/v2/query", for_anyone)
async def query_many_keys(request: Request) -> Reply:
    """A server that shares a room with us, and names it, also gets the keys that we use there."""
    front, body = request.front, await request.body()
    query = Signed("", decode_object(body)).parse(_KeyQuery)
    own = [front.service(Keyring).published()] if front.server_name in query.server_keys else []
    if query.room_id is None:
        return {"server_keys": own}
    signed = await check_signature(request, *await identify(request), body)
    known = await front.service(Witnesses).testify(query.room_id, signed.origin, query.server_keys)
    return msgspec.json.encode(KeyAnswer(own, known))


@route("GET", "/_matrix/federation/v1/version", for_anyone)
async def software(request: Request) -> Reply:
    return _SOFTWARE


@route("GET", "/.well-known/matrix/server", for_anyone)
async def delegation(request: Request) -> Reply:
    if not (delegate := request.front.settings.of(FederationSettings).delegate_to):
        raise not_found("This server delegates to no other name")
    return {"m.server": delegate}


_SOFTWARE = {"server": {"name": "Cairn", "version": version("cairn-homeserver")}}

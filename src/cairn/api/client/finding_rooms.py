"""Finding rooms: aliases, the directory, spaces and previews."""

from typing import Literal

from msgspec import Struct

from cairn.api.client.auth import access_token, authenticate
from cairn.api.client.membership import locate_room
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param
from cairn.protocol.numbers import parse_count
from cairn.rooms.actions.aliases import aliases_of
from cairn.rooms.actions.listings import is_published
from cairn.services.accounts.limits import LOOKUP, SEND, limit_rate
from cairn.services.rooms import aliases, directory, spaces
from cairn.services.rooms.directory import DirectorySettings, Listing

MAX_SPACE_PAGE = 100
MAX_SPACE_DEPTH = 100
_ALIAS = "/_matrix/client/v3/directory/room/{alias}"
_LISTING = "/_matrix/client/v3/directory/list/room/{room_id}"


class _AliasTarget(Struct):
    room_id: str


class _Visibility(Struct):
    visibility: Literal["public", "private"] = "public"


@route("GET", _ALIAS)
async def get_alias(request: Request, alias: str) -> Reply:
    limit_rate(request.front, LOOKUP, request.peer_address())
    return await aliases.resolve_alias(request.front, alias)


@route("PUT", _ALIAS)
async def put_alias(request: Request, alias: str) -> Reply:
    requester = await authenticate(request, SEND)
    target = await request.json(_AliasTarget)
    await aliases.create_alias(request.front, requester, alias, target.room_id)
    return {}


@route("DELETE", _ALIAS)
async def delete_alias(request: Request, alias: str) -> Reply:
    await aliases.delete_alias(request.front, await authenticate(request, SEND), alias)
    return {}


@route("GET", "/_matrix/client/v3/rooms/{room_id}/aliases")
async def room_aliases(request: Request, room_id: str) -> Reply:
    requester = await authenticate(request)
    viewer = None if requester.is_admin else requester.user_id
    return {"aliases": await request.front.cluster.call(aliases_of, room_id, viewer)}


@route("GET", _LISTING)
async def get_visibility(request: Request, room_id: str) -> Reply:
    is_listed = await request.front.cluster.call(is_published, room_id)
    return {"visibility": "public" if is_listed else "private"}


@route("PUT", _LISTING)
async def put_visibility(request: Request, room_id: str) -> Reply:
    requester = await authenticate(request, SEND)
    wish = await request.json(_Visibility)
    await directory.publish(request.front, requester, room_id, wish.visibility == "public")
    return {}


@route("GET", "/_matrix/client/v3/publicRooms")
@route("POST", "/_matrix/client/v3/publicRooms")
async def public_rooms(request: Request) -> Reply:
    front = request.front
    server = request.param("server") or front.server_name
    if server == front.server_name and front.settings.of(DirectorySettings).public:
        limit_rate(front, LOOKUP, request.peer_address())
    else:
        await authenticate(request, LOOKUP)
    if request.method == "POST":
        listing = await request.json(Listing, empty=b"{}")
    else:
        listing = Listing(request.count("limit", 0), request.param("since"))
    if server == front.server_name:
        return await directory.list_rooms(front, listing)
    return await directory.list_remote_rooms(front, server, listing)


@route("GET", "/_matrix/client/v1/rooms/{room_id}/hierarchy")
async def hierarchy(request: Request, room_id: str) -> Reply:
    user_id = (await authenticate(request, LOOKUP)).user_id
    limit = max(1, min(request.count("limit", MAX_SPACE_PAGE), MAX_SPACE_PAGE))
    depth = min(request.count("max_depth", MAX_SPACE_DEPTH), MAX_SPACE_DEPTH)
    only_suggested = request.flag("suggested_only")
    shape = f"{depth}.{only_suggested:d}."
    token = request.param("from") or shape + "0"
    if (offset := parse_count(token.removeprefix(shape), most_digits=9)) is None:
        raise invalid_param("from is not valid, or was given with other parameters")
    walks = request.front.service(spaces.Walks)
    rooms, has_more = await walks.page(user_id, room_id, depth, only_suggested, offset, limit)
    page: JsonObject = {"rooms": rooms}
    if has_more:
        page["next_batch"] = f"{shape}{offset + len(rooms)}"
    return page


@route("GET", "/_matrix/client/v1/room_summary/{room}")
@route("GET", "/_matrix/client/unstable/im.nheko.summary/summary/{room}")
async def room_summary(request: Request, room: str) -> Reply:
    user_id = (await authenticate(request)).user_id if access_token(request) else None
    limit_rate(request.front, LOOKUP, user_id or request.peer_address())
    return await spaces.preview_room(request.front, user_id, *await locate_room(request, room))

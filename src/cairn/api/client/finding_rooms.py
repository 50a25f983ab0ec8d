"""Finding rooms: aliases, the directory, spaces and previews."""

from typing import Literal

from msgspec import Struct

from cairn.api.client.auth import (
    Requester,
    authenticate,
    calling_bridge,
    for_members,
    for_visitors,
)
from cairn.api.client.membership import locate_room
from cairn.api.http import Reply, Request, for_anyone, route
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


@route("GET", _ALIAS, calling_bridge)
async def get_alias(request: Request, alias: str) -> Reply:
    limit_rate(request.front, LOOKUP, request.peer_address())
    return await aliases.resolve_alias(request.front, alias)


@route("PUT", _ALIAS, for_members(SEND, reaches_others=True))
async def put_alias(request: Request, who: Requester, alias: str) -> Reply:
    target = await request.json(_AliasTarget)
    await aliases.create_alias(request.front, who, alias, target.room_id)
    return {}


@route("DELETE", _ALIAS, for_members(SEND, reaches_others=True))
async def delete_alias(request: Request, who: Requester, alias: str) -> Reply:
    await aliases.delete_alias(request.front, who, alias)
    return {}


@route("GET", "/_matrix/client/v3/rooms/{room_id}/aliases", for_members())
async def room_aliases(request: Request, who: Requester, room_id: str) -> Reply:
    viewer = None if who.is_admin else who.user_id
    return {"aliases": await request.front.cluster.call(aliases_of, room_id, viewer)}


@route("GET", _LISTING, for_anyone)
async def get_visibility(request: Request, room_id: str) -> Reply:
    is_listed = await request.front.cluster.call(is_published, room_id)
    return {"visibility": "public" if is_listed else "private"}


@route("PUT", _LISTING, for_members(SEND, reaches_others=True))
async def put_visibility(request: Request, who: Requester, room_id: str) -> Reply:
    wish = await request.json(_Visibility)
    await directory.publish(request.front, who, room_id, wish.visibility == "public")
    return {}


async def _for_the_directory(request: Request) -> None:
    front = request.front
    is_ours = (request.param("server") or front.server_name) == front.server_name
    if is_ours and front.settings.of(DirectorySettings).public:
        limit_rate(front, LOOKUP, request.peer_address())
    else:
        await authenticate(request, LOOKUP)


@route("GET", "/_matrix/client/v3/publicRooms", _for_the_directory)
@route("POST", "/_matrix/client/v3/publicRooms", _for_the_directory)
async def public_rooms(request: Request) -> Reply:
    front = request.front
    server = request.param("server") or front.server_name
    if request.method == "POST":
        listing = await request.json(Listing, empty=b"{}")
    else:
        listing = Listing(request.count("limit", 0), request.param("since"))
    if server == front.server_name:
        return await directory.list_rooms(front, listing)
    return await directory.list_remote_rooms(front, server, listing)


@route("GET", "/_matrix/client/v1/rooms/{room_id}/hierarchy", for_members(LOOKUP))
async def hierarchy(request: Request, who: Requester, room_id: str) -> Reply:
    user_id = who.user_id
    limit = max(1, min(request.count("limit", MAX_SPACE_PAGE), MAX_SPACE_PAGE))
    depth = min(request.count("max_depth", MAX_SPACE_DEPTH), MAX_SPACE_DEPTH)
    only_suggested = request.flag("suggested_only")
    shape = f"{depth}.{only_suggested:d}."
    token, _, mark = (request.param("from") or shape + "0").partition("_")
    if (offset := parse_count(token.removeprefix(shape), most_digits=9)) is None:
        raise invalid_param("from is not valid, or was given with other parameters")
    walks = request.front.service(spaces.Walks)
    start = spaces.Stop(offset, mark)
    rooms, stop = await walks.page(user_id, room_id, depth, only_suggested, start, limit)
    page: JsonObject = {"rooms": rooms}
    if stop:
        page["next_batch"] = f"{shape}{stop.count}_{stop.mark}".removesuffix("_")
    return page


@route("GET", "/_matrix/client/v1/room_summary/{room}", for_visitors)
@route("GET", "/_matrix/client/unstable/im.nheko.summary/summary/{room}", for_visitors)
async def room_summary(request: Request, who: str | None, room: str) -> Reply:
    return await spaces.preview_room(request.front, who, *await locate_room(request, room))

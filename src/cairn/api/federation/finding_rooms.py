"""Other servers finding our rooms: aliases, the directory and spaces."""

from cairn.api.federation.auth import authenticate
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import forbidden, not_found
from cairn.services.rooms.aliases import resolve_alias
from cairn.services.rooms.directory import DirectorySettings, Listing, list_rooms
from cairn.services.rooms.spaces import describe_for_peer


@route("GET", "/_matrix/federation/v1/query/directory")
async def query_directory(request: Request) -> Reply:
    await authenticate(request)
    alias = request.required("room_alias")
    if not request.front.is_local(alias):
        raise not_found("The alias belongs to another server")
    return await resolve_alias(request.front, alias)


@route("GET", "/_matrix/federation/v1/publicRooms")
@route("POST", "/_matrix/federation/v1/publicRooms")
async def public_rooms(request: Request) -> Reply:
    signed = await authenticate(request)
    if not request.front.settings.of(DirectorySettings).public:
        raise forbidden("This server's room directory is for its members")
    if request.method == "POST":
        listing = signed.parse(Listing)
    else:
        listing = Listing(request.count("limit", 0), request.param("since"))
    return await list_rooms(request.front, listing, for_peer=True)


@route("GET", "/_matrix/federation/v1/hierarchy/{room_id}")
async def hierarchy(request: Request, room_id: str) -> Reply:
    origin = (await authenticate(request)).origin
    return await describe_for_peer(request.front, origin, room_id, request.flag("suggested_only"))

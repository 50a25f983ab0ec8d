"""Other servers finding our rooms: aliases, the directory and spaces."""

from cairn.api.federation.auth import Signed, for_servers
from cairn.api.http import Reply, Request, route
from cairn.protocol.errors import forbidden, not_found
from cairn.services.rooms.aliases import resolve_alias
from cairn.services.rooms.directory import DirectorySettings, Listing, list_rooms
from cairn.services.rooms.spaces import describe_for_peer


@route("GET", "/_matrix/federation/v1/query/directory", for_servers)
async def query_directory(request: Request) -> Reply:
    alias = request.required("room_alias")
    if not request.front.is_local(alias):
        raise not_found("The alias belongs to another server")
    return await resolve_alias(request.front, alias)


@route("GET", "/_matrix/federation/v1/publicRooms", for_servers)
@route("POST", "/_matrix/federation/v1/publicRooms", for_servers)
async def public_rooms(request: Request, who: Signed) -> Reply:
    if not request.front.settings.of(DirectorySettings).public:
        raise forbidden("This server's room directory is for its members")
    if request.method == "POST":
        listing = who.parse(Listing)
    else:
        listing = Listing(request.count("limit", 0), request.param("since"))
    return await list_rooms(request.front, listing, for_peer=True)


@route("GET", "/_matrix/federation/v1/hierarchy/{room_id}", for_servers)
async def hierarchy(request: Request, who: Signed, room_id: str) -> Reply:
    origin = who.origin
    return await describe_for_peer(request.front, origin, room_id, request.flag("suggested_only"))

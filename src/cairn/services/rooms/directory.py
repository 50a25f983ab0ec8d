"""The public room directory."""

import msgspec
from msgspec import Struct

from cairn.cluster.front import Front
from cairn.cluster.settings import Section
from cairn.federation.client import endpoint
from cairn.federation.outside import remote
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import forbidden, invalid_param, not_found
from cairn.protocol.numbers import parse_count
from cairn.rooms.actions.aliases import standing_in
from cairn.rooms.actions.listings import Search, rank_published, set_published, summarise_published
from cairn.services.accounts.authenticator import Requester
from cairn.services.accounts.scatter import scatter
from cairn.services.bridges.front.registry import bridges_of
from cairn.services.bridges.shard.directory import rank_listed, summarise_listed

MAX_PAGE = 500
_UNLISTED = frozenset({"room_version", "encryption", "allowed_room_ids"})
"""A summary has these for spaces. A directory does not, and matrix-nio raises on them."""


class DirectorySettings(Section, frozen=True):
    table = "directory"

    public: bool = False
    """Whether other servers, and visitors who are not signed in, may read the room directory."""


class Listing(Struct, omit_defaults=True):
    """A request for a page of a directory."""

    limit: int = 0
    since: str | None = None
    filter: Search | None = None
    include_all_networks: bool = False
    third_party_instance_id: str | None = None


async def list_rooms(front: Front, listing: Listing, for_peer: bool = False) -> JsonObject:
    start = parse_count(listing.since or "0", most_digits=9)
    if start is None or listing.limit < 0:
        raise invalid_param("since or limit is not valid")
    limit = min(listing.limit or MAX_PAGE, MAX_PAGE)
    search, end = listing.filter or Search(), start + limit
    instance, shares, summarise = listing.third_party_instance_id, [], summarise_published
    if instance is not None and listing.include_all_networks:
        raise invalid_param("third_party_instance_id cannot go with include_all_networks")
    if instance is None:
        shares = await front.cluster.call_all(rank_published, search, end, for_peer)
    wants_bridges = not for_peer and (instance is not None or listing.include_all_networks)
    if wants_bridges and (await bridges_of(front)).by_id:
        bridge_id, _, network = (instance or "").partition("|")
        wanted = None if instance is None else (bridge_id, network)
        shares += await front.cluster.call_all(rank_listed, search, end, wanted)
        summarise = summarise_listed
    ranks = sorted(rank for _, share in shares for rank in share)[start:end]
    parts = await scatter(front, summarise, [room_id for _, room_id in ranks])
    found = {room.room_id: room for part in parts for room in part}
    rooms = [_listed(msgspec.to_builtins(found[r])) for _, r in ranks if r in found]
    total = sum(count for count, _ in shares)
    page: JsonObject = {"chunk": rooms, "total_room_count_estimate": total}
    if end < total:
        page["next_batch"] = str(end)
    if start:
        page["prev_batch"] = str(max(0, start - limit))
    return page


def _listed(room: JsonObject) -> JsonObject:
    return {name: value for name, value in room.items() if name not in _UNLISTED}


async def list_remote_rooms(front: Front, server: str, listing: Listing) -> JsonObject:
    page = await _fetch_page(front, server, listing)
    if isinstance(rooms := page.get("chunk"), list):
        page["chunk"] = [_listed(room) for room in rooms if isinstance(room, dict)]
    return page


async def _fetch_page(front: Front, server: str, listing: Listing) -> JsonObject:
    body: JsonObject = msgspec.to_builtins(listing)
    if listing.filter is not None:
        return await remote(front).call(server, "POST", endpoint("v1/publicRooms"), dict, body)
    query = {key: str(value) for key, value in body.items()}
    return await remote(front).call(server, "GET", endpoint("v1/publicRooms", query=query), dict)


async def publish(front: Front, requester: Requester, room_id: str, is_published: bool) -> None:
    standing = await front.cluster.call(standing_in, room_id, requester.user_id)
    if standing is None:
        raise not_found("This server does not know that room")
    if not standing.may_curate and not requester.is_admin:
        raise forbidden("You may not change this room's listing")
    await front.cluster.call(set_published, room_id, is_published)

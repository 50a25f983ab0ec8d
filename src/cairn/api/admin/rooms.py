"""Listing and blocking rooms, at Synapse's paths."""

import asyncio

from msgspec import Raw, Struct

from cairn.accounts.users import read_account
from cairn.api.admin.auth import for_admins
from cairn.api.client.membership import locate_room
from cairn.api.http import Reply, Request, route
from cairn.cluster.client import Cluster
from cairn.federation.fetch.shard.recheck_store import ask_to_recheck
from cairn.federation.verify.shard.unverified_report import give_up_unverified
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param
from cairn.protocol.identifiers import is_room_id
from cairn.rooms.actions import blocking, inventory
from cairn.rooms.actions.inventory import Particulars
from cairn.rooms.actions.taking_over import empower
from cairn.services.rooms.membership import change_membership

_ROOMS = "/_synapse/admin/v1/rooms"
_LARGEST_FIRST = ("joined_members", "joined_local_members", "events", "state_events")


class _NewAdmin(Struct):
    user_id: str | None = None


class _Block(Struct):
    block: bool


async def _rooms_on(cluster: Cluster, shard: int) -> list[Particulars]:
    rooms = page = await cluster.call(inventory.list_rooms, shard, "")
    while len(page) == inventory.ROOMS_PER_PAGE:
        page = await cluster.call(inventory.list_rooms, shard, page[-1].room_id)
        rooms = rooms + page
    return rooms


@route("GET", _ROOMS, for_admins)
async def list_rooms(request: Request) -> Reply:
    field = request.param("order_by") or "name"
    if field not in Particulars.__struct_fields__:
        raise invalid_param(f"order_by must be one of {', '.join(Particulars.__struct_fields__)}")
    term, cluster = (request.param("search_term") or "").casefold(), request.front.cluster
    rooms = [
        room
        for share in await asyncio.gather(
            *[_rooms_on(cluster, i) for i in range(cluster.shard_count)]
        )
        for room in share
        if any(
            term in (t or "").casefold() for t in (room.room_id, room.name, room.canonical_alias)
        )
    ]
    if request.param("empty_rooms") is not None:
        rooms = [room for room in rooms if (not room.joined_members) == request.flag("empty_rooms")]
    if request.param("public_rooms") is not None:
        rooms = [room for room in rooms if room.public == request.flag("public_rooms")]
    rooms.sort(
        key=lambda room: (getattr(room, field) is None, getattr(room, field), room.room_id),
        reverse=(field in _LARGEST_FIRST) != (request.param("dir") == "b"),
    )
    start, limit = request.count("from", 0), request.count("limit", 100)
    page: JsonObject = {
        "rooms": rooms[start : start + limit],
        "offset": start,
        "total_rooms": len(rooms),
    }
    if start + limit < len(rooms):
        page["next_batch"] = start + limit
    if start:
        page["prev_batch"] = max(0, start - limit)
    return page


@route("DELETE", "/_cairn/admin/v1/rooms/{room_id}/unverified", for_admins)
async def give_up_keys(request: Request, room_id: str) -> Reply:
    return {"events": await request.front.cluster.call(give_up_unverified, room_id)}


@route("POST", "/_cairn/admin/v1/rooms/{room_id}/unverified", for_admins)
async def look_for_keys(request: Request, room_id: str) -> Reply:
    await request.front.cluster.call(ask_to_recheck, room_id)
    return {}


@route("GET", _ROOMS + "/{room_id}", for_admins)
async def get_room(request: Request, room_id: str) -> Reply:
    return await request.front.cluster.call(inventory.room_particulars, room_id)


@route("GET", _ROOMS + "/{room_id}/members", for_admins)
async def get_members(request: Request, room_id: str) -> Reply:
    members: list[str] = []
    while page := await request.front.cluster.call(
        inventory.joined_users, room_id, None, members[-1] if members else None
    ):
        members += page
    return {"members": members, "total": len(members)}


@route("GET", _ROOMS + "/{room_id}/state", for_admins)
async def get_state(request: Request, room_id: str) -> Reply:
    events = await request.front.cluster.call(inventory.whole_state, room_id)
    return {"state": list(map(Raw, events))}


@route("GET", _ROOMS + "/{room_id}/block", for_admins)
async def get_block(request: Request, room_id: str) -> Reply:
    by = await request.front.cluster.call(blocking.blocked_by, room_id)
    return {"block": False} if by is None else {"block": True, "user_id": by}


@route("PUT", _ROOMS + "/{room_id}/block", for_admins)
async def put_block(request: Request, who: str | None, room_id: str) -> Reply:
    admin = who or "operator"
    if not is_room_id(room_id):
        raise invalid_param("That is not a room ID")
    wish = await request.json(_Block)
    await request.front.cluster.call(blocking.set_blocked, room_id, admin if wish.block else None)
    return wish


@route("POST", _ROOMS + "/{room_id}/make_room_admin", for_admins)
async def make_room_admin(request: Request, who: str | None, room_id: str) -> Reply:
    """Every step is harmless to repeat, so a retry finishes what a fault cut short."""
    front, user_id = request.front, (await request.json(_NewAdmin, empty=b"{}")).user_id or who
    account = await front.cluster.call(read_account, user_id) if user_id else None
    if not user_id or account is None or account.is_deactivated:
        raise invalid_param("user_id must name an active user of this server")
    room_id, _ = await locate_room(request, room_id)
    grantor, membership = await front.cluster.call(empower, room_id, user_id)
    if membership not in ("join", "invite"):
        await change_membership(front, grantor, room_id, user_id, "invite", {})
    return {}

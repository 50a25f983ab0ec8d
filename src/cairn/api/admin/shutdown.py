"""Shutting a room down, at the paths where Synapse deletes one."""

import secrets

from msgspec import Struct

from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param, not_found
from cairn.protocol.identifiers import is_room_id
from cairn.rooms.actions.shutdown import Shutdown, order_shutdown, read_shutdown, shutdowns_of

_ROOMS = "/_synapse/admin/v2/rooms"


class _Wish(Struct):
    block: bool = False
    purge: bool = True
    new_room_user_id: str | None = None


@route("DELETE", _ROOMS + "/{room_id}", for_admins)
async def shut_room_down(request: Request, who: str | None, room_id: str) -> Reply:
    wish, job_id = await request.json(_Wish), secrets.token_hex(12)
    if not is_room_id(room_id):
        raise invalid_param("That is not a room ID")
    if wish.purge:
        raise invalid_param(
            "This server cannot purge a room's state. Set purge to false (synadm's --no-purge), "
            "and then drop its messages with `cairn compact --room`"
        )
    if wish.new_room_user_id:
        raise invalid_param("This server makes no replacement room. Leave out new_room_user_id")
    blocked_by = (who or "operator") if wish.block else None
    await request.front.cluster.call(order_shutdown, room_id, job_id, blocked_by)
    return {"delete_id": job_id}


@route("GET", _ROOMS + "/delete_status/{job_id}", for_admins)
async def get_shutdown(request: Request, job_id: str) -> Reply:
    for shutdown in filter(None, await request.front.cluster.call_all(read_shutdown, job_id)):
        return _describe(job_id, shutdown)
    raise not_found("There is no such shutdown, or its status has expired")


@route("GET", _ROOMS + "/{room_id}/delete_status", for_admins)
async def get_shutdowns(request: Request, room_id: str) -> Reply:
    if not (found := await request.front.cluster.call(shutdowns_of, room_id)):
        raise not_found("That room has not been shut down in the last week")
    return {"results": [_describe(*each) for each in found.items()]}


def _describe(job_id: str, shutdown: Shutdown) -> JsonObject:
    outcome = {
        "kicked_users": sorted({*shutdown.members} - {*shutdown.staying}),
        "failed_to_kick_users": shutdown.staying,
        "local_aliases": shutdown.aliases,
        "new_room_id": None,
    }
    return {
        "delete_id": job_id,
        "room_id": shutdown.room_id,
        "status": "complete" if shutdown.is_done else "active",
        "shutdown_room": outcome if shutdown.is_done else None,
    }

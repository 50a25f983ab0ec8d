"""Server-side backups of room keys."""

import msgspec

from cairn.accounts import backups
from cairn.accounts.backups import LATEST, Backup
from cairn.api.client.auth import (
    Requester,
    for_members,
)
from cairn.api.http import Reply, Request, Response, route
from cairn.protocol.canonical import JsonObject, encode_checked
from cairn.protocol.errors import invalid_param, not_found
from cairn.protocol.numbers import parse_count
from cairn.services.keys.backups import Room, Session, back_up, restore

VERSIONS = "/_matrix/client/v3/room_keys/version"
KEYS = "/_matrix/client/v3/room_keys/keys"
MAX_DESCRIPTION_BYTES = 64 << 10
MAX_UPLOAD_BYTES = 4 << 20


class Description(msgspec.Struct):
    algorithm: str
    auth_data: JsonObject
    version: str | None = None

    def stored(self) -> tuple[str, bytes]:
        return self.algorithm, encode_checked(self.auth_data, strict=False)


class Rooms(msgspec.Struct):
    rooms: dict[str, Room]


@route("POST", VERSIONS, for_members())
async def post_version(request: Request, who: Requester) -> Reply:
    body = await request.json(Description, MAX_DESCRIPTION_BYTES)
    version = await request.front.cluster.call(backups.create_backup, who.user_id, *body.stored())
    return {"version": str(version)}


@route("GET", VERSIONS, for_members())
@route("GET", VERSIONS + "/{version}", for_members())
async def get_version(request: Request, who: Requester, version: str | None = None) -> Reply:
    backup = await request.front.cluster.call(backups.read_backup, who.user_id, _number(version))
    described = {"algorithm": backup.algorithm, "auth_data": msgspec.Raw(backup.auth_data)}
    return {"version": str(backup.version), **described, **_tally(backup)}


@route("PUT", VERSIONS + "/{version}", for_members())
async def put_version(request: Request, who: Requester, version: str) -> Reply:
    body = await request.json(Description, MAX_DESCRIPTION_BYTES)
    if body.version not in (None, version):
        raise invalid_param("The body names another version than the path")
    await request.front.cluster.call(
        backups.update_backup, who.user_id, _number(version), *body.stored()
    )
    return {}


@route("DELETE", VERSIONS + "/{version}", for_members())
async def delete_version(request: Request, who: Requester, version: str) -> Reply:
    await request.front.cluster.call(backups.delete_backup, who.user_id, _number(version))
    return {}


@route("PUT", KEYS, for_members())
@route("PUT", KEYS + "/{room_id}", for_members())
@route("PUT", KEYS + "/{room_id}/{session_id}", for_members())
async def put_keys(
    request: Request, who: Requester, room_id: str = "", session_id: str = ""
) -> Reply:
    version = _number(request.required("version"))
    if session_id:
        rooms = {room_id: Room({session_id: await request.json(Session)})}
    elif room_id:
        rooms = {room_id: await request.json(Room, MAX_UPLOAD_BYTES)}
    else:
        rooms = (await request.json(Rooms, MAX_UPLOAD_BYTES)).rooms
    return _tally(await back_up(request.front, who.user_id, version, rooms))


@route("GET", KEYS, for_members())
@route("GET", KEYS + "/{room_id}", for_members())
async def get_keys(request: Request, who: Requester, room_id: str | None = None) -> Reply:
    front = request.front
    version = _number(request.required("version"))
    await front.cluster.call(backups.read_backup, who.user_id, version)
    return Response(restore(front, who.user_id, version, room_id))


@route("GET", KEYS + "/{room_id}/{session_id}", for_members())
async def get_key(request: Request, who: Requester, room_id: str, session_id: str) -> Reply:
    version = _number(request.required("version"))
    page = await request.front.cluster.call(
        backups.room_keys_page, who.user_id, version, [room_id, session_id], None
    )
    if not page:
        raise not_found("There is no such key in the backup")
    return page[0].json


@route("DELETE", KEYS, for_members())
@route("DELETE", KEYS + "/{room_id}", for_members())
@route("DELETE", KEYS + "/{room_id}/{session_id}", for_members())
async def delete_keys(
    request: Request, who: Requester, room_id: str = "", session_id: str = ""
) -> Reply:
    version = _number(request.required("version"))
    scope = [part for part in (room_id, session_id) if part]
    call = request.front.cluster.call
    return _tally(await call(backups.delete_room_keys, who.user_id, version, scope))


def _number(version: str | None) -> int:
    if version is None:
        return LATEST
    if (number := parse_count(version)) is None or number == LATEST:
        raise not_found("There is no such backup")
    return number


def _tally(backup: Backup) -> JsonObject:
    return {"count": backup.count, "etag": str(backup.etag)}

"""Quarantining, listing and deleting media, at Synapse's paths."""

from cairn.accounts.media import moderation
from cairn.accounts.media.cache import evict_media
from cairn.accounts.media.files import File
from cairn.api.admin.auth import for_admins
from cairn.api.http import Reply, Request, route
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import invalid_param
from cairn.services.media.names import medium_named
from cairn.services.media.quarantine import quarantine_medium, quarantine_uploads, uploads_of

V1 = "/_synapse/admin/v1"
MAX_PAGE = 1000
EVERYTHING = 2**62


@route("POST", V1 + "/media/quarantine/{server}/{media_id}", for_admins)
async def post_quarantine(request: Request, server: str, media_id: str) -> Reply:
    return await _quarantine(request, server, media_id, is_on=True)


@route("POST", V1 + "/media/unquarantine/{server}/{media_id}", for_admins)
async def post_unquarantine(request: Request, server: str, media_id: str) -> Reply:
    return await _quarantine(request, server, media_id, is_on=False)


@route("POST", V1 + "/user/{user_id}/media/quarantine", for_admins)
async def post_quarantine_user(request: Request, user_id: str) -> Reply:
    count = await quarantine_uploads(request.front, user_id)
    return {"num_quarantined": count}


@route("GET", V1 + "/users/{user_id}/media", for_admins)
async def get_uploads(request: Request, user_id: str) -> Reply:
    start, limit = request.count("from", 0), min(request.count("limit", 100), MAX_PAGE)
    page, total = await uploads_of(request.front, user_id, start, limit)
    following = {"next_token": start + limit} if start + limit < total else {}
    return {"media": [_shown(*upload) for upload in page], "total": total, **following}


@route("DELETE", V1 + "/media/{server}/{media_id}", for_admins)
async def delete_medium(request: Request, server: str, media_id: str) -> Reply:
    medium = medium_named(request.front, server, media_id)
    await request.front.cluster.call(moderation.delete_medium, medium.shard, medium.key)
    return {"deleted_media": [media_id], "total": 1}


@route("POST", V1 + "/purge_media_cache", for_admins)
async def post_purge_cache(request: Request) -> Reply:
    if not (before_ms := request.count("before_ts", 0)):
        raise invalid_param("before_ts must be a time in milliseconds")
    freed = await request.front.cluster.call_all(evict_media, EVERYTHING, before_ms)
    return {"deleted": sum(f.files for f in freed)}


async def _quarantine(request: Request, server: str, media_id: str, is_on: bool) -> Reply:
    await quarantine_medium(request.front, medium_named(request.front, server, media_id), is_on)
    return {}


def _shown(medium: str, file: File, is_quarantined: bool) -> JsonObject:
    return {
        "media_id": medium.partition("/")[2],
        "media_type": file.content_type,
        "media_length": file.size,
        "upload_name": file.name,
        "created_ts": file.used_ms,
        "last_access_ts": None,
        "quarantined_by": "an admin" if is_quarantined else None,
    }

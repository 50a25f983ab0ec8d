"""Uploading and downloading files."""

import re
from collections.abc import AsyncIterator
from functools import partial

from cairn.accounts.media.files import ORIGINAL, find_file
from cairn.accounts.media.settings import MediaSettings
from cairn.accounts.media.writing import check_reservation, reserve
from cairn.api.client.auth import (
    Requester,
    authenticate,
    for_members,
)
from cairn.api.http import Reply, Request, Response, route
from cairn.api.media import disposition, requested_file, requested_thumbnail
from cairn.protocol.errors import MatrixError, not_found
from cairn.services.accounts.limits import UPLOAD
from cairn.services.media.names import Medium, medium_named, new_medium
from cairn.services.media.previews import Previews
from cairn.services.media.reads import PIECE_BYTES
from cairn.services.media.transfer import Finder, check_size, described, read, store

CURRENT, LEGACY = "/_matrix/client/v1/media", "/_matrix/media/v3"

_HEADERS = [
    ("content-security-policy", "sandbox; default-src 'none'; style-src 'unsafe-inline'"),
    ("x-content-type-options", "nosniff"),
    ("cross-origin-resource-policy", "cross-origin"),
    ("referrer-policy", "no-referrer"),
    ("cache-control", "private, max-age=86400"),
    ("accept-ranges", "bytes"),
]
_RANGE = re.compile(r"bytes=(?:([0-9]{1,18})-([0-9]{0,18})|-([0-9]{1,18}))")


async def _for_downloaders(request: Request) -> str | None:
    """Whom to charge for a fetch from another server. None if they asked for none."""
    if request.path.startswith(CURRENT):
        return (await authenticate(request)).user_id
    return request.peer_address() if request.flag("allow_remote", True) else None


async def _downloadable(request: Request, server: str, media_id: str) -> Medium:
    """The legacy paths take no token, so they serve only what the operator has made public."""
    front, medium = request.front, medium_named(request.front, server, media_id)
    if not (request.path.startswith(CURRENT) or front.settings.of(MediaSettings).unauthenticated):
        file, _ = await front.cluster.call(find_file, medium.shard, medium.key, ORIGINAL)
        if not (file and file.is_public):
            raise not_found(f"Media is served only to signed-in users, under {CURRENT}")
    return medium


@route("GET", CURRENT + "/config", for_members())
@route("GET", LEGACY + "/config", for_members())
async def get_config(request: Request) -> Reply:
    return {"m.upload.size": int(request.front.settings.of(MediaSettings).max_size)}


@route("POST", LEGACY + "/upload", for_members(UPLOAD, reaches_others=True))
async def post_upload(request: Request, who: Requester) -> Reply:
    medium = new_medium(request.front, who.user_id)
    await _receive(request, medium, who.user_id)
    return {"content_uri": medium.uri}


@route("POST", "/_matrix/media/v1/create", for_members(UPLOAD, reaches_others=True))
async def post_create(request: Request, who: Requester) -> Reply:
    medium = new_medium(request.front, who.user_id)
    until_ms = await request.front.cluster.call(reserve, who.user_id, medium.key)
    return {"content_uri": medium.uri, "unused_expires_at": until_ms}


@route("PUT", LEGACY + "/upload/{server}/{media_id}", for_members(UPLOAD, reaches_others=True))
async def put_upload(request: Request, who: Requester, server: str, media_id: str) -> Reply:
    medium = medium_named(request.front, server, media_id)
    await request.front.cluster.call(check_reservation, medium.shard, medium.key, who.user_id)
    await _receive(request, medium, who.user_id, is_reserved=True)
    return {}


@route("GET", CURRENT + "/download/{server}/{media_id}", _for_downloaders)
@route("GET", CURRENT + "/download/{server}/{media_id}/{name}", _for_downloaders)
@route("GET", LEGACY + "/download/{server}/{media_id}", _for_downloaders)
@route("GET", LEGACY + "/download/{server}/{media_id}/{name}", _for_downloaders)
async def get_download(
    request: Request, who: str | None, server: str, media_id: str, name: str = ""
) -> Reply:
    medium = await _downloadable(request, server, media_id)
    return await _response(request, partial(requested_file, request, medium, who), name)


@route("GET", CURRENT + "/thumbnail/{server}/{media_id}", _for_downloaders)
@route("GET", LEGACY + "/thumbnail/{server}/{media_id}", _for_downloaders)
async def get_thumbnail(request: Request, who: str | None, server: str, media_id: str) -> Reply:
    medium = await _downloadable(request, server, media_id)
    return await _response(request, partial(requested_thumbnail, request, medium, who))


@route("GET", CURRENT + "/preview_url", for_members())
@route("GET", LEGACY + "/preview_url", for_members())
async def get_preview(request: Request, who: Requester) -> Reply:
    if not request.front.settings.of(MediaSettings).previews:
        raise MatrixError(404, "M_UNRECOGNIZED", "The setting media.previews is off")
    return await request.front.service(Previews).of(request.required("url"), who.user_id)


async def _receive(
    request: Request, medium: Medium, user_id: str, is_reserved: bool = False
) -> None:
    size = int(length) if (length := request.header("content-length") or "").isdigit() else 0
    check_size(request.front, size)
    file = described(request.header("content-type"), request.param("filename"), user_id)
    await store(request.front, medium, ORIGINAL, file, _pieces(request), size, is_reserved)


async def _pieces(request: Request) -> AsyncIterator[bytes]:
    async for piece in request.chunks(PIECE_BYTES):
        yield piece
        del piece  # The next may be long in coming.
    await request.confirm_sender()


async def _response(request: Request, find: Finder, name: str = "") -> Response:
    file = await find()
    headers = [*_HEADERS, ("content-disposition", disposition(file, name))]
    span = _span(request.header("range") or "", file.size)
    headers.append(("content-length", str(file.size if span is None else len(span))))
    if span is not None:
        headers.append(("content-range", f"bytes {span.start}-{span.stop - 1}/{file.size}"))
    body = b"" if request.method == "HEAD" else await read(request.front, file, span, find)
    return Response(body, 200 if span is None else 206, file.content_type, headers)


def _span(header: str, size: int) -> range | None:
    """The one range that was asked for. HTTP lets a server ignore any other form."""
    if (match := _RANGE.fullmatch(header)) is None:
        return None
    first, last, tail = match.groups()
    start = max(size - int(tail), 0) if tail else int(first)
    span = range(start, min(int(last) + 1, size) if last else size)
    if not span:
        raise MatrixError(416, "M_UNKNOWN", "The range is outside the file")
    return span

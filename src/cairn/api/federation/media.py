"""Serving our files to other servers, as the second part of a multipart body."""

import secrets
from collections.abc import AsyncIterator
from functools import partial

from cairn.api.federation.auth import for_servers
from cairn.api.http import Reply, Request, Response, route
from cairn.api.media import disposition, requested_file, requested_thumbnail
from cairn.cluster.front import Front
from cairn.services.media.names import medium_named
from cairn.services.media.transfer import Finder, read


@route("GET", "/_matrix/federation/v1/media/download/{media_id}", for_servers)
async def get_download(request: Request, media_id: str) -> Reply:
    medium = medium_named(request.front, request.front.server_name, media_id)
    return await _multipart(request.front, partial(requested_file, request, medium, None))


@route("GET", "/_matrix/federation/v1/media/thumbnail/{media_id}", for_servers)
async def get_thumbnail(request: Request, media_id: str) -> Reply:
    medium = medium_named(request.front, request.front.server_name, media_id)
    return await _multipart(request.front, partial(requested_thumbnail, request, medium, None))


async def _multipart(front: Front, find: Finder) -> Response:
    chunks = await read(front, file := await find(), again=find)
    boundary = secrets.token_hex(16)
    head = (
        f"--{boundary}\r\nContent-Type: application/json\r\n\r\n{{}}\r\n"
        f"--{boundary}\r\nContent-Type: {file.content_type}\r\n"
        f"Content-Disposition: {disposition(file)}\r\n\r\n"
    ).encode()
    tail = f"\r\n--{boundary}--\r\n".encode()

    async def body() -> AsyncIterator[bytes]:
        yield head
        async for chunk in chunks:
            yield chunk
        yield tail

    length = ("content-length", str(len(head) + file.size + len(tail)))
    return Response(body(), 200, f"multipart/mixed; boundary={boundary}", [length])

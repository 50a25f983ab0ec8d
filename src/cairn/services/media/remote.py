"""Fetching another server's file into the cache."""

import asyncio
from collections.abc import AsyncIterator
from email.message import Message
from email.utils import collapse_rfc2231_value
from urllib.parse import quote

import aiohttp
from aiohttp import BodyPartReader, MultipartReader
from aiohttp.http_exceptions import HttpProcessingError
from multidict import CIMultiDictProxy

from cairn.accounts.media.files import ORIGINAL, File
from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.outside import remote
from cairn.protocol.errors import MatrixError, not_found
from cairn.services.media.encodings import decoded
from cairn.services.media.links import web_for_links
from cairn.services.media.names import Medium
from cairn.services.media.reads import PIECE_BYTES
from cairn.services.media.transfer import described, store

MAX_METADATA_BYTES = 64 << 10
FETCH_TIMEOUT_S = 300.0


class _FlatReader(MultipartReader):
    """A part is a file's bytes, even if that file's own type is `multipart/*`."""

    def _get_part_reader(self, headers: CIMultiDictProxy[str]) -> BodyPartReader:
        return BodyPartReader(self._boundary, headers, self._content)


async def fetch(front: Front, medium: Medium, wait_ms: int) -> File:
    """`wait_ms` is how long the other server should wait for a file that is still uploading."""
    try:
        async with asyncio.timeout(FETCH_TIMEOUT_S):
            try:
                return await _fetch_signed(front, medium, wait_ms)
            except Refused as refusal:
                if not _lacks_endpoint(refusal):
                    raise
            return await _fetch_unsigned(front, medium, wait_ms)
    except MatrixError as error:
        raise _for_client(medium, error) from None
    except (aiohttp.ClientError, HttpProcessingError, ValueError, TimeoutError) as error:
        raise Unreachable(medium.server, f"The file did not arrive whole: {error!r}") from None


async def _fetch_signed(front: Front, medium: Medium, wait_ms: int) -> File:
    uri = endpoint("v1/media/download/{}", medium.media_id, query={"timeout_ms": wait_ms})
    async with remote(front).stream(medium.server, "GET", uri) as response:
        part = await _file_part(response)
        location = part.headers.get("Location")
        if location is None:
            return await _store(front, medium, part.headers, _pieces(part))
    async with web_for_links(front).stream("GET", location, follow_redirects=True) as response:
        if response.status != 200:
            raise Unreachable(medium.server, f"Its file's host answered {response.status}")
        return await _store_body(front, medium, response)


async def _fetch_unsigned(front: Front, medium: Medium, wait_ms: int) -> File:
    """From a server older than Matrix 1.11."""
    path = f"/_matrix/media/v3/download/{quote(medium.server, safe=':')}/{medium.media_id}"
    uri = f"{path}?allow_remote=false&timeout_ms={wait_ms}"
    async with remote(front).stream(medium.server, "GET", uri) as response:
        return await _store_body(front, medium, response)


async def _file_part(response: aiohttp.ClientResponse) -> BodyPartReader:
    """The second of the answer's two parts. The first is JSON that says nothing yet."""
    if response.content_type != "multipart/mixed":
        raise ValueError("The answer is not multipart")
    parts = _FlatReader(response.headers, response.content)
    skipped = 0
    async for piece in _pieces(await _next_part(parts)):
        if (skipped := skipped + len(piece)) > MAX_METADATA_BYTES:
            raise ValueError("The metadata is too large")
    return await _next_part(parts)


async def _next_part(parts: MultipartReader) -> BodyPartReader:
    part = await parts.next()
    if not isinstance(part, BodyPartReader):
        raise ValueError("A part is missing")
    return part


async def _pieces(part: BodyPartReader) -> AsyncIterator[bytes]:
    while not part.at_eof():
        yield await part.read_chunk(PIECE_BYTES)


async def _store_body(front: Front, medium: Medium, response: aiohttp.ClientResponse) -> File:
    return await _store(front, medium, response.headers, response.content.iter_chunked(PIECE_BYTES))


async def _store(
    front: Front, medium: Medium, headers: CIMultiDictProxy[str], pieces: AsyncIterator[bytes]
) -> File:
    pieces = decoded(headers.get("Content-Encoding", ""), pieces)
    return await store(front, medium, ORIGINAL, _described(headers), pieces)


def _described(headers: CIMultiDictProxy[str]) -> File:
    # aiohttp's own parser drops the whole header for one flaw, such as a missing pair of quotes.
    parser, sent = Message(), headers.get("Content-Disposition", "")
    parser["Content-Type"] = sent.encode(errors="surrogateescape").decode(errors="replace")
    name = dict(parser.get_params([])).get("filename", "")
    return described(headers.get("Content-Type"), collapse_rfc2231_value(name))


def _lacks_endpoint(refusal: Refused) -> bool:
    is_unrecognised = refusal.body.get("errcode") in (None, "M_UNRECOGNIZED")
    return is_unrecognised and refusal.remote_status in (400, 404, 405)


def _for_client(medium: Medium, error: MatrixError) -> MatrixError:
    if error.errcode == "M_TOO_LARGE":
        return MatrixError(502, error.errcode, error.message)
    if isinstance(error, Refused) and error.body.get("errcode") == "M_NOT_YET_UPLOADED":
        return MatrixError(504, "M_NOT_YET_UPLOADED", error.message)
    if isinstance(error, Refused) and error.remote_status == 404:
        return not_found(f"{medium.server} has no such media")
    return error

"""Previews of links. Pages are fetched behind the same address guard as everything else."""

import asyncio
import contextlib

import aiohttp
from w3lib.encoding import html_to_unicode
from yarl import URL

from cairn.accounts.media.files import ORIGINAL, File
from cairn.cluster.front import Front
from cairn.federation.errors import Unreachable
from cairn.federation.links import as_written
from cairn.protocol.canonical import JsonObject
from cairn.protocol.errors import MatrixError, invalid_param
from cairn.runtime.cache import Cache, deep_size
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB, MemoryClass
from cairn.runtime.places import Places
from cairn.runtime.shared_work import SharedWork
from cairn.services.accounts.limits import Rate, limit_rate
from cairn.services.accounts.threads import Threads
from cairn.services.media.links import web_for_links
from cairn.services.media.names import new_medium
from cairn.services.media.open_graph import properties_of
from cairn.services.media.thumbnails import identify
from cairn.services.media.transfer import once, store

MAX_URL_LENGTH = 2048
MAX_PAGE_BYTES, MAX_IMAGE_BYTES = 512 << 10, 5 << 20
MAX_FETCHES = 16
PREVIEWS = MemoryClass("previews of links", 4 * MIB)
LIFETIME_S = 3600.0
PATIENCE_S = 15.0
PREVIEW = Rate(1, 60)

_THREADS = Threads("previews", 1)


class Previews:
    def __init__(self, front: Front) -> None:
        self._front = front
        self._shared: SharedWork[JsonObject] = SharedWork(is_dispensable=True)
        self._known: Cache[URL, tuple[float, JsonObject]] = Cache(
            PREVIEWS, lambda url, known: 3 * len(str(url)) + deep_size(known)
        )
        self._fetches = Places(MAX_FETCHES // 2, spare=MAX_FETCHES // 2)

    async def of(self, address: str, user_id: str) -> JsonObject:
        url = _web_url(address)
        if (known := self._known.get(url)) and monotonic_s() < known[0]:
            return known[1]
        limit_rate(self._front, PREVIEW, user_id)
        return await self._shared.run(url, lambda: self._make(url))

    async def _make(self, url: URL) -> JsonObject:
        try:
            async with self._fetches.take(PATIENCE_S), asyncio.timeout(PATIENCE_S):
                preview = await self._describe(url)
        except TimeoutError:
            raise Unreachable(url.host or "", "The page took too long") from None
        self._known[url] = (monotonic_s() + LIFETIME_S, preview)
        return preview

    async def _describe(self, url: URL) -> JsonObject:
        response, data = await self._fetch(url)
        url, kind = response.url, response.content_type
        if kind.startswith("image/"):
            return await self._keep_image(url, data)
        if kind not in ("text/html", "application/xhtml+xml"):
            return {}
        _, page = html_to_unicode(response.headers.get("Content-Type"), data)
        preview: JsonObject = {**await _THREADS.run(lambda: properties_of(page))}
        if image := preview.pop("og:image", None):
            with contextlib.suppress(MatrixError):
                response, data = await self._fetch(_web_url(image, url))
                preview |= await self._keep_image(response.url, data)
        return preview

    async def _fetch(self, url: URL) -> tuple[aiohttp.ClientResponse, bytes]:
        """The closed response, and as much of its body as could be used."""
        async with web_for_links(self._front).stream("GET", url, follow_redirects=True) as response:
            if response.status != 200:
                raise Unreachable(url.host or "", f"It answered {response.status}")
            is_image = response.content_type.startswith("image/")
            data = await _start_of(response, MAX_IMAGE_BYTES + 1 if is_image else MAX_PAGE_BYTES)
            return response, data

    async def _keep_image(self, url: URL, data: bytes) -> JsonObject:
        """With no uploader it is a cached file, which goes when the cache needs room."""
        if (
            len(data) > MAX_IMAGE_BYTES
            or (found := await _THREADS.run(lambda: identify(data))) is None
        ):
            return {}
        kind, width, height = found
        medium = new_medium(self._front, str(url))
        await store(self._front, medium, ORIGINAL, File(kind), once(data))
        sizes = {"og:image:width": width, "og:image:height": height, "matrix:image:size": len(data)}
        return {"og:image": medium.uri, "og:image:type": kind, **sizes}


def _web_url(address: str, base: URL | None = None) -> URL:
    with contextlib.suppress(ValueError):
        given = URL(address, encoded=True)
        url = as_written(given if base is None else base.join(given))
        if url.scheme in ("http", "https") and url.host and len(address) <= MAX_URL_LENGTH:
            return url
    raise invalid_param(f"url must be an HTTP address of at most {MAX_URL_LENGTH} characters")


async def _start_of(response: aiohttp.ClientResponse, size: int) -> bytes:
    try:
        return await response.content.readexactly(size)
    except asyncio.IncompleteReadError as shorter:
        return shorter.partial

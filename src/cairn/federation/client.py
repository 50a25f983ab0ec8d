"""Signed requests to other homeservers."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from contextlib import AsyncExitStack, asynccontextmanager
from email.utils import mktime_tz, parsedate_tz
from itertools import count
from typing import Any, TypeVar
from urllib.parse import quote, urlencode
from weakref import WeakValueDictionary

import aiohttp
import msgspec
from yarl import URL

from cairn.federation.discovery import Discovery, Route
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.request_signing import authorisation
from cairn.federation.web import WebClient, read_body
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.protocol.signing import SigningKey
from cairn.runtime.abandonment import see_through, stop_if_abandoned
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s, now_ms
from cairn.runtime.places import Places
from cairn.runtime.shared_work import SharedWork

T = TypeVar("T")

MAX_JSON_BYTES = 16 << 20
MAX_ERROR_BYTES = 1 << 20
REQUESTS_AT_ONCE = 16
"""To one server, and as many downloads. Synapse refuses an origin that has 50 waiting."""
GRACE_S = 1.0
"""So that an address that hangs times out by itself, and the next request goes to another."""
RATE_LIMIT_PATIENCE_S = 20.0
AFTER_RATE_LIMIT = Backoff(0.5, 4.0, jitter=0.5)

Query = Mapping[str, str | int | Sequence[str]]
Body = JsonObject | bytes | None
"""Bytes must already be canonical JSON."""


def endpoint(template: str, *segments: str, query: Query | None = None) -> str:
    """A path under `/_matrix/federation/`, with each `{}` replaced by an escaped segment."""
    path = "/_matrix/federation/" + template.format(*[quote(s, safe="") for s in segments])
    return f"{path}?{urlencode(query, doseq=True, quote_via=quote)}" if query else path


class FederationClient:
    """A call raises `Refused` for an error, or else `Unreachable`.

    It waits its turn at the server. It is repeated only where it cannot have taken effect: after
    a 429, and at the next address when one takes no connection.
    """

    def __init__(self, key: Callable[[], SigningKey], web: WebClient, discovery: Discovery) -> None:
        self.discovery = discovery
        self._key = key
        self._web = web
        self._slots: WeakValueDictionary[tuple[str, bool], Places]
        self._slots = WeakValueDictionary()
        self._unsent = SharedWork[bytes](is_dispensable=True)

    async def call(
        self,
        server: str,
        method: str,
        uri: str,
        kind: type[T],
        body: Body = None,
        *,
        timeout_s: float = 30.0,
        limit: int = MAX_JSON_BYTES,
        is_shared: bool = False,
    ) -> T:
        """The JSON answer, checked against a type."""
        data = await self.call_raw(
            server, method, uri, body, timeout_s=timeout_s, limit=limit, is_shared=is_shared
        )
        try:
            return msgspec.json.decode(data, type=kind)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError) as error:
            raise Unreachable(server, f"The answer is malformed: {error}") from None

    async def call_raw(
        self,
        server: str,
        method: str,
        uri: str,
        body: Body = None,
        *,
        timeout_s: float = 30.0,
        limit: int = MAX_JSON_BYTES,
        is_shared: bool = False,
    ) -> bytes:
        """With `is_shared`, equal reads that wait for their turn are sent as one.

        None joins a request that has left, as its answer may be older than what the caller knows.
        """
        content = _canonical(body)
        request = server, method, uri, content, limit, timeout_s

        if method == "PUT":  # It changes the other server, so our own part must follow.
            await stop_if_abandoned()
            see_through()

        async def attempt(route: Route) -> bytes:
            self._unsent.close(request)
            url, headers = self._prepare(server, route, method, uri, content)
            answer = await self._web.fetch(
                method,
                url,
                content,
                headers=headers,
                timeout_s=timeout_s,
                limit=limit,
                tls_name=route.tls_name,
            )
            if answer.status != 200:
                raise _refusal(server, answer.status, answer.headers, answer.body)
            return answer.body

        if is_shared:
            return await self._unsent.run(request, lambda: self._send(server, attempt, timeout_s))
        return await self._send(server, attempt, timeout_s)

    @asynccontextmanager
    async def stream(
        self, server: str, method: str, uri: str, body: Body = None, *, silence_s: float = 60.0
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """A successful answer, to be read as it arrives. The reader must bound its size."""
        content = _canonical(body)

        async def attempt(route: Route) -> tuple[aiohttp.ClientResponse, AsyncExitStack]:
            url, headers = self._prepare(server, route, method, uri, content)
            request = self._web.stream(
                method, url, content, headers=headers, silence_s=silence_s, tls_name=route.tls_name
            )
            async with AsyncExitStack() as opened:
                response = await opened.enter_async_context(request)
                if (status := response.status) != 200:
                    error = await read_body(response, MAX_ERROR_BYTES)
                    raise _refusal(server, status, response.headers, error)
                return response, opened.pop_all()

        # A download may be held for a file that is still being uploaded, and must block no other.
        is_download = "/media/" in uri
        response, opened = await self._send(server, attempt, silence_s, is_download)
        async with opened:
            yield response

    async def _send(
        self,
        server: str,
        attempt: Callable[[Route], Awaitable[T]],
        timeout_s: float,
        is_download: bool = False,
    ) -> T:
        slots = self._slots.setdefault((server, is_download), Places(REQUESTS_AT_ONCE))
        last_retry_at = monotonic_s() + min(timeout_s, RATE_LIMIT_PATIENCE_S)
        try:
            async with asyncio.timeout(timeout_s + GRACE_S), slots.take():
                for failures in count(1):
                    try:
                        return await self.discovery.connect(server, attempt)
                    except Refused as refusal:
                        asked_s = refusal.retry_after_ms / 1000
                        delay_s = max(AFTER_RATE_LIMIT.delay_s(failures), asked_s)
                        if refusal.remote_status != 429 or monotonic_s() + delay_s > last_retry_at:
                            raise
                    await asyncio.sleep(delay_s)
        except TimeoutError:
            pass
        raise Unreachable(server, f"It took longer than {timeout_s:.0f} s")

    def _prepare(
        self, server: str, route: Route, method: str, uri: str, content: bytes | None
    ) -> tuple[URL, dict[str, str]]:
        headers = {
            "Host": route.host_header,
            "Authorization": authorisation(self._key(), method, uri, server, content or b""),
        }
        if content is not None:
            headers["Content-Type"] = "application/json"
        return URL(f"https://{route.address}{uri}", encoded=True), headers


def _canonical(body: Body) -> bytes | None:
    return encode_canonical(body) if isinstance(body, dict) else body


def _refusal(server: str, status: int, headers: Mapping[str, str], data: bytes) -> Refused:
    try:
        body = msgspec.json.decode(data, type=dict[str, Any])
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        body = {}
    asked_ms = _retry_after_ms(headers.get("Retry-After", "")) or body.get("retry_after_ms")
    wait_ms = min(max(0, asked_ms), 1 << 32) if isinstance(asked_ms, int) else 0
    return Refused(server, status, body, wait_ms)


def _retry_after_ms(header: str) -> int:
    """It is seconds or a date (RFC 9110). Matrix 1.10 put it in place of the body's field."""
    try:
        if header.isdecimal():
            return int(header) * 1000
        date = parsedate_tz(header)
        return mktime_tz(date) * 1000 - now_ms() if date else 0
    except (ValueError, OverflowError):
        return 0

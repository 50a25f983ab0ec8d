"""Signed requests to other homeservers."""

from collections.abc import AsyncIterator, Callable, Mapping, Sequence
from contextlib import asynccontextmanager
from typing import Any, TypeVar
from urllib.parse import quote, urlencode

import aiohttp
import msgspec
from yarl import URL

from cairn.federation.discovery import Discovery, Route
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.request_signing import authorisation
from cairn.federation.web import WebClient, read_body
from cairn.protocol.canonical import JsonObject, encode_canonical
from cairn.protocol.signing import SigningKey

T = TypeVar("T")

MAX_JSON_BYTES = 16 << 20
MAX_ERROR_BYTES = 1 << 20

Query = Mapping[str, str | int | Sequence[str]]
Body = JsonObject | bytes | None
"""Bytes must already be canonical JSON."""


def endpoint(template: str, *segments: str, query: Query | None = None) -> str:
    """A path under `/_matrix/federation/`, with each `{}` replaced by an escaped segment."""
    path = "/_matrix/federation/" + template.format(*[quote(s, safe="") for s in segments])
    return f"{path}?{urlencode(query, doseq=True, quote_via=quote)}" if query else path


class FederationClient:
    """Each call is one attempt. It raises `Refused` for an error, or else `Unreachable`."""

    def __init__(self, key: Callable[[], SigningKey], web: WebClient, discovery: Discovery) -> None:
        self._key = key
        self._web = web
        self._discovery = discovery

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
    ) -> T:
        """The JSON answer, checked against a type."""
        data = await self.call_raw(server, method, uri, body, timeout_s=timeout_s, limit=limit)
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
    ) -> bytes:
        route = await self._discovery.route(server)
        url, content, headers = self._prepare(server, route, method, uri, body)
        try:
            answer = await self._web.fetch(
                method,
                url,
                content,
                headers=headers,
                timeout_s=timeout_s,
                limit=limit,
                tls_name=route.tls_name,
            )
        except Unreachable:
            self._discovery.report_failure(server, route)
            raise
        if answer.status != 200:
            raise _refusal(server, answer.status, answer.body)
        return answer.body

    @asynccontextmanager
    async def stream(
        self, server: str, method: str, uri: str, body: Body = None, *, silence_s: float = 60.0
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """A successful answer, to be read as it arrives. The reader must bound its size."""
        route = await self._discovery.route(server)
        url, content, headers = self._prepare(server, route, method, uri, body)
        async with self._web.stream(
            method, url, content, headers=headers, silence_s=silence_s, tls_name=route.tls_name
        ) as response:
            if response.status != 200:
                raise _refusal(server, response.status, await read_body(response, MAX_ERROR_BYTES))
            yield response

    def _prepare(
        self, server: str, route: Route, method: str, uri: str, body: Body
    ) -> tuple[URL, bytes | None, dict[str, str]]:
        content = encode_canonical(body) if isinstance(body, dict) else body
        headers = {
            "Host": route.host_header,
            "Authorization": authorisation(self._key(), method, uri, server, content or b""),
        }
        if content is not None:
            headers["Content-Type"] = "application/json"
        return URL(f"https://{route.address}{uri}", encoded=True), content, headers


def _refusal(server: str, status: int, body: bytes) -> Refused:
    try:
        return Refused(server, status, msgspec.json.decode(body, type=dict[str, Any]))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return Refused(server, status, {})

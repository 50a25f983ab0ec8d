"""Outgoing HTTP. Every connection that leaves this server is made here, behind the guard."""

import re
import ssl
from collections.abc import AsyncIterator, Mapping
from contextlib import asynccontextmanager
from dataclasses import dataclass
from functools import cached_property
from typing import Any

import aiohttp
from aiohttp.connector import Connection
from yarl import URL

from cairn.federation.errors import NotConnected, Unreachable
from cairn.federation.guard import AddressGuard
from cairn.federation.links import as_written
from cairn.federation.resolver import Resolver
from cairn.federation.settings import FederationSettings

USER_AGENT = "Cairn"
CONNECT_TIMEOUT_S = 10.0
KEEP_ALIVE_S = 120.0
MAX_REDIRECTS = 5
MAX_ANSWER_BYTES = 1 << 20

FAILURES = (aiohttp.ClientError, OSError, TimeoutError, ValueError)
_PLAIN = re.compile("[!-~]*")
_CONNECT_FAILURES = (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError)


@dataclass(frozen=True, slots=True)
class Answer:
    status: int
    headers: Mapping[str, str]
    body: bytes


class _Request(aiohttp.ClientRequest):
    def __init__(self, method: str, url: URL, **options: Any) -> None:
        """A redirect's address comes here unchecked."""
        super().__init__(method, url if _PLAIN.fullmatch(str(url)) else as_written(url), **options)

    async def send(self, conn: Connection) -> aiohttp.ClientResponse:
        """Have TLS read nothing ahead while the answer's reader is pausing.

        If a peer closes its socket without ending TLS, uvloop drops what it has not decrypted.
        """
        if set_limits := getattr(conn.transport, "set_read_buffer_limits", None):
            set_limits(high=1, low=0)
        return await super().send(conn)


class _Response(aiohttp.ClientResponse):
    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        """End the limit on silence with the answer.

        If the reader was pausing then, aiohttp starts that timer again on the idle connection,
        whose next request fails.
        """
        protocol = connection.protocol

        def end_limit() -> None:
            if protocol is not None:
                protocol.read_timeout = None
                protocol.start_timeout()

        await super().start(connection)
        self.content.on_eof(end_limit)
        return self


class WebClient:
    """Any status is an answer. Anything else, a refused address too, raises `Unreachable`."""

    def __init__(
        self,
        settings: FederationSettings,
        resolver: Resolver | None = None,
        guard: AddressGuard | None = None,
    ) -> None:
        self.resolver = resolver or Resolver()
        self.guard = guard or AddressGuard(settings.allowed_networks())
        self._extra_ca = settings.extra_ca

    @cached_property
    def tls(self) -> ssl.SSLContext:
        tls = ssl.create_default_context()
        if self._extra_ca:
            tls.load_verify_locations(self._extra_ca)
            # From Python 3.13 this flag refuses an authority made by a plain `openssl req -x509`,
            # for its missing extensions. Chains, dates and names are still verified.
            tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
        return tls

    @cached_property
    def session(self) -> aiohttp.ClientSession:
        connector = aiohttp.TCPConnector(
            ssl=self.tls,
            limit=0,
            resolver=self.resolver,
            use_dns_cache=False,
            keepalive_timeout=KEEP_ALIVE_S,
            socket_factory=self.guard.open_socket,
        )
        return aiohttp.ClientSession(
            connector=connector,
            request_class=_Request,
            response_class=_Response,
            cookie_jar=aiohttp.DummyCookieJar(),
            # A small compressed answer could otherwise swell past every limit.
            headers={"User-Agent": USER_AGENT, "Accept-Encoding": "identity"},
            skip_auto_headers=("Accept",),
            auto_decompress=False,
            requote_redirect_url=False,
        )

    async def close(self) -> None:
        if "session" in self.__dict__:
            await self.session.close()

    async def fetch(
        self,
        method: str,
        url: str | URL,
        body: bytes | None = None,
        *,
        headers: Mapping[str, str] | None = None,
        timeout_s: float = 30.0,
        limit: int = MAX_ANSWER_BYTES,
        follow_redirects: bool = False,
        tls_name: str | None = None,
    ) -> Answer:
        """One request, with the whole answer. A body is sent as JSON unless `headers` differ."""
        if body is not None:
            headers = {"Content-Type": "application/json", **(headers or {})}
        try:
            async with self.session.request(
                method,
                url if isinstance(url, URL) else as_written(url),
                data=body,
                headers=headers,
                timeout=aiohttp.ClientTimeout(timeout_s, sock_connect=CONNECT_TIMEOUT_S),
                allow_redirects=follow_redirects,
                max_redirects=MAX_REDIRECTS,
                server_hostname=tls_name,
            ) as response:
                return Answer(response.status, response.headers, await read_body(response, limit))
        except FAILURES as error:
            raise _unreachable(url, error) from None

    @asynccontextmanager
    async def stream(
        self,
        method: str,
        url: str | URL,
        body: bytes | None = None,
        *,
        headers: Mapping[str, str] | None = None,
        silence_s: float = 60.0,
        follow_redirects: bool = False,
        tls_name: str | None = None,
    ) -> AsyncIterator[aiohttp.ClientResponse]:
        """One request whose answer is read as it arrives. The reader must bound its size."""
        try:
            response = await self.session.request(
                method,
                url if isinstance(url, URL) else as_written(url),
                data=body,
                headers=headers,
                timeout=aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=silence_s),
                allow_redirects=follow_redirects,
                max_redirects=MAX_REDIRECTS,
                server_hostname=tls_name,
            )
        except FAILURES as error:
            raise _unreachable(url, error) from None
        try:
            async with response:
                yield response
        except aiohttp.ClientError as error:
            raise _unreachable(url, error) from None


async def read_body(response: aiohttp.ClientResponse, limit: int) -> bytes:
    chunks, size = [], 0
    while chunk := await response.content.readany():
        size += len(chunk)
        if size > limit:
            raise aiohttp.ClientPayloadError(f"The answer is longer than {limit} bytes")
        chunks.append(chunk)
    return b"".join(chunks)


def drop_frames(error: BaseException) -> None:
    """The libraries' frames refer to their errors, and cycles are collected late."""
    link: BaseException | None = error
    while link is not None:
        link.__traceback__, link = None, link.__context__


def _unreachable(url: str | URL, error: Exception) -> Unreachable:
    drop_frames(error)
    host = url.raw_host if isinstance(url, URL) else url.partition("?")[0][:200]
    kind = NotConnected if isinstance(error, _CONNECT_FAILURES) else Unreachable
    # The error may quote the URL, whose query can hold a secret.
    return kind(host or "The host", str(error).partition("?")[0] or type(error).__name__)

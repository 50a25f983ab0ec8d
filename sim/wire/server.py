"""A listening port that answers with JSON."""

import asyncio
import logging
import ssl
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import cast

import httptools

from sim.wire.client import Response

_log = logging.getLogger(__name__)
_HANDSHAKE_ROUND_TRIPS = 2
"""One for TCP and one for TLS 1.3. A connection's first request waits for them."""


@dataclass(slots=True)
class Request:
    method: str
    path: str
    """As sent: percent-encoded, with the query."""
    authorization: str
    body: bytes


Handler = Callable[[Request], Awaitable[Response]]


class HttpServer:
    def __init__(self, handler: Handler, host: str, port: int, tls: ssl.SSLContext) -> None:
        self.round_trip_seconds = 0.0
        """Half passes before a request is handled, and half after."""
        self.handler = handler
        self._address = (host, port)
        self._tls = tls
        self._listener: asyncio.Server | None = None
        self._connections: set[_Connection] = set()

    async def start(self) -> None:
        if self._listener is None:
            self._listener = await asyncio.get_running_loop().create_server(
                lambda: _Connection(self, self._connections), *self._address, ssl=self._tls
            )

    def stop(self) -> None:
        """Refuse new connections and drop the open ones, as a crashed server would."""
        if self._listener is not None:
            self._listener.close()
            self._listener = None
        for connection in list(self._connections):
            connection.abort()


class _Connection(asyncio.Protocol):
    """Answers one request at a time; homeservers do not pipeline."""

    def __init__(self, server: HttpServer, registry: set["_Connection"]) -> None:
        self._server = server
        self._handshakes_owed = _HANDSHAKE_ROUND_TRIPS
        self._registry = registry
        self._parser = httptools.HttpRequestParser(self)
        self._path = b""
        self._authorization = b""
        self._chunks: list[bytes] = []
        self._answering: asyncio.Task[None] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._registry.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self._registry.discard(self)
        if self._answering is not None:
            self._answering.cancel()

    def abort(self) -> None:
        self._transport.abort()

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError:
            self.abort()

    def on_url(self, part: bytes) -> None:
        self._path += part

    def on_header(self, name: bytes, value: bytes) -> None:
        if name.lower() == b"authorization":
            self._authorization = value

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        method = self._parser.get_method().decode()
        body = b"".join(self._chunks)
        request = Request(method, self._path.decode(), self._authorization.decode(), body)
        self._path = self._authorization = b""
        self._chunks.clear()
        self._answering = asyncio.create_task(self._answer(request))

    async def _answer(self, request: Request) -> None:
        round_trip = self._server.round_trip_seconds
        handshakes, self._handshakes_owed = self._handshakes_owed, 0
        if round_trip:
            await asyncio.sleep((handshakes + 0.5) * round_trip)
        try:
            response = await self._server.handler(request)
        except Exception:
            _log.exception("answering %s %s", request.method, request.path)
            response = Response(500, b'{"errcode":"M_UNKNOWN","error":"simulator fault"}')
        if round_trip:
            await asyncio.sleep(round_trip / 2)
        if not self._transport.is_closing():
            self._transport.write(
                b"HTTP/1.1 %d -\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
                % (response.status, len(response.body), response.body)
            )

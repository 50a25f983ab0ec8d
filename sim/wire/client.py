"""Keep-alive HTTP requests."""

import asyncio
import random
import re
import ssl
import time
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Any, cast
from urllib.parse import urlsplit

import httptools
import orjson

from sim.wire.tls import TlsLayer

_MAX_IDLE_CONNECTIONS = 128
_MAX_IDLE_SECONDS = 120.0
"""As in Synapse and Cairn. A request on an older connection could cross the server's close."""
_CONNECT_TIMEOUT_SECONDS = 10.0
_POOLS = 96
_POLL = re.compile(r"/_matrix/client/(v3|r0|unstable/[^/]+)/(sync|rooms/[^/]+/messages)(\?|$)")
"""What the example proxies in deploy/ send to the port for long-polls."""


class RefusedError(Exception):
    """The server answered with something other than success."""

    def __init__(self, request: str, response: "Response") -> None:
        super().__init__(f"{request[:200]} gave {response.status} {response.body[:300]!r}")
        self.response = response


@dataclass(slots=True)
class Response:
    status: int
    body: bytes
    request: str = ""

    def json(self) -> Any:
        """The body, whatever the status."""
        return orjson.loads(self.body)

    def ok(self) -> Any:
        """The body of a 200; any other status raises `RefusedError`."""
        if self.status != 200:
            raise RefusedError(self.request, self)
        return orjson.loads(self.body)


class _Connection(asyncio.Protocol):
    """One request at a time."""

    def __init__(self) -> None:
        self.closed = False
        self.idle_since = 0.0
        self._parser = httptools.HttpResponseParser(self)
        self._chunks: list[bytes] = []
        self._reply: asyncio.Future[Response] | None = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def data_received(self, data: bytes) -> None:
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError as error:
            self.abort(ConnectionError(f"malformed reply: {error}"))

    def on_body(self, chunk: bytes) -> None:
        self._chunks.append(chunk)

    def on_message_complete(self) -> None:
        response = Response(self._parser.get_status_code(), b"".join(self._chunks))
        self._chunks.clear()
        if self._reply is not None and not self._reply.done():
            self._reply.set_result(response)
        if not self._parser.should_keep_alive():
            self.abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self._fail(ConnectionResetError(f"connection lost: {exc}"))

    def abort(self, error: OSError | None = None) -> None:
        self._fail(error or ConnectionAbortedError("connection closed"))
        self._transport.abort()

    async def exchange(self, message: bytes, timeout_seconds: float) -> Response:
        loop = asyncio.get_running_loop()
        self._reply = loop.create_future()
        timer = loop.call_later(timeout_seconds, self._time_out)
        try:
            self._transport.write(message)
            return await self._reply
        except asyncio.CancelledError:
            self.abort()
            raise
        finally:
            timer.cancel()
            self._reply = None

    def _time_out(self) -> None:
        self.abort(TimeoutError("no reply in time"))

    def _fail(self, error: OSError) -> None:
        self.closed = True
        if self._reply is not None and not self._reply.done():
            self._reply.set_exception(error)


class HttpClient:
    """One party's connections to a server that answers at several URLs.

    It stays with one URL, starting at `first`, and moves to the next when a request fails.
    Failures raise `OSError`, after which the request may or may not have taken effect.
    """

    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext | None, first: int = 0) -> None:
        self._urls = urls
        self._tls = tls
        self._idle: list[_Connection] = []
        self._choose(first)

    async def request(
        self,
        method: str,
        path: str,
        body: bytes = b"",
        authorization: str | None = None,
        timeout_seconds: float = 60.0,
    ) -> Response:
        """`path` includes the query and is already percent-encoded."""
        head = f"{method} {path} HTTP/1.1\r\nHost: {self._url.netloc}\r\n"
        if authorization:
            head += f"Authorization: {authorization}\r\n"
        if body or method != "GET":
            head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
        index = self._index
        try:
            connection = self._take_idle() or await self._connect()
            response = await connection.exchange(f"{head}\r\n".encode() + body, timeout_seconds)
        except OSError:
            self._choose(index + 1)
            raise
        if len(self._idle) < _MAX_IDLE_CONNECTIONS:
            connection.idle_since = time.monotonic()
            self._idle.append(connection)
        else:
            connection.abort()
        response.request = f"{method} {path}"
        return response

    def close(self) -> None:
        while self._idle:
            self._idle.pop().abort()

    def _choose(self, index: int) -> None:
        self.close()
        self._index = index
        self._url = urlsplit(self._urls[index % len(self._urls)])

    def _take_idle(self) -> _Connection | None:
        while self._idle:
            if time.monotonic() - (connection := self._idle.pop()).idle_since > _MAX_IDLE_SECONDS:
                connection.abort()
            elif not connection.closed:
                return connection
        return None

    async def _connect(self) -> _Connection:
        url = self._url
        secure, host = url.scheme == "https", url.hostname or ""
        # The nodes of a cluster on this machine share the certificate of its one name.
        name = "127.0.0.1" if host.startswith("127.") else host
        connection, layer = _Connection(), None
        if secure:
            layer = TlsLayer(self._tls or ssl.create_default_context(), name, connection)
        async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
            await asyncio.get_running_loop().create_connection(
                lambda: layer or connection, host, url.port or (443 if secure else 80)
            )
            if layer:
                await layer.shake_hands()
        return connection


class PooledClient(HttpClient):
    """Shared by many parties. Like a reverse proxy, it gives each request any free connection."""

    def __init__(self, urls: Sequence[str], tls: ssl.SSLContext | None) -> None:
        self._pools = [HttpClient(urls, tls, first) for first in range(_POOLS)]

    async def request(
        self,
        method: str,
        path: str,
        body: bytes = b"",
        authorization: str | None = None,
        timeout_seconds: float = 60.0,
    ) -> Response:
        pool = random.choice(self._pools)
        return await pool.request(method, path, body, authorization, timeout_seconds)

    def close(self) -> None:
        for pool in self._pools:
            pool.close()


class SplitClient(HttpClient):
    """Sends syncs, and the pages that fill their gaps, over connections of their own."""

    def __init__(self, usual: HttpClient, polls: HttpClient) -> None:
        self._usual, self._polls = usual, polls

    async def request(
        self,
        method: str,
        path: str,
        body: bytes = b"",
        authorization: str | None = None,
        timeout_seconds: float = 60.0,
    ) -> Response:
        client = self._polls if _POLL.match(path) else self._usual
        return await client.request(method, path, body, authorization, timeout_seconds)

    def close(self) -> None:
        self._usual.close()
        self._polls.close()

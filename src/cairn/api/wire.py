"""One HTTP/1.1 connection. llhttp does the parsing; this keeps requests in order and in bounds."""

import asyncio
import contextlib
import time
from collections.abc import AsyncIterator, Callable
from typing import Any, cast

import httptools

from cairn.api.http import MAX_JSON_BYTES, Request
from cairn.cluster.front import Front
from cairn.protocol.errors import MatrixError, too_large

MAX_HEADER_BYTES = 128 << 10
MAX_UNREAD_BYTES = 512 << 10
"""With this much of a body waiting for its handler, the connection is not read."""
MAX_PIPELINED = 64
HEADER_TIMEOUT_S, IDLE_TIMEOUT_S = 30.0, 150.0
BODY_TIMEOUT_S = 120.0
"""For each piece of a body, in either direction."""
FAREWELL_S = 5.0
"""Closing with input unread would reset the connection, and the client could lose the reply."""

_LOOPBACK = ("127.", "::1")
_REFUSAL = b"HTTP/1.1 %b\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"


class WireRequest(Request):
    task: "asyncio.Task[None] | None" = None
    is_whole = False
    _body: bytes | None = None

    def __init__(self, connection: "Connection", target: bytes, headers: dict[bytes, bytes]):
        self.front = connection.front
        self.connection = connection
        parser = connection.parser
        self.method = parser.get_method().decode()
        self.is_last = not parser.should_keep_alive() or parser.should_upgrade()
        self.is_legacy = parser.get_http_version() != "1.1"
        text = target.decode("latin-1")
        if text.startswith("http"):
            text = "/" + text.partition("//")[2].partition("/")[2]
        self.path, _, self.query_string = text.partition("?")
        self.headers = headers
        self.unread: list[bytes] = []
        self.unread_bytes = 0

    def header(self, name: str) -> str | None:
        value = self.headers.get(name.encode())
        return None if value is None else value.decode("latin-1").rstrip(" \t")

    def peer_address(self) -> str:
        host = self.connection.peer
        # The plain port is for a reverse proxy on this machine, which appends whom it saw.
        is_proxied = not self.connection.is_secure and host.startswith(_LOOPBACK)
        if is_proxied and (forwarded := self.header("x-forwarded-for")):
            return forwarded.rpartition(",")[2].strip()
        return host

    async def body(self, limit: int = MAX_JSON_BYTES) -> bytes:
        if self._body is None:
            self._body = self._take() if self.is_whole else await self._read(limit)
        _check_size(len(self._body), limit)
        return self._body

    async def chunks(self) -> AsyncIterator[bytes]:
        while self.unread or not self.is_whole:
            if self.unread:
                yield self._take()
                continue
            if self.headers.pop(b"expect", None) and not self.is_legacy:
                self.connection.write(b"HTTP/1.1 100 Continue\r\n\r\n")
            if not await self.connection.progress():
                raise MatrixError(400, "M_UNKNOWN", "The body did not arrive whole")

    async def _read(self, limit: int) -> bytes:
        _check_size(int(self.headers.get(b"content-length", 0)), limit)
        chunks, size = [], 0
        async for chunk in self.chunks():
            chunks.append(chunk)
            _check_size(size := size + len(chunk), limit)
        return b"".join(chunks)

    def _take(self) -> bytes:
        data = b"".join(self.unread)
        self.unread.clear()
        self.unread_bytes = 0
        self.connection.resume()
        return data


def _check_size(size: int, limit: int) -> None:
    if size > limit:
        raise too_large(f"The body is larger than {limit} bytes")


class Connection(asyncio.Protocol):
    """Calls `begin` for one request at a time, and expects `finish` after each."""

    is_secure = False

    def __init__(
        self,
        front: Front,
        begin: Callable[[WireRequest], None],
        everyone: set["Connection"],
    ) -> None:
        self.front = front
        self.is_open = False
        self.is_full = False
        """The client is not reading as fast as it is written to."""
        self.parser: Any = httptools.HttpRequestParser(self)
        self.expires = time.monotonic() + HEADER_TIMEOUT_S
        """When to close it, if no request is being answered."""
        self.requests: list[WireRequest] = []
        self._begin = begin
        self._everyone = everyone
        self._target = b""
        self._headers: dict[bytes, bytes] = {}
        self._header_bytes = 0
        self._arriving: WireRequest | None = None
        self._is_paused = self._is_deaf = False
        self._waiter: asyncio.Future[None] | None = None

    def write(self, data: bytes) -> None:
        if self.is_open and not self.transport.is_closing():
            self.transport.write(data)

    def close(self) -> None:
        """After whatever has been written."""
        self.transport.close()

    async def progress(self) -> bool:
        """Wait for input, or for room to write. False if neither will come."""
        if self.is_open:
            self._waiter = asyncio.get_running_loop().create_future()
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(BODY_TIMEOUT_S):
                    await self._waiter
                return True
        return False

    def finish(self) -> None:
        request = self.requests.pop(0)
        self.expires = time.monotonic() + IDLE_TIMEOUT_S
        if not request.is_whole:
            self._ignore_input()
            self.expires = time.monotonic() + FAREWELL_S
        elif request.is_last:
            self._ignore_input()
            self.close()
        elif self.requests and self.is_open:
            self._begin(self.requests[0])
        self.resume()

    def resume(self) -> None:
        if self._is_paused and len(self.requests) <= 1 and self.is_open:
            self._is_paused = False
            self.transport.resume_reading()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        address = transport.get_extra_info("peername")
        self.peer: str = address[0].removeprefix("::ffff:") if address else ""
        self.is_open = True
        self._everyone.add(self)

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = False
        self.parser = None
        self._everyone.discard(self)
        self._wake()
        if self.requests and (request := self.requests[0]).is_dispensable and request.task:
            request.task.cancel()

    def pause_writing(self) -> None:
        self.is_full = True

    def resume_writing(self) -> None:
        self.is_full = False
        self._wake()

    def data_received(self, data: bytes) -> None:
        if self._is_deaf:
            return
        # The parser keeps a header line until it ends, so count all input that yields nothing.
        self._header_bytes += len(data)
        try:
            self.parser.feed_data(data)
        except httptools.HttpParserUpgrade:
            self._is_deaf = True
        except httptools.HttpParserError:
            self._refuse(b"400 Bad Request")
        if self._header_bytes > MAX_HEADER_BYTES:
            self._refuse(b"431 Request Header Fields Too Large")
        if self._waiter is not None:
            self._wake()

    # The parser's callbacks. An exception in one refuses the request.

    def on_url(self, part: bytes) -> None:
        self._target += part

    def on_header(self, name: bytes, value: bytes) -> None:
        name = name.lower()
        if name not in self._headers or name == b"x-forwarded-for":
            self._headers[name] = value

    def on_headers_complete(self) -> None:
        headers, requests = self._headers, self.requests
        is_large = self._header_bytes > MAX_HEADER_BYTES
        if is_large and _size(self._target, headers) > MAX_HEADER_BYTES:
            raise ValueError("The headers are too large")
        if len(requests) >= MAX_PIPELINED:
            raise ValueError("Too many requests are waiting")
        if b"upgrade" in headers and self.parser.should_upgrade() and _has_body(headers):
            raise ValueError("The parser would skip this body")
        request = self._arriving = WireRequest(self, self._target, headers)
        self._target, self._headers, self._header_bytes = b"", {}, 0
        requests.append(request)
        if len(requests) == 1:
            self._begin(request)
        else:
            self._pause()

    def on_body(self, chunk: bytes) -> None:
        request, self._header_bytes = cast(WireRequest, self._arriving), 0
        request.unread.append(chunk)
        request.unread_bytes += len(chunk)
        if request.unread_bytes > MAX_UNREAD_BYTES:
            self._pause()

    def on_message_complete(self) -> None:
        cast(WireRequest, self._arriving).is_whole = True
        self._arriving = None
        if self._headers:
            self._headers = {}  # Trailers must not become the next request's headers.

    def _pause(self) -> None:
        if not self._is_paused:
            self._is_paused = True
            self.transport.pause_reading()

    def _ignore_input(self) -> None:
        self._is_deaf = True
        self.requests.clear()

    def _refuse(self, status: bytes) -> None:
        self._is_deaf = True
        if not self.requests:
            self.write(_REFUSAL % status)
        self.close()

    def _wake(self) -> None:
        waiter, self._waiter = self._waiter, None
        if waiter is not None and not waiter.done():
            waiter.set_result(None)


def _size(target: bytes, headers: dict[bytes, bytes]) -> int:
    return len(target) + sum(len(name) + len(value) for name, value in headers.items())


def _has_body(headers: dict[bytes, bytes]) -> bool:
    return b"transfer-encoding" in headers or int(headers.get(b"content-length", 0)) > 0

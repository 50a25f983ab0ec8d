"""HTTP on this process's own event loop. Granian's threads do the sockets, TLS and parsing.

Granian's embedded server opens its own socket, but fronts must share one, so that a front that is
paused takes no connections. Hence this drives the worker class that lies beneath that server.
"""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

from granian import _granian
from granian.http import HTTP1Settings, HTTP2Settings
from granian.rsgi import RSGIProtocolClosed, RSGIReadError

from cairn.api.dispatch import Answer, Headers, dispatch
from cairn.api.http import MAX_JSON_BYTES, Request
from cairn.api.router import Router
from cairn.protocol.errors import MatrixError, too_large
from cairn.services.front import Front

logger = logging.getLogger(__name__)

MAX_OPEN_REQUESTS = 200_000
MAX_HEADER_BYTES = 128 << 10
BODY_TIMEOUT_S = 120.0
"""For the whole of a small body, or for each piece of a large one."""
_LONG_POLL = "/sync"
_LOOPBACK = ("127.", "::1")
_native: Any = _granian
"""Its type stubs lag behind its constructors."""


class _Request(Request):
    def __init__(self, front: Front, protocol: Any, scope: Any) -> None:
        self.front = front
        self.method = scope.method
        self.path = scope.path
        self.query_string = scope.query_string
        self._protocol = protocol
        self._scope = scope
        self._headers = scope.headers
        self._body: bytes | None = None

    def header(self, name: str) -> str | None:
        value: str | None = self._headers.get(name)
        return value

    def peer_address(self) -> str:
        host: str = self._scope.client.rpartition(":")[0].strip("[]").removeprefix("::ffff:")
        # The plain port is for a reverse proxy on this machine, which appends whom it saw.
        forwarded = self.header("x-forwarded-for")
        if forwarded and self._scope.scheme == "http" and host.startswith(_LOOPBACK):
            return forwarded.rpartition(",")[2].strip()
        return host

    async def body(self, limit: int = MAX_JSON_BYTES) -> bytes:
        if self._body is None:
            self._body = await self._read(limit)
        _check_size(len(self._body), limit)
        return self._body

    async def chunks(self) -> AsyncIterator[bytes]:
        reader, is_last = self._protocol.reader(), False
        while not is_last:
            chunk, is_last = await _receive(reader._read_asyncio())
            if chunk:
                yield chunk

    async def _read(self, limit: int) -> bytes:
        length = self.header("content-length")
        if length is not None and length.isdigit() and "transfer-encoding" not in self._headers:
            _check_size(int(length), limit)
            whole: bytes = await _receive(self._protocol._read_asyncio())
            return whole
        body = bytearray()
        async for chunk in self.chunks():
            body += chunk
            _check_size(len(body), limit)
        return bytes(body)


def _check_size(size: int, limit: int) -> None:
    if size > limit:
        raise too_large(f"The body is larger than {limit} bytes")


async def _receive(reading: Any) -> Any:
    try:
        async with asyncio.timeout(BODY_TIMEOUT_S):
            return await reading
    except (RSGIReadError, RSGIProtocolClosed, TimeoutError):
        raise MatrixError(400, "M_UNKNOWN", "The body did not arrive whole") from None


class HttpServer:
    def __init__(self, front: Front, router: Router) -> None:
        self._front = front
        self.dispatch: Callable[[Request], Awaitable[Answer]] = partial(dispatch, router)
        self._loop = asyncio.get_running_loop()
        self._open: dict[Any, asyncio.Task[None]] = {}
        self._stops: list[Any] = []

    def serve(self, listener: socket.socket, tls: tuple[Path, Path] | None) -> None:
        """Take over a listening socket. `tls` names a certificate chain and its key."""
        listener.setblocking(False)
        worker = _native.RSGIWorker(
            len(self._stops),
            (None, _native.SocketHolder(listener.detach(), False, socket.SOMAXCONN)),
            None,
            blocking_threads=1,
            backpressure=(MAX_OPEN_REQUESTS, 10_000, 429),
            http_mode="auto",
            http1_opts=HTTP1Settings(max_buffer_size=MAX_HEADER_BYTES),
            http2_opts=HTTP2Settings(max_headers_size=MAX_HEADER_BYTES),
            ssl_enabled=tls is not None,
            ssl_cert=tls and str(tls[0]),
            ssl_key=tls and str(tls[1]),
            ssl_protocol_min="tls1.2",
        )
        self._stops.append(_native.WorkerSignal())
        worker.serve_async(_native.App(self._arrive, self._arrive), self._loop, self._stops[-1])

    async def drain(self, patience_s: float) -> None:
        """Take no more connections, and wait for the requests that are open."""
        for stop in self._stops:
            stop.set()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                # The rests let requests in transit arrive, and the last replies leave.
                await asyncio.sleep(0.05)
                while self._open:
                    await asyncio.wait(self._open.values())
                    await asyncio.sleep(0.05)

    def _arrive(self, protocol: Any, scope: Any) -> None:
        """Runs on one of Granian's threads."""
        self._loop.call_soon_threadsafe(self._begin, protocol, scope)

    def _begin(self, protocol: Any, scope: Any) -> None:
        self._open[protocol] = self._loop.create_task(self._answer(protocol, scope))

    async def _answer(self, protocol: Any, scope: Any) -> None:
        stop_watching = None
        try:
            request = _Request(self._front, protocol, scope)
            # Any other handler runs to its end, so that no write is left half done.
            if request.method == "GET" and request.path.endswith(_LONG_POLL):
                abandon = self._loop.call_soon_threadsafe
                stop_watching = protocol.watch(lambda: abandon(self._abandon, protocol))
            status, headers, body = await self.dispatch(request)
            if isinstance(body, bytes):
                protocol.write_bytes(status, headers, body)
            else:
                await _stream(protocol, status, headers, body)
        except RSGIProtocolClosed:
            pass
        except Exception:
            logger.exception("Failed to send the reply to %s %s", scope.method, scope.path)
        finally:
            del self._open[protocol]
            if stop_watching is not None:
                stop_watching()
            protocol.close()

    def _abandon(self, protocol: Any) -> None:
        if task := self._open.get(protocol):
            task.cancel()


async def _stream(protocol: Any, status: int, headers: Headers, body: AsyncIterator[bytes]) -> None:
    """Each write waits for room. A failure cuts the reply off, so that it cannot pass for whole."""
    writer = protocol.writer(status, headers)
    try:
        async for chunk in body:
            async with asyncio.timeout(BODY_TIMEOUT_S):
                await writer._write_asyncio_bytes(chunk)
    except BaseException:
        writer.abort()
        raise
    finally:
        if close := getattr(body, "aclose", None):
            await close()

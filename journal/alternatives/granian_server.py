"""HTTP on this process's own event loop. Granian's threads do the sockets, TLS and parsing.

Granian's embedded server opens its own socket, but nodes must share theirs, so that one that is
paused takes no connections. Hence this drives the worker class that lies beneath that server.
The interface is ASGI, as RSGI gives only a decoded path, and federation signs the path as sent.
"""

import asyncio
import contextlib
import logging
import socket
from collections.abc import AsyncIterator, Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

from cairn.services.front import Front
from granian import _granian
from granian.http import HTTP1Settings, HTTP2Settings

from cairn.api.dispatch import Answer, dispatch
from cairn.api.http import MAX_JSON_BYTES, Request
from cairn.api.router import Router
from cairn.protocol.errors import MatrixError, too_large

logger = logging.getLogger(__name__)

MAX_OPEN_REQUESTS = 200_000
MAX_HEADER_BYTES = 128 << 10
BODY_TIMEOUT_S = 120.0
"""For each piece of a body, in either direction."""
_START, _BODY = "http.response.start", "http.response.body"
_LONG_POLL = "/sync"
_LOOPBACK = ("127.", "::1")
_native: Any = _granian
"""Its type stubs lag behind its constructors."""


class _Request(Request):
    def __init__(self, front: Front, protocol: Any, scope: Any) -> None:
        self.front = front
        self.method = scope["method"]
        self.path = scope["raw_path"].decode("latin-1")
        self.query_string = scope["query_string"].decode("latin-1")
        self._protocol = protocol
        self._scope = scope
        self._headers: dict[bytes, bytes] = dict(reversed(scope["headers"]))
        self._body: bytes | None = None

    def header(self, name: str) -> str | None:
        value = self._headers.get(name.encode())
        return None if value is None else value.decode("latin-1")

    def peer_address(self) -> str:
        host: str = self._scope["client"][0].removeprefix("::ffff:")
        # The plain port is for a reverse proxy on this machine, which appends whom it saw.
        if self._scope["scheme"] == "http" and host.startswith(_LOOPBACK):
            for name, value in reversed(self._scope["headers"]):
                if name == b"x-forwarded-for":
                    host = value.decode("latin-1").rpartition(",")[2].strip()
                    break
        return host

    async def body(self, limit: int = MAX_JSON_BYTES) -> bytes:
        if self._body is None:
            self._body = await self._read(limit)
        _check_size(len(self._body), limit)
        return self._body

    async def chunks(self) -> AsyncIterator[bytes]:
        has_more = True
        while has_more:
            chunk, has_more = await self._receive()
            if chunk:
                yield chunk

    async def _read(self, limit: int) -> bytes:
        _check_size(int(self._headers.get(b"content-length", 0)), limit)
        chunks, size, has_more = [], 0, True
        while has_more:
            chunk, has_more = await self._receive()
            chunks.append(chunk)
            _check_size(size := size + len(chunk), limit)
        return b"".join(chunks)

    async def _receive(self) -> tuple[bytes, bool]:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(BODY_TIMEOUT_S):
                message = await self._protocol.receive()
            if message["type"] == "http.request":
                return message["body"], message["more_body"]
        raise MatrixError(400, "M_UNKNOWN", "The body did not arrive whole")


def _check_size(size: int, limit: int) -> None:
    if size > limit:
        raise too_large(f"The body is larger than {limit} bytes")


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
        worker = _native.ASGIWorker(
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
        request, watcher = _Request(self._front, protocol, scope), None
        try:
            # Any other handler runs to its end, so that no write is left half done.
            if request.method == "GET" and request.path.endswith(_LONG_POLL):
                watcher = self._loop.create_task(self._cancel_on_disconnect(protocol))
            status, headers, body = await self.dispatch(request)
            fields = [(name.encode(), value.encode()) for name, value in headers]
            await protocol.send({"type": _START, "status": status, "headers": fields})
            if isinstance(body, bytes):
                await protocol.send({"type": _BODY, "body": body})
            else:
                watcher = watcher or self._loop.create_task(self._cancel_on_disconnect(protocol))
                await _stream(protocol, body)
        except Exception as error:
            logger.info("Could not finish the reply to %s: %r", request.path, error)
        finally:
            del self._open[protocol]
            if watcher is not None:
                watcher.cancel()
            protocol._close()

    async def _cancel_on_disconnect(self, protocol: Any) -> None:
        while (await protocol.receive())["type"] != "http.disconnect":
            pass
        if task := self._open.get(protocol):
            task.cancel()


async def _stream(protocol: Any, body: AsyncIterator[bytes]) -> None:
    """Each write waits for room. A failure cuts the reply off, so that it cannot pass for whole."""
    try:
        async for chunk in body:
            async with asyncio.timeout(BODY_TIMEOUT_S):
                await protocol.send({"type": _BODY, "body": chunk, "more_body": True})
        await protocol.send({"type": _BODY, "body": b""})
    finally:
        if close := getattr(body, "aclose", None):
            await close()

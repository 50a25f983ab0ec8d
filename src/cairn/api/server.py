"""HTTP on this process's own event loop. Only `handshakes` has threads.

It takes over listening sockets rather than opening them: nodes share theirs, so that one that is
paused takes no connections.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
import time
from collections.abc import AsyncIterator, Awaitable, Callable
from email.utils import formatdate
from functools import lru_cache, partial
from http.client import responses
from pathlib import Path

from cairn.api.dispatch import UNAVAILABLE_RETRY_MS, Answer, Headers, dispatch, refusal
from cairn.api.http import Request
from cairn.api.router import Router
from cairn.api.tls import SecureConnection
from cairn.api.turnstile import LONG_POLL, Turnstile
from cairn.api.wire import Connection, WireRequest
from cairn.cluster.front import Front
from cairn.protocol.errors import retry_later
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

MAX_OPEN_REQUESTS = 200_000
BACKLOG = 16384
ACCEPTS_IN_A_TURN = 16
"""libuv takes one connection from each listener in a turn, so it is given the socket this often.
With one, a busy front took so few that callers timed out, and came again, for ever."""
SWEEP_INTERVAL_S = 5.0
_BODILESS = (204, 304)


class HttpServer:
    def __init__(self, front: Front, router: Router) -> None:
        self._front = front
        self.dispatch: Callable[[Request], Awaitable[Answer]] = partial(dispatch, router)
        self._loop = asyncio.get_running_loop()
        self._open: set[asyncio.Task[None] | None] = set()
        self._connections: set[Connection] = set()
        self._listeners: list[asyncio.Server] = []
        self._turnstile = Turnstile(self._begin)
        self._is_draining = False
        self._tasks = Tasks()
        self._tasks.repeat(self._close_idle, SWEEP_INTERVAL_S)

    def serve(self, listener: socket.socket, tls: tuple[Path, Path] | None) -> None:
        """Take over a listening socket. `tls` names a certificate chain and its key."""
        context = None
        if tls is not None:
            context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
            context.load_cert_chain(*tls)
            context.set_alpn_protocols(["http/1.1"])
            context.options |= ssl.OP_NO_RENEGOTIATION
            context.num_tickets = 1  # One resumes only at this front, so a second is seldom used.
        # Else `dup` makes it block, for every front that shares it, and one may hang in `accept`.
        listener.setblocking(False)
        with listener:
            for _ in range(ACCEPTS_IN_A_TURN):
                self._tasks.spawn(self._listen(listener.dup(), context))

    async def drain(self, patience_s: float) -> None:
        """Take no more connections, and wait for the requests that are open."""
        self._is_draining = True
        self._tasks.cancel()
        for listener in self._listeners:
            listener.close()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                # The first rest lets requests in transit arrive.
                await asyncio.sleep(0.05)
                while self._open or any(c.requests or c.is_full for c in self._connections):
                    await asyncio.sleep(0.05)
        for connection in list(self._connections):
            connection.close()
        await asyncio.sleep(0.01)

    async def _listen(self, listener: socket.socket, tls: ssl.SSLContext | None) -> None:
        kind = Connection if tls is None else partial(SecureConnection, tls)
        accept = partial(kind, self._front, self._turnstile.enter, self._connections)
        self._listeners.append(
            await self._loop.create_server(accept, sock=listener, backlog=BACKLOG)
        )

    async def _close_idle(self) -> None:
        now = time.monotonic()
        for connection in [c for c in self._connections if c.expires < now and not c.requests]:
            connection.transport.abort()

    def _begin(self, request: WireRequest) -> None:
        request.task = self._loop.create_task(self._answer(request))
        self._open.add(request.task)

    async def _answer(self, request: WireRequest) -> None:
        connection, is_sent = request.connection, False
        try:
            # Any other handler runs to its end, so that no write is left half done.
            request.is_dispensable = request.method == "GET" and request.path.endswith(LONG_POLL)
            if len(self._open) > MAX_OPEN_REQUESTS:
                answer = refusal(retry_later("The server is busy", UNAVAILABLE_RETRY_MS))
            else:
                answer = await self.dispatch(request)
            status, headers, body = answer
            request.is_last |= self._is_draining or request.is_legacy or not request.is_whole
            head = _head(status, tuple(headers), request.is_last, int(time.time()))
            if isinstance(body, bytes):
                connection.write(_whole(request, status, head, body))
            else:
                await _stream(request, head, headers, body)
            while connection.is_full:
                await _wait_for_room(connection)
            is_sent = True
        except Exception as error:
            logger.info("Could not finish the reply to %s: %r", request.path, error)
        finally:
            self._open.discard(request.task)
            request.task = None
            if is_sent:
                connection.finish()
            else:
                # Cut off, so that it cannot pass for whole.
                connection.transport.abort()
                connection.requests.clear()  # They refer to it, and cycles are collected late.


@lru_cache(maxsize=64)
def _head(status: int, headers: tuple[tuple[str, str], ...], is_last: bool, second: int) -> bytes:
    """All but the line that frames the body. Nearly every reply of a second has the same."""
    lines = [f"HTTP/1.1 {status} {responses.get(status, '')}"]
    lines += [f"{name}: {value}" for name, value in headers if name.lower() != "content-length"]
    if not all(map(str.isprintable, lines)):
        raise ValueError("A header holds a control character")
    lines.append(f"date: {formatdate(second, usegmt=True)}")
    if is_last:
        lines.append("connection: close")
    return "\r\n".join([*lines, ""]).encode()


def _whole(request: WireRequest, status: int, head: bytes, body: bytes) -> bytes:
    if status in _BODILESS:
        return head + b"\r\n"
    shown = b"" if request.method == "HEAD" else body
    return b"%bcontent-length: %d\r\n\r\n%b" % (head, len(body), shown)


async def _stream(
    request: WireRequest, head: bytes, headers: Headers, body: AsyncIterator[bytes]
) -> None:
    connection, request.is_dispensable = request.connection, True
    length = next((int(v) for name, v in headers if name.lower() == "content-length"), None)
    is_chunked = length is None and not request.is_legacy
    framing = b"" if length is None else b"content-length: %d\r\n" % length
    sent = 0
    try:
        connection.write(head + (b"transfer-encoding: chunked\r\n" if is_chunked else framing))
        connection.write(b"\r\n")
        if request.method == "HEAD":
            return
        async for chunk in body:
            sent += len(chunk)
            if length is not None and sent > length:
                break
            if chunk:
                connection.write(b"%x\r\n%b\r\n" % (len(chunk), chunk) if is_chunked else chunk)
            while connection.is_full or not connection.is_open:
                await _wait_for_room(connection)
        if length not in (None, sent):
            raise ValueError("The body is not of the length that was declared")
        if is_chunked:
            connection.write(b"0\r\n\r\n")
    finally:
        if close := getattr(body, "aclose", None):
            await close()


async def _wait_for_room(connection: Connection) -> None:
    unsent = connection.transport.get_write_buffer_size()
    # Room comes only once most of a large reply has gone, so any movement is enough to wait on.
    if not await connection.progress() and (
        not connection.is_open or connection.transport.get_write_buffer_size() >= unsent
    ):
        raise ConnectionError("The client has stopped reading")

"""HTTP on this process's own event loop. Only `handshakes` has threads.

It takes over listening sockets rather than opening them: nodes share theirs, so that one that is
paused takes no connections. A request costs no `asyncio.Task` and no timer: its handler starts in
the callback that read it, and one sweep looks after every connection's deadline.
"""

import asyncio
import contextlib
import logging
import socket
import ssl
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Generic, TypeVar

from cairn.native.eager import EagerTask
from cairn.net.http.admission_queue import AdmissionQueue, Lane
from cairn.net.http.connection import Connection
from cairn.net.http.request import HttpRequest
from cairn.net.http.responses import Answer, Headers, Heads, stream, whole
from cairn.net.http.tls import Diversion, SecureConnection, server_context
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

R = TypeVar("R", bound=HttpRequest)

BACKLOG = 16384
ACCEPTS_IN_A_TURN = 16
"""libuv takes one connection from each listener in a turn, so it is given the socket this often.
With one, a busy front took so few that callers timed out, and came again, for ever."""
SWEEP_INTERVAL_S = 5.0


class HttpServer(Generic[R]):
    def __init__(
        self,
        new_request: type[R],
        answer: Callable[[R], Awaitable[Answer]],
        lanes: Sequence[Lane],
        lane_of: Callable[[R], Lane],
        is_too_late: Callable[[HttpRequest, float], bool],
    ) -> None:
        self.new_request = new_request
        self.begin = AdmissionQueue(lanes, lane_of, is_too_late, self._start).enter
        self.connections: set[Connection] = set()
        self.divert: Diversion = lambda connection, hello: False
        self._answer = answer
        self._loop = asyncio.get_running_loop()
        self._running: set[R] = set()
        self._heads = Heads()
        self._listeners: list[asyncio.Server] = []
        self._is_draining = False
        self._tls: ssl.SSLContext | None = None
        self._tasks = Tasks()
        self._tasks.repeat(self._sweep, SWEEP_INTERVAL_S)

    def serve(
        self, listener: socket.socket, tls: tuple[Path, Path] | None, group: str = "system"
    ) -> None:
        """Listen on a socket that is bound. `tls` names a certificate chain and its key."""
        context = None if tls is None else server_context(*tls, group)
        self._tls = context or self._tls
        # Else `dup` makes it block, for every front that shares it, and one may hang in `accept`.
        listener.setblocking(False)
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        with listener:
            for _ in range(ACCEPTS_IN_A_TURN):
                self._tasks.spawn(self._listen(listener.dup(), context))

    def secure_connection(self) -> SecureConnection:
        """For a client that another front has forwarded. It is not forwarded again."""
        if self._tls is None or self._is_draining:
            raise Unavailable("This front is not serving")
        return SecureConnection(self, self._tls, divert=None)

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
                while self._running or any(c.requests or c.is_full for c in self.connections):
                    await asyncio.sleep(0.05)
        for connection in list(self.connections):
            connection.close()
        await asyncio.sleep(0.01)

    async def _listen(self, listener: socket.socket, tls: ssl.SSLContext | None) -> None:
        def accept() -> Connection:
            return Connection(self) if tls is None else SecureConnection(self, tls, self.divert)

        self._listeners.append(
            await self._loop.create_server(accept, sock=listener, backlog=BACKLOG)
        )

    async def _sweep(self) -> None:
        now = monotonic_s()
        for connection in [each for each in self.connections if each.expires_s < now]:
            connection.expire()
        for request in list(self._running):
            if request.overdue_answer and request.deadline_s + request.sending_s < now:
                self._cut_short(request, *request.overdue_answer())

    def _cut_short(self, request: R, status: int, headers: Headers, body: bytes) -> None:
        """Closing withdraws the handler's calls, and drops whatever it answers later."""
        request.overdue_answer, request.is_last = None, True
        head = self._heads.make(status, headers, request.is_last)
        request.connection.write(whole(request, status, head, headers, body))
        request.connection.close()

    def _start(self, request: R) -> None:
        self._running.add(request)
        meters = (request.lane, *request.meters)
        task = request.task = EagerTask(self._loop, self._handle(request), monotonic_s, meters)
        task.start()

    async def _handle(self, request: R) -> None:
        connection, is_sent = request.connection, False
        try:
            status, headers, body = await self._answer(request)
            if self._is_draining or connection.is_dismissed or not request.is_whole:
                request.is_last = True
            head = self._heads.make(status, headers, request.is_last)
            if isinstance(body, bytes):
                connection.write(whole(request, status, head, headers, body))
            else:
                await stream(request, head, headers, body)
            is_sent = True
        except Exception as error:
            logger.info("Could not finish the reply to %s: %r", request.path, error)
        finally:
            self._running.remove(request)
            request.task = None
            if request in request.lane.inside:
                request.lane.leave_window(request)
            if is_sent:
                connection.finish()
            else:
                connection.break_off()

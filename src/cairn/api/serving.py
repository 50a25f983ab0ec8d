"""Joining a front to the HTTP server: its kind of request, and the lanes in which they wait."""

import re
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from cairn.api.dispatch import refusal
from cairn.api.http import Request
from cairn.cluster.front import Front
from cairn.federation.errors import is_passing_status
from cairn.federation.waking import SHORTEST_PATIENCE_S
from cairn.net.http.admission_queue import Lane
from cairn.net.http.connection import busy
from cairn.net.http.request import HttpRequest
from cairn.net.http.responses import Answer
from cairn.net.http.server import HttpServer
from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import abandoned_if
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import MIB
from cairn.runtime.places import CLIENT_PATIENCE_S
from cairn.runtime.reserved import evictable
from cairn.services.signon.settings import TOKEN_PATH

LONG_POLL = "/sync"
_RETRY_LATER, _UNAVAILABLE = 429, 503
_FEDERATION = "/_matrix/federation/"
_USUAL_SYNC = "/_matrix/client/v3/sync"
_SYNC = re.compile(r"/_matrix/client/(unstable/)?[^/]+/sync")
"""A write's path can end the same way, as with a transaction ID of "sync"."""
_READ = re.compile(
    r"(GET|HEAD) /_matrix/(client/[^/]+/(?!login/|auth/)|media/|federation/v1/media/)"
    r"|POST /_matrix/(client/[^/]+/(keys/query|publicRooms|user_directory/search)"
    r"|federation/v1/user/keys/query)$"
)
"""Stopping one of these at any step leaves nothing half done."""
TRANSACTIONS_BYPASS_BYTES = 16 * MIB
"""With their window, less than a shard worker lets wait before it refuses."""


def _is_read(request: HttpRequest | Request) -> bool:
    return _READ.match(f"{request.method} {request.path}") is not None


def stops_with_its_client(request: Request) -> bool:
    return _is_read(request) or _SYNC.fullmatch(request.path) is not None


def _is_too_late(request: HttpRequest, waited_s: float) -> bool:
    """Servers wait for longer, and back off for minutes. A late poll costs no more than a retry."""
    return (
        waited_s > CLIENT_PATIENCE_S
        and not (request.path.startswith(_FEDERATION) or request.lane.gives_way)
        and (request.method != "GET" or _is_read(request))
    )


def http_server(
    owner: Front,
    answer: Callable[[Request], Awaitable[Answer]],
    on_failure: Callable[[str | None], None] = lambda authorisation: None,
) -> HttpServer[Any]:
    """`on_failure` hears of each request after which another server may take us for down."""

    class FrontRequest(HttpRequest, Request):
        front = owner

        def takes_429(self) -> bool:
            """The specification has a client sign out when a refresh gets any 4xx."""
            return self.path != TOKEN_PATH

    sends, reads = Lane("sends", 2), Lane("reads", 1)
    transactions = Lane("transactions", 2, bypass_bytes=TRANSACTIONS_BYPASS_BYTES)
    syncs = Lane("syncs", 2, gives_way=True)

    def lane_of(request: FrontRequest) -> Lane:
        path = request.path
        if path == _USUAL_SYNC or (path.endswith(LONG_POLL) and _SYNC.fullmatch(path)):
            request.is_dispensable = request.method == "GET"
            return syncs
        if path.startswith(_FEDERATION):
            # A request whose sender leaves while it is in a lane is never started.
            request.on_hang_up = partial(on_failure, request.header("authorization"))
            return transactions if request.method == "PUT" else reads
        return reads if request.method == "GET" or _is_read(request) else sends

    def serve(request: FrontRequest) -> Awaitable[Answer]:
        """Every coroutine around a handler is resumed with it, so a long poll gets none here."""
        return answer(request) if request.is_dispensable else serve_watching(request)

    async def serve_watching(request: FrontRequest) -> Answer:
        is_read = request.lane is syncs or _is_read(request)
        has_hung_up = request.connection.has_hung_up
        if request.method == "GET" and not is_read:
            reply = await answer(request)
        elif has_hung_up():  # As after a pause of this process.
            reply = 408, (), b""
        elif _is_too_late(request, request.queued_s):
            reply = refusal(busy())  # It would give up before the work was done.
        else:
            try:
                if is_read:
                    with evictable() as request.evict:
                        request.on_hang_up = request.evict
                        reply = await answer(request)
                else:
                    guard = abandoned_if(has_hung_up, lambda: request.sender, b"", request.queued_s)
                    with guard as request.on_hang_up:
                        reply = await answer(request)
            except MatrixError as error:
                reply = refusal(error)
            finally:
                request.on_hang_up = None  # Else a cycle would keep the request in memory.
        if request.path.startswith(_FEDERATION):
            is_late = monotonic_s() - request.arrived_s >= SHORTEST_PATIENCE_S
            if is_passing_status(reply[0]) or is_late or has_hung_up():
                on_failure(request.header("authorization"))
        elif reply[0] == _RETRY_LATER and not request.takes_429():
            return _UNAVAILABLE, reply[1], reply[2]
        return reply

    return HttpServer(
        FrontRequest, serve, (sends, transactions, syncs, reads), lane_of, _is_too_late
    )

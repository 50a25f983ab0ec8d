"""Joining a front to the HTTP server: its kind of request, and the lanes in which they wait."""

import re
from collections.abc import Awaitable, Callable
from functools import partial
from typing import Any

from cairn.api.http import Request
from cairn.cluster.front import Front
from cairn.federation.errors import is_passing_status
from cairn.federation.waking import SHORTEST_PATIENCE_S
from cairn.net.http.admission_queue import Lane
from cairn.net.http.request import HttpRequest
from cairn.net.http.responses import Answer
from cairn.net.http.server import HttpServer
from cairn.runtime.abandonment import abandoned_if
from cairn.runtime.clock import monotonic_s

LONG_POLL = "/sync"
_FEDERATION = "/_matrix/federation/"
_SYNC = re.compile(r"/_matrix/client/(unstable/)?[^/]+/sync")
"""A write's path can end the same way, as with a transaction ID of "sync"."""
_LONG_READ = re.compile(
    r"/_matrix/client/[^/]+/(notifications|keys/changes|rooms/[^/]+/"
    r"(messages|context|relations|threads|members|joined_members|timestamp_to_event|state$))"
)


def http_server(
    owner: Front,
    answer: Callable[[Request], Awaitable[Answer]],
    on_failure: Callable[[str | None], None] = lambda authorisation: None,
) -> HttpServer[Any]:
    """`on_failure` hears of each request after which another server may take us for down."""

    class FrontRequest(HttpRequest, Request):
        front = owner

    sends, transactions, reads = Lane("sends", 2), Lane("transactions", 2), Lane("reads", 1)
    syncs = Lane("syncs", 2, gives_way=True)

    def lane_of(request: FrontRequest) -> Lane:
        if request.path.endswith(LONG_POLL) and _SYNC.fullmatch(request.path):
            request.is_dispensable = request.method == "GET"
            return syncs
        if request.path.startswith(_FEDERATION):
            # A request whose sender leaves while it is in a lane is never started.
            request.on_hang_up = partial(on_failure, request.header("authorization"))
            return transactions if request.method == "PUT" else reads
        return reads if request.method == "GET" else sends

    def serve(request: FrontRequest) -> Awaitable[Answer]:
        return serve_peer(request) if request.path.startswith(_FEDERATION) else serve_any(request)

    async def serve_peer(request: FrontRequest) -> Answer:
        reply = await serve_any(request)
        is_late = monotonic_s() - request.arrived_s >= SHORTEST_PATIENCE_S
        if is_passing_status(reply[0]) or is_late or request.connection.has_hung_up():
            on_failure(request.header("authorization"))
        return reply

    async def serve_any(request: FrontRequest) -> Answer:
        is_get = request.method == "GET"
        if is_get and not _LONG_READ.match(request.path):
            return await answer(request)
        if request.connection.has_hung_up():  # As after a pause of this process.
            return 408, (), b""
        # Only syncs and long reads are cancelled, so that no write is left half done.
        if (is_get or request.lane is syncs) and request.task is not None:
            return await answer_unless_left(request, request.task.cancel)
        with abandoned_if(request.connection.has_hung_up, lambda: request.sender) as withdraw:
            return await answer_unless_left(request, withdraw)

    async def answer_unless_left(request: FrontRequest, stop: Callable[[], Any]) -> Answer:
        request.on_hang_up = stop
        try:
            return await answer(request)
        finally:
            request.on_hang_up = None  # Else a cycle would keep the request in memory.

    return HttpServer(FrontRequest, serve, (sends, transactions, syncs, reads), lane_of)

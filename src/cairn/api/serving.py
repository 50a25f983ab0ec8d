"""Joining a front to the HTTP server: its kind of request, and the lanes in which they wait."""

from collections.abc import Awaitable, Callable
from typing import Any

from cairn.api.http import Request
from cairn.cluster.front import Front
from cairn.net.http.admission_queue import Lane
from cairn.net.http.request import HttpRequest
from cairn.net.http.responses import Answer
from cairn.net.http.server import HttpServer
from cairn.runtime.abandonment import abandoned_if

LONG_POLL = "/sync"
_FEDERATION = "/_matrix/federation/"


def http_server(owner: Front, answer: Callable[[Request], Awaitable[Answer]]) -> HttpServer[Any]:
    class FrontRequest(HttpRequest, Request):
        front = owner

    sends, transactions, reads = Lane("sends", 2), Lane("transactions", 2), Lane("reads", 1)
    syncs = Lane("syncs", 2, gives_way=True)

    def lane_of(request: FrontRequest) -> Lane:
        if request.path.endswith(LONG_POLL):
            # No other handler is cancelled, so that no write is left half done.
            request.is_dispensable = request.method == "GET"
            return syncs
        if request.path.startswith(_FEDERATION):
            return transactions if request.method == "PUT" else reads
        return reads if request.method == "GET" else sends

    async def serve(request: FrontRequest) -> Answer:
        if request.method == "GET" or request.lane is syncs:
            return await answer(request)
        if request.connection.has_hung_up():  # As after a pause of this process.
            return 408, (), b""
        with abandoned_if(request.connection.has_hung_up, lambda: request.sender) as withdraw:
            request.on_hang_up = withdraw
            try:
                return await answer(request)
            finally:
                request.on_hang_up = None  # Else a cycle would keep the request in memory.

    return HttpServer(FrontRequest, serve, (sends, transactions, syncs, reads), lane_of)

"""The HTTPS connection over which transactions go to one server.

Transactions are nearly all of this server's requests, and need only a status in return. A general
client would cost more than the rest of sending. Names, the address guard and TLS settings are
those of `WebClient`.
"""

import asyncio
import socket
from typing import cast

import httptools
from aiohappyeyeballs import start_connection

from cairn.federation.discovery import Route
from cairn.federation.errors import NotConnected, Unreachable
from cairn.federation.resolver import family_of
from cairn.federation.web import (
    CONNECT_TIMEOUT_S,
    KEEP_ALIVE_S,
    MAX_ANSWER_BYTES,
    USER_AGENT,
    WebClient,
    drop_frames,
)
from cairn.net.http.tls_client import start_tls
from cairn.net.rpc.peers import split_address
from cairn.runtime.clock import monotonic_s

ANSWER_TIMEOUT_S = 65.0
"""Servers hold a transaction for up to a minute."""
NEXT_ADDRESS_S = 0.25
"""Before a host's next address is dialled too, as RFC 8305 advises."""

_HEAD = b" HTTP/1.1\r\nHost: %b\r\nUser-Agent: " + USER_AGENT.encode()
_GET = b"GET %b" + _HEAD + b"\r\n\r\n"
_PUT = (
    b"PUT %b" + _HEAD + b"\r\n"
    b"Authorization: %b\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%b"
)


class ClosedUnanswered(Unreachable):
    """The peer closed the connection without a word, as it may do to one that has been idle."""


class Connection(asyncio.Protocol):
    """One request at a time. It closes itself when it has been idle for long."""

    def __init__(self, route: Route) -> None:
        self.route = route
        self.is_open = False
        self.names_events = False
        """An answer has held an event ID."""
        self._is_wanted = True
        self._host = route.host_header.encode()
        self._loop = asyncio.get_running_loop()
        self._answer: asyncio.Future[int] | None = None
        self._body: bytearray | None = None
        """Where the answer's body goes, if it is wanted."""
        self._status = self._answer_bytes = 0
        self._deadline = monotonic_s() + KEEP_ALIVE_S

    async def open(self, web: WebClient) -> None:
        try:
            host, port = split_address(self.route.address)
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                addresses = [
                    (family_of(each), socket.SOCK_STREAM, 0, "", (each, port))
                    for each in await web.resolver.addresses(host)
                ]
                connected = await start_connection(
                    addresses,
                    happy_eyeballs_delay=NEXT_ADDRESS_S,
                    socket_factory=web.guard.open_socket,
                )
                await start_tls(connected, web.tls, self.route.tls_name, self)
        except BaseException as error:
            self.close()
            if isinstance(error, OSError | ValueError | OverflowError):
                drop_frames(error)
                raise NotConnected(self.route.address, str(error) or repr(error)) from None
            raise

    def put(self, uri: str, authorisation: str, body: bytes) -> asyncio.Future[int]:
        """The answer's status, or `Unreachable`."""
        fields = uri.encode(), self._host, authorisation.encode(), len(body), body
        return self._request(_PUT % fields, None)

    async def get(self, uri: str) -> tuple[int, bytes]:
        """The answer's status and body, or `Unreachable`."""
        status = await self._request(_GET % (uri.encode(), self._host), body := bytearray())
        return status, bytes(body)

    def _request(self, request: bytes, answer_body: bytearray | None) -> asyncio.Future[int]:
        if not self.is_open or self._transport.is_closing() or self._answer is not None:
            self.close()
            raise ClosedUnanswered(self.route.address, "The connection is closed")
        answer = self._answer = self._loop.create_future()
        self._status = self._answer_bytes = 0
        self._deadline = monotonic_s() + ANSWER_TIMEOUT_S
        self._body = answer_body
        self._transport.write(request)
        return answer

    def close(self, reason: str = "The request was given up") -> None:
        self._is_wanted = False
        self._finish(Unreachable(self.route.address, reason))
        if self.is_open:
            self.is_open = False
            self._timer.cancel()
            self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._parser = httptools.HttpResponseParser(self)
        self._timer = self._loop.call_later(ANSWER_TIMEOUT_S, self._check_deadline)
        self.is_open = True
        if not self._is_wanted:
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        # A body with no stated length ends like this, and only the status matters.
        self._finish(self._status or ClosedUnanswered(self.route.address, "The connection ended"))
        self.close()
        del self._parser  # It refers to this, and cycles are collected late.

    def data_received(self, data: bytes) -> None:
        self._answer_bytes += len(data)
        if self._answer is None or self._answer_bytes > MAX_ANSWER_BYTES:
            self.close("The answer is too long")
            return
        try:
            self._parser.feed_data(data)
        except (httptools.HttpParserError, httptools.HttpParserUpgrade):
            self.close("The answer is not HTTP")

    def on_headers_complete(self) -> None:
        status = self._parser.get_status_code()
        self._status = status if status >= 200 else 0

    def on_body(self, body: bytes) -> None:
        if self._body is None:
            self.names_events |= b"$" in body
        else:
            self._body += body

    def on_message_complete(self) -> None:
        if self._status:
            self._finish(self._status)
            self._deadline = monotonic_s() + KEEP_ALIVE_S
            if not self._parser.should_keep_alive():
                self.close()

    def _finish(self, outcome: int | Unreachable) -> None:
        answer, self._answer = self._answer, None
        if answer is None or answer.done():
            return
        if isinstance(outcome, int):
            answer.set_result(outcome)
        else:
            answer.set_exception(outcome)

    def _check_deadline(self) -> None:
        """One timer serves every request, as none is due sooner than the timer is."""
        if (left_s := self._deadline - monotonic_s()) > 0:
            self._timer = self._loop.call_later(min(left_s, ANSWER_TIMEOUT_S), self._check_deadline)
        else:
            self.close("No answer came in time")

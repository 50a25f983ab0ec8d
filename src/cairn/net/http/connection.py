"""One HTTP/1.1 connection. llhttp does the parsing; this keeps requests in order and in bounds.

All that a connection holds is counted against its peer. When a class of memory is full, the peer
that holds the most gives way, so nobody can keep others out by sending or reading slowly.
"""

import asyncio
import ipaddress
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Protocol, cast

import httptools

from cairn.native.http import RequestReader, is_hung_up
from cairn.net.http.request import PIECE_PATIENCE_S, SMALL_BYTES, HttpRequest
from cairn.protocol.errors import MatrixError, retry_later
from cairn.runtime.clock import monotonic_s
from cairn.runtime.memory import KIB, MIB, RETRY_AFTER_MS, MemoryClass, Reservation

# One address may stand for many users, so it can have all of a class that nobody else wants.
CONNECTIONS = MemoryClass("connections", 2048 * MIB, owner_bytes=2048 * MIB, is_fixed=True)
INPUT = MemoryClass("unread requests", 128 * MIB, owner_bytes=128 * MIB)
OUTPUT = MemoryClass("unsent replies", 256 * MIB, owner_bytes=256 * MIB)
CONNECTION_BYTES = 48 * KIB
"""With its TLS state, one small request and one small reply."""
HEADER_BYTES = 128
"""What keeping a header takes, beside its text."""
REQUEST_BYTES = 1 * KIB

MAX_HEAD_BYTES = 128 * KIB
MAX_UNREAD_BYTES = 256 * KIB
"""With this much of a body waiting for its handler, the connection is not read."""
SLICE_BYTES = 16 * KIB
"""Input is parsed this much at a time, so that parsing can stop behind a pipelined request."""
HEAD_PATIENCE_S, IDLE_PATIENCE_S = 30.0, 150.0
FAREWELL_S = 5.0
"""Closing with input unread would reset the connection, and the client could lose the reply."""

_REFUSAL = b"HTTP/1.1 %b\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
_MALFORMED, _HUGE = b"400 Bad Request", b"431 Request Header Fields Too Large"
_RETRY = b"\r\nretry-after: %d" % (RETRY_AFTER_MS // 1000)
_CROWDED, _UNAVAILABLE = b"429 Too Many Requests" + _RETRY, b"503 Service Unavailable" + _RETRY


class Host(Protocol):
    connections: set["Connection"]

    @property
    def new_request(self) -> type[HttpRequest]: ...

    @property
    def begin(self) -> Callable[[Any], None]:
        """Gets one request of a connection at a time. The next comes after `finish`."""


def busy() -> MatrixError:
    return retry_later("The server is busy", RETRY_AFTER_MS)


def _broken_off() -> MatrixError:
    return MatrixError(400, "M_UNKNOWN", "The body did not arrive whole")


def party_of(address: str) -> str:
    """Whom an address counts as. Anyone with IPv6 has a whole /64."""
    if ":" in address:
        with suppress(ValueError):
            return ipaddress.IPv6Address(address).packed[:8].hex()
    return address


class Connection(asyncio.Protocol):
    is_secure = False

    def __init__(self, host: Host) -> None:
        self.is_open = False
        self.is_full = False
        """The client is not reading as fast as it is written to."""
        self.is_regulated = False
        """It holds enough input to have reserved memory for it, or to have stopped reading."""
        self.is_dismissed = False
        """Its next reply is its last."""
        self.expires_s = monotonic_s() + HEAD_PATIENCE_S
        """When to stop waiting for the client."""
        self.requests: list[HttpRequest] = []
        self._host = host
        self._reader = RequestReader(host.new_request, self, self.requests)
        self._reader.use_parser(httptools.HttpRequestParser(self._reader))
        self._descriptor: int | None = None
        self._is_paused = self._is_deaf = self._is_begun = False
        self._unparsed = self._refusal = b""
        self._unsent_bytes = 0
        self._waiter: asyncio.Future[None] | None = None
        self._own: Reservation | None = None
        self._input: Reservation | None = None
        self._output: Reservation | None = None

    def write(self, data: bytes) -> None:
        if self.is_open and not self.transport.is_closing():
            self.transport.write(data)
            if self.is_full:
                self._reserve_output(len(data))

    def close(self) -> None:
        """After whatever has been written."""
        self.transport.close()

    def has_hung_up(self) -> bool:
        """The kernel is asked, as the loop reads a request a turn before the close behind it."""
        if not self.is_open or self.transport.is_closing():
            return True
        return self._descriptor is not None and is_hung_up(self._descriptor)

    def note_hang_up(self) -> None:
        for request in self.requests:
            if request.on_hang_up is not None:
                request.on_hang_up()

    def dismiss(self) -> None:
        """Close after the next reply, which a long poll is asked to give now."""
        self.is_dismissed = True
        if self.requests and (hurry := self.requests[0].on_dismissal):
            hurry()

    def wind_up(self) -> None:
        """Close once the request under way is answered, or now if nothing would be lost."""
        if self.requests and not self.requests[0].is_dispensable:
            self.requests[0].is_last = True
        else:
            self.close()

    async def progress(self, deadline_s: float) -> None:
        """Wait for input, or for room to write. Past the deadline the connection is cut."""
        if not self.is_open:
            raise _broken_off()
        self.expires_s = deadline_s
        self._waiter = asyncio.get_running_loop().create_future()
        await self._waiter

    def finish(self) -> None:
        """The first request's reply has been written."""
        if not self.is_open:
            self._release()
            return
        request = self.requests[0]
        if self.is_full:
            request.is_answered = True
            return
        del self.requests[0]
        self._is_begun = False
        self.expires_s = monotonic_s() + IDLE_PATIENCE_S
        if request.is_last:
            self._stop_reading()
            self.requests.clear()
            self.expires_s = monotonic_s() + FAREWELL_S
            if request.is_whole:
                self.close()
        elif self.requests or self._unparsed or self._refusal:
            asyncio.get_running_loop().call_soon(self._go_on)
        if self.is_regulated:
            self.regulate()

    def break_off(self) -> None:
        """In place of `finish`, so that part of a reply cannot pass for the whole."""
        self.transport.abort()
        self._release()

    def expire(self) -> None:
        """`expires_s` has passed. That matters only if it is the client who is being waited for."""
        if self.is_full:
            # Room comes only once most of a large reply has gone, so any movement is enough.
            unsent = self.transport.get_write_buffer_size()
            if unsent < self._unsent_bytes:
                self._unsent_bytes, self.expires_s = unsent, monotonic_s() + PIECE_PATIENCE_S
                return
        if self.is_full or self._waiter is not None or not self.requests:
            self.transport.abort()

    def regulate(self) -> None:
        """Reserve the input that is held or expected, and read on only if more is wanted."""
        requests, reader = self.requests, self._reader
        size = len(self._unparsed) + reader.head_bytes + HEADER_BYTES * len(reader.headers)
        for request in requests:
            size += max(request.unread_bytes, request.expected_bytes) + _head_size(request)
        if size <= SMALL_BYTES + REQUEST_BYTES or not self.is_open:
            self._release_input()
        elif self._input is None:
            self._input = INPUT.try_reserve(self._party(), size, self._drop_input)
            if self._input is None:
                self._drop_input()
        elif not self._input.resize(size):
            self._drop_input()
        is_stuffed = bool(requests) and (
            requests[0].unread_bytes > MAX_UNREAD_BYTES and not requests[0].expected_bytes
        )
        must_pause = is_stuffed or len(requests) > 1 or bool(self._unparsed)
        if must_pause != self._is_paused and self.is_open:
            self._is_paused = must_pause
            (self.transport.pause_reading if must_pause else self.transport.resume_reading)()
        self.is_regulated = must_pause or self._input is not None

    # The transport's callbacks.

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self.transport = cast(asyncio.Transport, transport)
        self.transport.set_write_buffer_limits(SMALL_BYTES)
        address = transport.get_extra_info("peername")
        self.peer: str = address[0].removeprefix("::ffff:") if address else ""
        if link := transport.get_extra_info("socket"):  # A forwarded client has none here.
            self._descriptor = link.fileno()
        self.is_open = True
        self._host.connections.add(self)
        abort = self.transport.abort
        self._own = CONNECTIONS.try_reserve(party_of(self.peer), CONNECTION_BYTES, abort)
        if self._own is None:
            abort()

    def connection_lost(self, exc: Exception | None) -> None:
        self.is_open = self.is_full = False
        self._host.connections.discard(self)
        self.note_hang_up()
        self._stop_reading()
        for request in self.requests:
            if request.task is None:
                request.fail(_broken_off)
            elif request.is_dispensable:
                request.task.cancel()
        # A handler that is running may still finish, and its memory counts until it has.
        self.requests = [request for request in self.requests if request.task is not None]
        for reservation in filter(None, (self._own, self._input)):
            reservation.pin()
        self._release_output()
        if not self.requests:
            self._release()

    def pause_writing(self) -> None:
        self.is_full = True

    def resume_writing(self) -> None:
        self.is_full = False
        self._release_output()
        self._wake()
        if self.requests and self.requests[0].is_answered:
            self.finish()

    def data_received(self, data: bytes) -> None:
        if self._is_deaf:
            return
        if len(data) > SMALL_BYTES or self._unparsed:
            self._unparsed += data
            self._go_on()
            return
        self._parse(data)
        requests = self.requests
        if len(requests) != 1 or self._is_begun or self._reader.head_bytes or self._is_deaf:
            self._go_on()
            return
        # The usual case: one small request.
        if self.is_regulated:
            self.regulate()
        self._is_begun = True
        self._host.begin(requests[0])

    def _parse(self, data: bytes) -> None:
        reader = self._reader
        # The parser keeps a header line until it ends, so count all input that yields nothing.
        reader.head_bytes += len(data)
        try:
            reader.parser.feed_data(data)
        except httptools.HttpParserUpgrade as upgrade:
            head = _without_upgrade(reader.parser, *reader.upgrade)
            reader.use_parser(httptools.HttpRequestParser(reader))
            self._unparsed = head + data[upgrade.args[0] :] + self._unparsed
            reader.head_bytes = 1  # The head is not done with.
            if not head:
                self._refuse(_MALFORMED)
        except httptools.HttpParserError:
            self._refuse(_MALFORMED)
        if reader.head_bytes > MAX_HEAD_BYTES:
            self._refuse(_HUGE)

    def _go_on(self) -> None:
        """Parse what may be parsed, and begin the next request if it is its turn."""
        while self._unparsed and len(self.requests) <= 1:
            data, self._unparsed = self._unparsed[:SLICE_BYTES], self._unparsed[SLICE_BYTES:]
            self._parse(data)
        self.regulate()
        self._wake()
        if not self.is_open or self._is_begun:
            return
        if self.requests:
            self._is_begun = True
            self._host.begin(self.requests[0])
        elif self._refusal:
            refusal, self._refusal = self._refusal, b""
            self.write(_REFUSAL % refusal)
            self.close()

    def _refuse(self, status: bytes) -> None:
        """Requests that came before are answered first."""
        self._stop_reading()
        self._refusal = status

    def _stop_reading(self) -> None:
        if self._reader.arriving is not None:
            self._reader.arriving.fail(_broken_off)
        self._reader.stop()
        self._is_deaf = True
        self._unparsed = self._refusal = b""
        self._wake()

    def _drop_input(self) -> None:
        """There is no room for it. What has not been read is refused, with a retry."""
        self._release_input()
        kept = 1 if self._is_begun else 0
        if dropped := self.requests[kept:]:
            takes_429 = dropped[0].takes_429()
        else:  # Of an unfinished head, only the method is known.
            takes_429 = self._is_deaf or self._reader.parser.get_method() != b"POST"
        del self.requests[kept:]
        for request in self.requests:
            request.fail(busy)
            if request.is_dispensable and request.task is not None:
                self.transport.abort()  # A long-poll would keep its large head.
        if not self._is_deaf:
            self._refuse(_CROWDED if takes_429 else _UNAVAILABLE)
            asyncio.get_running_loop().call_soon(self._go_on)

    def _release_input(self) -> None:
        if self._input is not None:
            self._input.release()
            self._input = None

    def _release_output(self) -> None:
        if self._output is not None:
            self._output.release()
            self._output = None

    def _release(self) -> None:
        self.requests.clear()  # They refer to it, and cycles are collected late.
        self._release_input()
        if self._own is not None:
            self._own.release()

    def _reserve_output(self, size: int) -> None:
        """The transport keeps all of a write until the last of it has gone."""
        self._unsent_bytes = self.transport.get_write_buffer_size()
        self.expires_s = monotonic_s() + PIECE_PATIENCE_S
        if self._output is not None:
            size += self._output.size
            self._output.release()
        abort = self.transport.abort
        self._output = OUTPUT.try_reserve(self._party(), min(size, OUTPUT.limit_bytes), abort)
        if self._output is None:
            abort()

    def _party(self) -> str:
        return party_of(self.requests[0].peer_address() if self.requests else self.peer)

    def _wake(self) -> None:
        waiter, self._waiter = self._waiter, None
        if waiter is not None and not waiter.done():
            waiter.set_result(None)


def _head_size(request: HttpRequest) -> int:
    headers = request.headers
    text = 2 * len(request.target) + sum(map(len, headers)) + sum(map(len, headers.values()))
    return REQUEST_BYTES + text + HEADER_BYTES * len(headers)


def _without_upgrade(parser: Any, target: bytes, headers: dict[bytes, bytes]) -> bytes:
    """A server may ignore `Upgrade` (RFC 9110, 7.8). llhttp will not, so it is given this head."""
    if headers.pop(b"upgrade", None) is None:
        return b""  # It is a CONNECT, and this is no proxy.
    first = b"%b %b HTTP/%b" % (parser.get_method(), target, parser.get_http_version().encode())
    return b"\r\n".join([first, *(b"%b: %b" % header for header in headers.items()), b"", b""])

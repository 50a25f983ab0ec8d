"""A client's connection, carried as bytes from the front that accepted it to one that serves it.

All such streams between two fronts share their internal connection, so none costs a handshake of
its own. TLS ends at the far front. Each direction has a window, so neither end holds much for a
slow client. A stream is one long call, which is answered when the far end closes it.
"""

import asyncio
import itertools
from collections.abc import Callable
from math import inf
from typing import Any, cast

import msgspec
from msgspec import Raw

from cairn.native.http import is_hung_up
from cairn.net.http.connection import CONNECTIONS, Connection, party_of
from cairn.net.http.request import PIECE_PATIENCE_S
from cairn.net.rpc import connection as rpc
from cairn.runtime.memory import KIB, Reservation

WINDOW_BYTES = 64 * KIB
OPEN, SIGNAL = "stream.open", "stream.signal"
_DATA, _CREDIT, _WIND_UP, _LOST = range(4)

_decode_open = msgspec.msgpack.Decoder(tuple[int, str]).decode
_decode_signal = msgspec.msgpack.Decoder(tuple[int, int, bytes, int]).decode


class _End:
    """What both ends do: send no more than the other has room for, and say when there is more."""

    def __init__(self, link: rpc.Connection, number: int) -> None:
        self._link = link
        self._number = number
        self._unsent = bytearray()
        self._undelivered = bytearray()
        self._credit, self._owed = WINDOW_BYTES, 0
        self._is_holding = False

    def hear(self, kind: int, data: bytes, amount: int) -> None:
        if kind == _DATA:
            self._undelivered += data
            self._deliver_waiting()
        elif kind == _CREDIT:
            self._credit += amount
            self._send(b"")
            if not self._unsent:
                self._note_all_sent()

    def _signal(self, kind: int, data: bytes = b"", amount: int = 0) -> None:
        self._link.notify(SIGNAL, rpc.pack((self._number, kind, data, amount)), can_wait=False)

    def _send(self, data: bytes | bytearray | memoryview) -> None:
        self._unsent += data
        if piece := bytes(self._unsent[: self._credit]):
            del self._unsent[: len(piece)]
            self._credit -= len(piece)
            self._signal(_DATA, piece)

    def _deliver_waiting(self) -> None:
        if self._undelivered and not self._is_holding:
            data, self._undelivered = bytes(self._undelivered), bytearray()
            self._owed += len(data)
            self._deliver(data)
        if self._owed >= WINDOW_BYTES // 2 and not self._is_holding:
            self._signal(_CREDIT, amount=self._owed)
            self._owed = 0

    def _deliver(self, data: bytes) -> None:
        raise NotImplementedError

    def _note_all_sent(self) -> None:
        raise NotImplementedError


class NearEnd(_End, asyncio.Protocol):
    """Has the client's socket."""

    def __init__(
        self, link: rpc.Connection, number: int, connection: Connection, forget: Callable[[], None]
    ) -> None:
        super().__init__(link, number)
        self.transport, self._forget = connection.transport, forget
        self._descriptor: int = self.transport.get_extra_info("socket").fileno()
        self._reservation: Reservation | None = None
        self._expiry: asyncio.TimerHandle | None = None
        self._is_over = self._is_deaf = False

    def start(self, peer: str, hello: bytes) -> None:
        self.transport.set_protocol(self)
        ending = self._link.call(OPEN, rpc.pack((self._number, peer)), patience_s=inf)
        ending.add_done_callback(self._end)
        self.data_received(hello)
        abort = self.transport.abort
        self._reservation = CONNECTIONS.try_reserve(party_of(peer), 2 * WINDOW_BYTES, abort)
        if self._reservation is None:
            abort()

    def wind_up(self) -> None:
        self._signal(_WIND_UP)

    def data_received(self, data: bytes) -> None:
        # The far end would learn of a hang-up only after the request.
        if self.transport.is_closing() or is_hung_up(self._descriptor):
            self.transport.abort()
            return
        self._send(data)
        if self._unsent and not self._is_deaf:
            self._is_deaf = True
            self.transport.pause_reading()

    def pause_writing(self) -> None:
        self._is_holding = True

    def resume_writing(self) -> None:
        self._is_holding = False
        self._deliver_waiting()

    def connection_lost(self, exc: Exception | None) -> None:
        if not self._is_over:
            self._is_over = True
            self._signal(_LOST)
        if self._expiry is not None:
            self._expiry.cancel()
        if self._reservation is not None:
            self._reservation.release()
        self._forget()

    def _deliver(self, data: bytes) -> None:
        if not self.transport.is_closing():
            self.transport.write(data)

    def _note_all_sent(self) -> None:
        if self._is_deaf and not self.transport.is_closing():
            self._is_deaf = False
            self.transport.resume_reading()

    def _end(self, ending: asyncio.Future[Raw]) -> None:
        has_failed = ending.exception() is not None
        if self._is_over:
            return
        self._is_over = True
        if has_failed:
            self.transport.abort()
            return
        self._deliver(bytes(self._undelivered))
        self._undelivered.clear()
        self.transport.close()
        self._expiry = asyncio.get_running_loop().call_later(PIECE_PATIENCE_S, self.transport.abort)


class _FarEnd(_End):
    """The part of a transport that a `Connection` uses."""

    def __init__(
        self,
        link: rpc.Connection,
        number: int,
        peer: str,
        served: Connection,
        done: Callable[[], None],
    ) -> None:
        super().__init__(link, number)
        self._peer, self._served, self._done = peer, served, done
        self._high_bytes = 0
        self._is_closing = self._is_over = self._is_full = False

    def hear(self, kind: int, data: bytes, amount: int) -> None:
        if kind == _LOST:
            self.abort()
        elif kind == _WIND_UP:
            self._served.wind_up()
        else:
            super().hear(kind, data, amount)

    def get_extra_info(self, name: str) -> Any:
        return (self._peer, 0) if name == "peername" else None

    def set_write_buffer_limits(self, high: int) -> None:
        self._high_bytes = high

    def get_write_buffer_size(self) -> int:
        return len(self._unsent)

    def is_closing(self) -> bool:
        return self._is_closing

    def write(self, data: bytes) -> None:
        if not self._is_closing:
            self._send(data)
            if len(self._unsent) > self._high_bytes and not self._is_full:
                self._is_full = True
                self._served.pause_writing()

    def pause_reading(self) -> None:
        self._is_holding = True

    def resume_reading(self) -> None:
        self._is_holding = False
        asyncio.get_running_loop().call_soon(self._deliver_waiting)

    def close(self) -> None:
        self._is_closing = True
        if not self._unsent:
            self.abort()

    def abort(self) -> None:
        if not self._is_over:
            self._is_closing = self._is_over = True
            self._unsent.clear()
            self._done()
            self._served.note_hang_up()  # Now, so that a call and its withdrawal leave together.
            asyncio.get_running_loop().call_soon(self._served.connection_lost, None)

    def _deliver(self, data: bytes) -> None:
        if not self._is_closing:
            try:
                self._served.data_received(data)
            except Exception:
                self.abort()
                raise

    def _note_all_sent(self) -> None:
        if self._is_closing:
            self.abort()
        elif self._is_full:
            self._is_full = False
            self._served.resume_writing()


class Forwarder:
    """The near ends. Its `handlers` belong with the dialer of the links."""

    def __init__(self) -> None:
        self.streams: dict[int, NearEnd] = {}
        self.handlers: dict[str, rpc.Handler] = {SIGNAL: self._on_signal}
        self._numbers = itertools.count()

    def forward(self, connection: Connection, hello: bytes, link: rpc.Connection) -> None:
        """Take its socket. `hello` is all that has come, and nothing must have been answered."""
        number = next(self._numbers)

        def forget() -> None:
            del self.streams[number]

        end = self.streams[number] = NearEnd(link, number, connection, forget)
        connection.connection_lost(None)
        end.start(connection.peer, hello)

    def _on_signal(self, link: rpc.Connection, _: int, body: Raw) -> None:
        number, kind, data, amount = _decode_signal(body)
        if end := self.streams.get(number):
            end.hear(kind, data, amount)


class Receiver:
    """The far ends. Its `handlers` belong with the server of the links."""

    def __init__(self, accept: Callable[[], Connection]) -> None:
        self.handlers: dict[str, rpc.Handler] = {OPEN: self._on_open, SIGNAL: self._on_signal}
        self._accept = accept
        self._streams: dict[rpc.Connection, dict[int, _FarEnd]] = {}

    def _on_open(self, link: rpc.Connection, call: int, body: Raw) -> None:
        if not link.is_open:
            return
        if link not in self._streams:
            self._streams[link] = {}
            link.on_close.append(self._lose)
        (number, peer), served, streams = _decode_open(body), self._accept(), self._streams[link]

        def done() -> None:
            del streams[number]
            link.reply(call, rpc.NOTHING)

        streams[number] = _FarEnd(link, number, peer, served, done)
        served.connection_made(cast(asyncio.Transport, streams[number]))

    def _on_signal(self, link: rpc.Connection, _: int, body: Raw) -> None:
        number, kind, data, amount = _decode_signal(body)
        if end := self._streams.get(link, {}).get(number):
            end.hear(kind, data, amount)

    def _lose(self, link: rpc.Connection) -> None:
        for end in list(self._streams.pop(link).values()):
            end.abort()

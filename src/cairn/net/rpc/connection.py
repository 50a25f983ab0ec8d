"""A two-way stream of calls, replies and notices between two processes of a cluster.

A frame is a version byte, a 4-byte length and a MessagePack list of messages. Everything sent in
one turn of the event loop shares a frame, and messages arrive in the order they were sent.
Under load, notices and unhurried calls are batched: see `batcher`. Such a call has a negative
number, which lets its reply wait too. A caller may withdraw a call: see `runtime.abandonment`.
While the whole cluster is busy, frames between nodes take a second way: see `exchange_path`.
"""

import asyncio
import logging
import socket
import struct
from collections import deque
from collections.abc import Callable, Hashable, Mapping
from contextlib import suppress
from functools import partial
from typing import Any, Protocol, cast

import msgspec
from msgspec import Raw

from cairn.net.rpc.exchange_line import line_of
from cairn.net.rpc.exchange_path import ExchangePath, Offer
from cairn.net.rpc.marker import marker
from cairn.protocol.errors import MatrixError, retry_later, too_large
from cairn.runtime.abandonment import Abandoned, await_reply, is_abandoned
from cairn.runtime.batcher import gatherer
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import RETRY_AFTER_MS
from cairn.runtime.spare_memory import has_room_for

logger = logging.getLogger(__name__)

WIRE_VERSION = 5
MAX_FRAME_BYTES = 256 << 20
MAX_UNSENT_BYTES = 512 << 20
CONGESTED_BYTES = 4 << 20
FRAME_TARGET_BYTES = 1 << 20
MAX_MESSAGE_BYTES = MAX_FRAME_BYTES // 2
"""A larger call or reply fails alone. Sent, it could end the connection and every call on it."""
LARGE_REPLY_BYTES, COPIES_OF_A_REPLY = 512 << 10, 3
"""A large reply is announced, and has a frame to itself. One to a client's read is skipped unless
there is memory for it as it arrives, as it is decoded and as it is sent on."""
LONGEST_CALL_S = 3600.0
"""The deadline of a call that names none, such as checking a room of millions of events."""
PING_INTERVAL_S = 0.5
PING_AFTER, SILENT_PINGS = 2, 6
"""Intervals without input after which a peer is pinged, and after which its connection is ended.
Counted, so that our own stall blames no peer."""
RECALL_POLL_S = 0.02
"""Well under the kernel's shortest rest between two retransmissions, which is 0.4 s."""

_CALL, _REPLY, _REFUSAL, _UNAVAILABLE, _PING, _PONG = range(6)
_WITHDRAWAL, _WITHDRAWN_CALL, _ABANDONED, _MARKER, _ANNOUNCEMENT = range(6, 11)
_OFFER, _AGAIN = 11, 12
"""Of the second way. They come in frames of their own, which are not counted."""
_HEADER = struct.Struct(">BI")
_LINGER = struct.Struct("ii")
_TCP_INFO = struct.Struct("xxB")
"""`tcpi_retransmits`: the timeouts since the peer last acknowledged anything."""
NOTHING = Raw(msgspec.msgpack.encode(None))

UNHURRIED: set[str] = set()
"""The names of calls that no client waits for."""

Handler = Callable[["Connection", int, Raw], object]
"""Takes the connection, the number to answer (0 for a notice) and the encoded arguments."""

_encode = msgspec.msgpack.Encoder().encode
_decode_frame = msgspec.msgpack.Decoder(list[tuple[int, int, str, Raw]]).decode
_decode_refusal = msgspec.msgpack.Decoder(tuple[int, str, str, dict[str, Any]]).decode


def pack(value: object) -> Raw:
    return Raw(_encode(value))


def _pack_refusal(error: MatrixError) -> Raw:
    return pack((error.status, error.errcode, error.message, error.extra))


def _refusal(body: Raw) -> Exception:
    try:
        return MatrixError(*_decode_refusal(body))
    except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
        return Unavailable("The reply was malformed")


class Listener(Protocol):
    """Hears the outcome of one call, as a future would."""

    def done(self) -> bool: ...
    def set_result(self, reply: Raw, /) -> None: ...
    def set_exception(self, error: BaseException, /) -> None: ...


class Connection(asyncio.Protocol):
    def __init__(self, handlers: Mapping[str, Handler]) -> None:
        self.is_open = False
        self._is_wanted = True
        self.on_close: list[Callable[[Connection], None]] = []
        self.notes: dict[Hashable, Any] = {}
        """What handlers remember of the far end, for as long as the connection lasts."""
        self.far_beat_s = 0.0
        """The beat that the far end has asked for, as it is busy."""
        self._handlers = handlers
        self._loop = asyncio.get_running_loop()
        self._received = bytearray()
        self._unsent: list[tuple[int, int, str, Raw]] = []
        self._unsent_bytes = self._written_bytes = 0
        self._metered: deque[tuple[int, int]] = deque()
        """Metered replies that may be unsent: about where each ends in the stream, and its size."""
        self._metered_bytes = 0
        self._is_hurrying = self._is_gathering = False
        self._gatherer = gatherer(self._loop)
        self._calls: dict[int, tuple[Listener, float]] = {}
        """Each with its deadline, on the scale of `_watched_s`."""
        self._awaited: dict[int, Callable[[], None] | None] = {}
        """The far end's calls that are neither answered nor withdrawn, and whom to tell if so."""
        self._withdrawn: set[int] = set()
        """Our own calls that are withdrawn, and may not have arrived."""
        self._reads: set[int] = set()
        """Our own calls whose replies may be skipped, as their clients can safely ask again."""
        self._announced = self._bytes_to_skip = 0
        self._watched_s = 0.0
        self._last_call = self._sent_marker = 0
        self._silent_pings = 0
        self._is_watching = False
        self._onward: Connection | None = None
        self._path: ExchangePath | None = None
        self._frames_sent = self.frames_taken = 0
        self._needs_own_socket = False

    @property
    def far_node(self) -> int:
        """The number by which exchanges know the far end's node. Zero until it has offered."""
        return self._path.far_node if self._path else 0

    @property
    def is_silent(self) -> bool:
        """Whether the peer has left a ping unanswered for a whole interval."""
        return self.is_open and self._silent_pings > PING_AFTER

    def call(
        self, name: str, body: Raw, can_wait: bool = False, patience_s: float = LONGEST_CALL_S
    ) -> asyncio.Future[Raw]:
        """The reply, or `Unavailable` if the peer goes away, falls silent or is too late."""
        reply: asyncio.Future[Raw] = self._loop.create_future()
        self._call(_CALL, name, body, reply, can_wait, patience_s)
        return reply

    def call_at_once(self, name: str, body: Raw, listener: Listener) -> None:
        """Like `call`, but neither the frame nor its outcome waits for a pass of the loop."""
        self._is_hurrying = True  # So that no flush is scheduled.
        self._call(_CALL, name, body, listener, False, LONGEST_CALL_S)
        self._flush()

    async def call_for_client(
        self, name: str, body: Raw, patience_s: float = LONGEST_CALL_S, is_read: bool = False
    ) -> Raw:
        """A call that is withdrawn if this request is abandoned. Its handler must heed that.

        A read is also withdrawn if its task is cancelled, or its reply is too late.
        """
        kind = _WITHDRAWN_CALL if is_abandoned() else _CALL
        reply: asyncio.Future[Raw] = self._loop.create_future()
        number = self._call(kind, name, body, reply, False, patience_s)
        if is_read:
            self._reads.add(number)
        try:
            return await await_reply(reply, partial(self._withdraw, number))
        except (asyncio.CancelledError, Unavailable):
            if is_read and number:
                self._send_withdrawal(number)
            raise
        finally:
            self._reads.discard(number)
            del reply  # Its error refers to this frame, and would keep the body in a cycle.

    def is_congested(self) -> bool:
        """Whether the far end takes metered replies more slowly than they are made.

        Other replies do not count, or they could keep those who heed this waiting for ever.
        """
        if not self.is_open:
            return False
        sent = self._written_bytes - self._transport.get_write_buffer_size()
        sent -= self._path.kept_bytes if self._path else 0
        while self._metered and self._metered[0][0] <= sent:
            self._metered_bytes -= self._metered.popleft()[1]
        return self._metered_bytes > CONGESTED_BYTES

    def is_awaited(self, number: int) -> bool:
        """Whether the far end still wants a call of its own to be run."""
        return self.is_open and (not number or number in self._awaited)

    def on_withdrawal(self, number: int, callback: Callable[[], None]) -> None:
        """Call back when the far end withdraws this call, or goes away."""
        if number in self._awaited:
            self._awaited[number] = callback

    def _send_withdrawal(self, number: int) -> None:
        """On the one socket, a call that is held up is read together with its withdrawal."""
        self._needs_own_socket = True
        self._send(_WITHDRAWAL, number, "", NOTHING)

    def _withdraw(self, number: int) -> None:
        self._send_withdrawal(number)
        if self._path:
            self._path.recall()
        is_watched = bool(self._withdrawn)
        self._withdrawn.add(number)
        if not is_watched:
            self._recall_if_lost()

    def _recall_if_lost(self) -> None:
        """The kernel would resend a lost call ahead of its withdrawal. Only a reset stops that."""
        self._withdrawn = {number for number in self._withdrawn if number in self._calls}
        if not self._withdrawn:
            return
        self._loop.call_later(RECALL_POLL_S, self._recall_if_lost)
        if self._transport.is_closing():
            return
        if link := self._transport.get_extra_info("socket"):
            with suppress(OSError):  # A Unix socket loses nothing.
                info = link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size)
                if _TCP_INFO.unpack(info)[0]:
                    self.close()

    def _call(
        self, kind: int, name: str, body: Raw, reply: Listener, can_wait: bool, patience_s: float
    ) -> int:
        if not self.is_open:
            reply.set_exception(Unavailable("The connection is closed"))
            return 0
        if len(body) > MAX_MESSAGE_BYTES:
            reply.set_exception(too_large("The request is too large"))
            return 0
        self._last_call += 1
        number = -self._last_call if can_wait or name in UNHURRIED else self._last_call
        self._calls[number] = reply, self._watched_s + patience_s
        self._send(kind, number, name, body, number < 0)
        if not self._is_watching:
            self._is_watching, self._silent_pings = True, 0
            self._loop.call_later(PING_INTERVAL_S, self._watch_peer)
        return number

    def notify(self, name: str, body: Raw, can_wait: bool = True) -> None:
        self._send(_CALL, 0, name, body, can_wait)

    def preface(self, name: str, body: Raw) -> None:
        """A small notice that leaves with the message that follows it."""
        self._unsent.append((_CALL, 0, name, body))

    def hurry(self) -> None:
        """Send what is waiting now."""
        self._flush()

    def reply(self, number: int, body: Raw, is_metered: bool = False) -> None:
        if len(body) > MAX_MESSAGE_BYTES:
            self.refuse(number, RuntimeError(f"A reply of {len(body)} bytes is too large to send"))
        elif number:
            self._awaited.pop(number, None)
            if is_large := len(body) > LARGE_REPLY_BYTES:
                self._needs_own_socket = True
                self._send(_ANNOUNCEMENT, 0, "", pack(number))
                self._flush()
            self._send(_REPLY, number, "", body, number < 0)
            if is_large:
                self._flush()
            if is_metered:
                self._metered.append((self._written_bytes + self._unsent_bytes, len(body)))
                self._metered_bytes += len(body)

    def refuse(self, number: int, error: BaseException) -> None:
        self._awaited.pop(number, None)
        if isinstance(error, Unavailable):
            kind = _ABANDONED if isinstance(error, Abandoned) else _UNAVAILABLE
            self._send(kind, number, str(error), NOTHING)
            return
        if not isinstance(error, MatrixError):
            logger.error("A call failed", exc_info=error)
            error = MatrixError(500, "M_UNKNOWN", "Internal server error")
        self._send(_REFUSAL, number, "", _pack_refusal(error))

    def splice(self, number: int, other: "Connection") -> None:
        """Answer a call, and from then on pass all bytes to and from an unused connection."""
        self.reply(number, NOTHING)
        self._flush()
        self._onward, other._onward = other, self
        self.on_close.append(lambda _: other.close())
        other.on_close.append(lambda _: self.close())
        other._write(bytes(self._received))
        if not self.is_open:
            other.close()

    def close(self) -> None:
        self._is_wanted = False
        if self.is_open:
            if self._path and not self._calls:  # Or the socket's end would overtake its replies.
                self._path.resend()
            self.reset_at_end(bool(self._calls) or self._onward is not None)
            self._transport.abort()
            self.connection_lost(None)

    def reset_at_end(self, resets: bool) -> None:
        """Or the kernel would go on sending calls, and deliver them when a cut link heals."""
        if self.is_open and (link := self._transport.get_extra_info("socket")):
            with suppress(OSError, ValueError):  # The latter if the loop has just closed it.
                link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _LINGER.pack(resets, 0))

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self.is_open = True
        if not self._is_wanted:  # It was closed during its handshake.
            self.close()

    def connection_lost(self, exc: Exception | None) -> None:
        if not self.is_open:
            return
        self.is_open = False
        if self._path:
            self._path.close()
            self._path = None  # It refers to this connection, and cycles are collected late.
        calls, self._calls = self._calls, {}
        for reply, _ in calls.values():
            if not reply.done():
                reply.set_exception(Unavailable("The connection was lost"))
        for number in list(self._awaited):
            self._note_withdrawal(number)
        for callback in self.on_close:
            callback(self)

    def data_received(self, data: bytes) -> None:
        if self._onward is not None:
            self._onward._write(data)
            return
        if not self.is_open:
            return
        self._silent_pings = 0
        messages: list[tuple[int, int, str, Raw]] = []
        frame = data[_HEADER.size :]
        is_between_frames = not (self._received or self._announced or self._bytes_to_skip)
        if is_between_frames and data.startswith(_HEADER.pack(WIRE_VERSION, len(frame))):
            is_sound = self._take_frame(frame, messages)  # Most reads are one whole frame.
        else:
            self._received += data
            is_sound = self._take_frames(messages)
        self._dispatch(messages, is_sound and self._take_waiting(messages))

    def take_waiting_frames(self) -> None:
        messages: list[tuple[int, int, str, Raw]] = []
        is_sound = self._take_waiting(messages)
        if messages:
            self._silent_pings = 0
        self._dispatch(messages, is_sound)

    def _take_waiting(self, messages: list[tuple[int, int, str, Raw]]) -> bool:
        while self._path and (frame := self._path.waiting.pop(self.frames_taken, None)):
            if not self._take_frame(frame, messages):
                return False
        return True

    def _dispatch(self, messages: list[tuple[int, int, str, Raw]], is_sound: bool) -> None:
        # First, or a call that was held up would run though its withdrawal has come with it.
        for kind, number, _, _ in messages:
            if kind == _CALL and number:
                self._awaited[number] = None
            elif kind == _WITHDRAWAL:
                self._note_withdrawal(number)
        for kind, number, name, body in messages:
            if not self.is_open:
                return
            if kind in (_CALL, _WITHDRAWN_CALL):
                try:
                    self._handlers[name](self, number, body)
                except Exception as error:
                    self.refuse(number, error)
            elif kind != _REPLY:
                self._take_rare(kind, number, name, body)
            elif (call := self._calls.pop(number, None)) and not call[0].done():
                call[0].set_result(body)
        if not is_sound:
            self.close()

    def _take_frames(self, messages: list[tuple[int, int, str, Raw]]) -> bool:
        """False if a bad frame follows those that were taken."""
        received = self._received
        while self.is_open and len(received) >= (1 if self._bytes_to_skip else _HEADER.size):
            if skipped := min(self._bytes_to_skip, len(received)):
                del received[:skipped]
                self._bytes_to_skip -= skipped
                continue
            version, size = _HEADER.unpack_from(received)
            if version != WIRE_VERSION or size > MAX_FRAME_BYTES:
                logger.error("Refused a frame of version %d and %d bytes", version, size)
                return False
            end = _HEADER.size + size
            number, self._announced = self._announced, 0
            if number and number in self._reads and not has_room_for(COPIES_OF_A_REPLY * size):
                busy = retry_later("The server has no room for so large a reply", RETRY_AFTER_MS)
                messages.append((_REFUSAL, number, "", _pack_refusal(busy)))
                self._bytes_to_skip = end
                self.frames_taken += 1
                continue
            if len(received) < end:
                break
            frame = bytes(memoryview(received)[_HEADER.size : end])
            del received[:end]
            if not self._take_frame(frame, messages):
                return False
        return True

    def _take_frame(self, frame: bytes, messages: list[tuple[int, int, str, Raw]]) -> bool:
        try:
            decoded = _decode_frame(frame)
            last_kind = decoded[-1][0] if decoded else _CALL
            if last_kind == _AGAIN:
                return self._take_again(decoded, messages)
            if last_kind == _OFFER:
                offer = msgspec.msgpack.decode(decoded[-1][3], type=Offer)
                if path := self.offer_exchange():
                    path.take_offer(offer)
                return True
            self.frames_taken += 1
            messages += decoded
            if last_kind == _ANNOUNCEMENT:
                self._announced = msgspec.msgpack.decode(messages.pop()[3], type=int)
        except (msgspec.DecodeError, UnicodeDecodeError, RecursionError):
            logger.error("Refused a malformed frame")
            return False
        return True

    def _take_again(
        self, copies: list[tuple[int, int, str, Raw]], messages: list[tuple[int, int, str, Raw]]
    ) -> bool:
        for _, place, _, frame in copies:
            if not self._path or place > self.frames_taken:
                logger.error("Refused a frame that is out of its place")
                return False
            self._path.waiting.pop(place, None)
            if place == self.frames_taken:
                messages += _decode_frame(frame)
                self.frames_taken += 1
        return True

    def offer_exchange(self) -> ExchangePath | None:
        """Once both ends have, frames may go that way. Never for a connection that is spliced."""
        if not self._path and self.is_open and (line := line_of(self._loop)):
            self._path = ExchangePath(line, self)
        return self._path

    def write_offer(self, offer: Offer) -> None:
        self._write_frame(_encode([(_OFFER, 0, "", pack(offer))]))

    def write_again(self, frames: list[tuple[int, bytes]]) -> None:
        self._written_bytes -= sum(len(frame) for _, frame in frames)
        self._write_frame(_encode([(_AGAIN, place, "", Raw(frame)) for place, frame in frames]))

    def _note_withdrawal(self, number: int) -> None:
        if callback := self._awaited.pop(number, None):
            callback()

    def _take_rare(self, kind: int, number: int, name: str, body: Raw) -> None:
        if kind == _WITHDRAWAL:
            return
        if kind == _MARKER:
            marker.raise_to(number)
        elif kind == _PING:
            self._send(_PONG, 0, "", NOTHING)
        elif (call := self._calls.pop(number, None)) and not (reply := call[0]).done():
            if kind == _REFUSAL:
                reply.set_exception(_refusal(body))
            else:
                reply.set_exception(Abandoned(name) if kind == _ABANDONED else Unavailable(name))

    def _send(self, kind: int, number: int, name: str, body: Raw, can_wait: bool = False) -> None:
        if can_wait:
            if not (self._is_gathering or self._is_hurrying):
                self._is_gathering = True
                self._gatherer.schedule_link(self._end_gathering, self.far_beat_s)
        elif not self._is_hurrying:
            self._is_hurrying = True
            if (path := self._path) and path.is_usable:
                path.line.before_flush(self._flush)
            else:
                self._loop.call_soon(self._flush)
        self._unsent.append((kind, number, name, body))
        self._unsent_bytes += len(body)
        if self._unsent_bytes > FRAME_TARGET_BYTES:
            self._flush()

    def _end_gathering(self) -> None:
        self._is_gathering = False
        self._flush()

    def _flush(self) -> None:
        self._is_hurrying = False
        messages, self._unsent, self._unsent_bytes = self._unsent, [], 0
        if messages:
            if self._sent_marker != marker.number:
                self._sent_marker = marker.number
                messages.insert(0, (_MARKER, marker.number, "", NOTHING))
            frame, path = _encode(messages), self._path
            if path and path.carry(self._frames_sent, frame, self._needs_own_socket):
                self._written_bytes += len(frame)
            else:
                self._write_frame(frame)
            self._frames_sent, self._needs_own_socket = self._frames_sent + 1, False

    def _write_frame(self, frame: bytes) -> None:
        self._write(_HEADER.pack(WIRE_VERSION, len(frame)) + frame)

    def _write(self, data: bytes) -> None:
        if not self.is_open or self._transport.is_closing():
            return
        self._transport.write(data)
        self._written_bytes += len(data)
        if self._transport.get_write_buffer_size() > MAX_UNSENT_BYTES:
            self._loop.call_soon(self.close)

    def _expire_calls(self) -> None:
        self._watched_s += PING_INTERVAL_S
        for number in [n for n, (_, due_s) in self._calls.items() if due_s < self._watched_s]:
            if not (reply := self._calls.pop(number)[0]).done():
                reply.set_exception(Unavailable("The call was not answered in time"))

    def _watch_peer(self) -> None:
        self._expire_calls()
        if not self._calls:
            self._is_watching = False
        elif self._silent_pings >= SILENT_PINGS:
            self.close()
        else:
            self._silent_pings += 1
            if self._silent_pings >= PING_AFTER:
                self._send(_PING, 0, "", NOTHING)
            self._loop.call_later(PING_INTERVAL_S, self._watch_peer)

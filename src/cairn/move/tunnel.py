"""HTTP requests and their replies, carried between the clusters. Long bodies go piece by piece."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import msgspec

from cairn.net.http.connection import party_of
from cairn.net.http.responses import Answer
from cairn.net.rpc.peers import Dialer, for_client, remote
from cairn.runtime.abandonment import has_left
from cairn.runtime.errors import Unavailable
from cairn.runtime.memory import KIB, MIB, MemoryClass, Reservation
from cairn.runtime.parties import act_for, party

PIECE_PATIENCE_S = 120.0
STREAMS = MemoryClass("forwarded streams", 512 * MIB, owner_bytes=512 * MIB)
UPLOAD_BYTES, DOWNLOAD_BYTES = 512 * KIB, 96 * KIB
"""What one holds between two pieces."""

Body = bytes | AsyncIterator[bytes]


class Envelope(msgspec.Struct, array_like=True, frozen=True):
    method: str
    path: str
    query_string: str
    headers: dict[str, str]
    peer_address: str
    target: str = ""
    """As sent, with any `?` that has no query after it. Releases before 0.4 leave it out."""
    waited_s: float = 0.0
    """How much of its patience the request has spent, so that two clusters' holds do not add up."""


Serve = Callable[[Envelope, Body], Awaitable[Answer]]


@dataclass(slots=True)
class _Download:
    body: AsyncIterator[bytes]
    party: str
    reservation: Reservation
    expiry: asyncio.TimerHandle


class Exit:
    """The end at which requests come out."""

    def __init__(self) -> None:
        self.serve: Serve | None = None
        self.uploads: dict[bytes, asyncio.Queue[bytes | None]] = {}
        self.downloads: dict[bytes, _Download] = {}

    def keep(self, stream: bytes, body: AsyncIterator[bytes]) -> None:
        """With no room, the reply breaks off. A refusal would say that nothing has happened."""
        if held := STREAMS.try_reserve(party(), DOWNLOAD_BYTES, partial(self.drop, stream)):
            self.downloads[stream] = _Download(body, party(), held, self.drop_later(stream))

    def drop_later(self, stream: bytes) -> asyncio.TimerHandle:
        return asyncio.get_running_loop().call_later(PIECE_PATIENCE_S, self.drop, stream)

    def drop(self, stream: bytes) -> None:
        if download := self.downloads.pop(stream, None):
            download.expiry.cancel()
            download.reservation.release()

    def break_off(self, stream: bytes) -> None:
        if queue := self.uploads.pop(stream, None):
            if queue.full():
                queue.get_nowait()
            queue.put_nowait(b"")


async def _drain(queue: asyncio.Queue[bytes | None]) -> AsyncIterator[bytes]:
    try:
        while (piece := await asyncio.wait_for(queue.get(), PIECE_PATIENCE_S)) is not None:
            if not piece:
                raise Unavailable("The body did not arrive whole")
            yield piece
    except TimeoutError:
        raise Unavailable("The body did not arrive whole") from None


@for_client
@remote("move.submit")
async def submit(
    end: Exit, stream: bytes, envelope: Envelope, body: bytes | None
) -> tuple[int, list[tuple[str, str]], bytes | None]:
    """None stands for a body that `push` brings, or that `pull` fetches."""
    if end.serve is None:
        raise Unavailable("This front cannot take the request")
    if body is not None:
        status, headers, reply = await end.serve(envelope, body)
    else:
        queue = end.uploads[stream] = asyncio.Queue(1)
        try:
            address = party_of(envelope.peer_address)
            with STREAMS.reserve(address, UPLOAD_BYTES, partial(end.break_off, stream)):
                status, headers, reply = await end.serve(envelope, _drain(queue))
        finally:
            end.uploads.pop(stream, None)
            if queue.full():
                queue.get_nowait()
    if isinstance(reply, bytes):
        return status, list(headers), reply
    if not has_left():
        end.keep(stream, reply)
    return status, list(headers), None


@remote("move.push")
async def push(end: Exit, stream: bytes, piece: bytes | None) -> bool:
    """None ends the body, and no bytes break it off, or the reply. Says whether more is wanted."""
    if piece == b"":
        end.drop(stream)
    if stream in end.uploads:
        await end.uploads[stream].put(piece)
    return stream in end.uploads


@remote("move.pull")
async def pull(end: Exit, stream: bytes) -> bytes | None:
    if (download := end.downloads.get(stream)) is None:
        raise Unavailable("The reply was dropped")
    act_for(download.party)
    download.expiry.cancel()
    download.expiry, piece = end.drop_later(stream), None
    try:
        piece = await anext(download.body, None)
    finally:
        if piece is None:
            end.drop(stream)
    return piece


async def send(
    dialer: Dialer, address: str, envelope: Envelope, body: Body, is_read: bool = False
) -> Answer:
    """The connection to `address` must be open, so that calls arrive in the order made.

    A read is withdrawn if its task is cancelled.
    """
    stream = secrets.token_bytes(12)
    if isinstance(body, bytes):
        connection = await dialer.connect(address)
        arguments = submit.encode_arguments((stream, envelope, body), {})
        encoded = await connection.call_for_client(submit.name, arguments, is_read=is_read)
        status, headers, reply = submit.decode_result(encoded)
    else:
        pushing = asyncio.create_task(_push_all(dialer, address, stream, body))
        try:
            status, headers, reply = await dialer.call(address, submit, stream, envelope, None)
        finally:
            pushing.cancel()
    return status, headers, _Pulled(dialer, address, stream) if reply is None else reply


async def _push_all(
    dialer: Dialer, address: str, stream: bytes, body: AsyncIterator[bytes]
) -> None:
    last: bytes | None = None
    try:
        async for piece in body:
            if not await dialer.call(address, push, stream, piece):
                return
    except Exception:  # The far end reports it, as a body that was broken off.
        last = b""
    with contextlib.suppress(Unavailable):
        await dialer.call(address, push, stream, last)


class _Pulled(AsyncIterator[bytes]):
    """No generator, as one that is closed before its first piece runs none of its code."""

    def __init__(self, dialer: Dialer, address: str, stream: bytes) -> None:
        self._dialer, self._address, self._stream = dialer, address, stream
        self._has_ended = False

    async def __anext__(self) -> bytes:
        if (piece := await self._dialer.call(self._address, pull, self._stream)) is None:
            self._has_ended = True
            raise StopAsyncIteration
        return piece

    async def aclose(self) -> None:
        if not self._has_ended:
            with contextlib.suppress(Unavailable):
                await self._dialer.call(self._address, push, self._stream, b"")


OFFERED = (submit, push, pull)

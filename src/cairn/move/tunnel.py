"""HTTP requests and their replies, carried between the clusters. Long bodies go piece by piece."""

import asyncio
import contextlib
import secrets
from collections.abc import AsyncIterator, Awaitable, Callable

import msgspec

from cairn.net.http.responses import Answer
from cairn.net.rpc.peers import Dialer, for_client, remote
from cairn.runtime.errors import Unavailable

PIECE_PATIENCE_S = 120.0
MAX_STREAMS = 4096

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


class Exit:
    """The end at which requests come out."""

    def __init__(self) -> None:
        self.serve: Serve | None = None
        self.uploads: dict[bytes, asyncio.Queue[bytes | None]] = {}
        self.downloads: dict[bytes, tuple[AsyncIterator[bytes], asyncio.TimerHandle]] = {}

    def keep(self, stream: bytes, body: AsyncIterator[bytes]) -> None:
        loop = asyncio.get_running_loop()
        self.downloads[stream] = body, loop.call_later(PIECE_PATIENCE_S, self.downloads.pop, stream)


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
    if end.serve is None or len(end.uploads) + len(end.downloads) > MAX_STREAMS:
        raise Unavailable("This front cannot take the request")
    if body is not None:
        status, headers, reply = await end.serve(envelope, body)
    else:
        queue = end.uploads[stream] = asyncio.Queue(1)
        try:
            status, headers, reply = await end.serve(envelope, _drain(queue))
        finally:
            del end.uploads[stream]
            if queue.full():
                queue.get_nowait()
    if isinstance(reply, bytes):
        return status, list(headers), reply
    end.keep(stream, reply)
    return status, list(headers), None


@remote("move.push")
async def push(end: Exit, stream: bytes, piece: bytes | None) -> bool:
    """None ends the body, and no bytes break it off. Says whether more is wanted."""
    if stream in end.uploads:
        await end.uploads[stream].put(piece)
    return stream in end.uploads


@remote("move.pull")
async def pull(end: Exit, stream: bytes) -> bytes | None:
    if stream not in end.downloads:
        raise Unavailable("The reply was dropped")
    body, expiry = end.downloads.pop(stream)
    expiry.cancel()
    if (piece := await anext(body, None)) is not None:
        end.keep(stream, body)
    return piece


async def send(dialer: Dialer, address: str, envelope: Envelope, body: Body) -> Answer:
    """The connection to `address` must be open, so that calls arrive in the order made."""
    stream = secrets.token_bytes(12)
    if isinstance(body, bytes):
        status, headers, reply = await dialer.call(address, submit, stream, envelope, body)
    else:
        pushing = asyncio.create_task(_push_all(dialer, address, stream, body))
        try:
            status, headers, reply = await dialer.call(address, submit, stream, envelope, None)
        finally:
            pushing.cancel()
    return status, headers, _pull_all(dialer, address, stream) if reply is None else reply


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


async def _pull_all(dialer: Dialer, address: str, stream: bytes) -> AsyncIterator[bytes]:
    while (piece := await dialer.call(address, pull, stream)) is not None:
        yield piece


OFFERED = (submit, push, pull)

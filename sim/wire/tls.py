"""Calling over TLS, with the handshake in a thread.

One load process plays hundreds of devices. When they all reconnect, handshakes on its loop would
stop its other traffic for seconds, and that would be counted against the server.
"""

import asyncio
import ssl
from concurrent.futures import ThreadPoolExecutor
from typing import cast

_READ_BYTES = 1 << 16
_OPENING, _FINISHING = ThreadPoolExecutor(2), ThreadPoolExecutor(2)
"""Apart, so that a server's answer does not wait behind the calls that were started after it."""


class TlsLayer(asyncio.Protocol):
    """Between a socket and a protocol, which may only `write` and `abort`."""

    def __init__(self, context: ssl.SSLContext, name: str, inner: asyncio.Protocol) -> None:
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._tls = context.wrap_bio(self._incoming, self._outgoing, server_hostname=name)
        self._inner = inner
        self._early: asyncio.Queue[bytes] | None = asyncio.Queue()
        """What arrives during the handshake, when the buffers may be a thread's."""

    async def shake_hands(self) -> None:
        loop, threads = asyncio.get_running_loop(), _OPENING
        early = cast(asyncio.Queue[bytes], self._early)
        try:
            while not await loop.run_in_executor(threads, self._step):
                self._send()
                if not (data := await early.get()):
                    raise ConnectionResetError("connection lost during its handshake")
                self._incoming.write(data)
                threads = _FINISHING
            if self._transport.is_closing():
                raise ConnectionResetError("connection lost after its handshake")
        except BaseException:
            self.abort()
            raise
        self._early = None
        self._inner.connection_made(cast(asyncio.Transport, self))
        self.data_received(b"".join(early.get_nowait() for _ in range(early.qsize())))

    def write(self, data: bytes) -> None:
        try:
            self._tls.write(data)
        except ssl.SSLError:
            self.abort()
        self._send()

    def abort(self) -> None:
        self._transport.abort()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)

    def connection_lost(self, exc: Exception | None) -> None:
        if self._early is None:
            self._inner.connection_lost(exc)
        else:
            self._early.put_nowait(b"")

    def data_received(self, data: bytes) -> None:
        if self._early is not None:
            self._early.put_nowait(data)
            return
        self._incoming.write(data)
        try:
            while self._incoming.pending:
                if not (plain := self._tls.read(_READ_BYTES)):
                    raise ssl.SSLZeroReturnError
                self._inner.data_received(plain)
        except ssl.SSLWantReadError:
            pass
        except ssl.SSLError as error:
            self._inner.connection_lost(error)  # Now, or it could be given another request.
            self.abort()
        self._send()

    def _send(self) -> None:
        if self._outgoing.pending and not self._transport.is_closing():
            self._transport.write(self._outgoing.read())

    def _step(self) -> bool:
        """In a thread. Whether the handshake is complete."""
        try:
            self._tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

"""Calling out over TLS, with the handshake's arithmetic beside the event loop.

A front that takes over sending calls a thousand servers at once. On the loop, their handshakes
would keep its own clients waiting for seconds.
"""

import asyncio
import socket
import ssl
from concurrent.futures import ThreadPoolExecutor
from typing import cast

from cairn.net.http.tls_records import RECORD_BYTES, Records

_OPENING, _FINISHING = ThreadPoolExecutor(1, "tls-opening"), ThreadPoolExecutor(1, "tls-finishing")
"""Apart, so that a server's answer never waits behind all the calls that were started after it."""


async def start_tls(
    connected: socket.socket, context: ssl.SSLContext, name: str, protocol: asyncio.Protocol
) -> None:
    """Take over the socket. The protocol's transport has `write`, `abort` and `is_closing`."""
    try:
        layer = _Layer(context, name, protocol)
        await layer.shake_hands(connected)
    except BaseException:
        connected.close()
        raise
    # If cancelled, uvloop would close the descriptor, and the socket would later do so again.
    await asyncio.shield(
        asyncio.get_running_loop().create_connection(lambda: layer, sock=connected)
    )


class _Layer(asyncio.Protocol):
    def __init__(self, context: ssl.SSLContext, name: str, protocol: asyncio.Protocol) -> None:
        self._records = Records(context, name)
        self._outgoing = self._records.outgoing
        self._protocol = protocol

    async def shake_hands(self, connected: socket.socket) -> None:
        loop, thread = asyncio.get_running_loop(), _OPENING
        while not await loop.run_in_executor(thread, self._step):
            await loop.sock_sendall(connected, self._outgoing.read())
            if not (data := await loop.sock_recv(connected, RECORD_BYTES)):
                raise ConnectionResetError("The connection ended during its handshake")
            self._records.incoming.write(data)
            thread = _FINISHING

    def write(self, data: bytes) -> None:
        try:
            self._transport.write(self._records.encrypt(data))
        except ssl.SSLError:
            self.abort()

    def abort(self) -> None:
        self._transport.abort()

    def is_closing(self) -> bool:
        return self._transport.is_closing()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._transport.write(self._outgoing.read())
        self._protocol.connection_made(cast(asyncio.Transport, self))

    def connection_lost(self, exc: Exception | None) -> None:
        protocol = self._protocol
        del self._protocol  # It refers to this, and cycles are collected late.
        protocol.connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if plain := self._records.decrypt(data):
            self._protocol.data_received(plain)
        if self._records.is_over:
            self.abort()
        if self._outgoing.pending and not self.is_closing():
            self._transport.write(self._outgoing.read())

    def _step(self) -> bool:
        """In a thread. Whether the handshake is complete."""
        try:
            self._records.tls.do_handshake()
        except ssl.SSLWantReadError:
            return False
        return True

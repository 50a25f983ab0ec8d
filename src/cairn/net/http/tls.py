"""HTTPS connections, whose handshakes are answered beside the event loop."""

import asyncio
import contextlib
import ssl
from collections.abc import Callable
from pathlib import Path

from cairn.net.http.connection import Connection, Host, party_of
from cairn.net.http.handshakes import handshakes
from cairn.net.http.tls_records import Records

MAX_HELLO_BYTES = 20 << 10
_OPENSSL_NAMES = {"P-256": "prime256v1", "P-384": "secp384r1"}
"""Debian 12's Python cannot select X25519."""


def server_context(certificate: Path, key: Path, group: str = "system") -> ssl.SSLContext:
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(certificate, key)
    context.set_alpn_protocols(["http/1.1"])
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 1  # One resumes only at this front, so a second is seldom used.
    if group != "system":
        context.set_ecdh_curve(_OPENSSL_NAMES[group])
    return context


Diversion = Callable[[Connection, bytes], bool]
"""Given a new connection and its first bytes. Says whether it has taken them over."""


class SecureConnection(Connection):
    is_secure = True

    def __init__(self, host: Host, context: ssl.SSLContext, divert: Diversion | None) -> None:
        """With no `divert`, the connection is served here whatever happens."""
        super().__init__(host)
        self._divert = divert
        self._records = Records(context)
        self._is_greeted = False
        self._loop = asyncio.get_running_loop()
        self._hello = b""
        """While this awaits its answer, the TLS object and its buffers are another thread's."""
        self._after_hello = b""
        self._hello_bytes = 0

    def write(self, data: bytes) -> None:
        if not self.is_open or self.transport.is_closing():
            return
        try:
            Connection.write(self, self._records.encrypt(data))
        except ssl.SSLError:
            self.transport.abort()

    def close(self) -> None:
        if self._is_greeted and self._records.tls.version():  # The handshake is over.
            # It fails once the farewell is written, as the client's own is not waited for.
            with contextlib.suppress(ssl.SSLError):
                self._records.tls.unwrap()
        if not self._hello:
            self._send_pending()
        super().close()

    def withdraw(self) -> bytes:
        """Leave the line for a handshake, if no work has been done yet. Gives all that has come."""
        received = self._hello + self._after_hello
        is_untouched = self._hello and self._hello_bytes == len(received) and self._divert
        if is_untouched and not self.transport.is_closing() and handshakes().leave(self._greet):
            return received
        return b""

    def connection_lost(self, exc: Exception | None) -> None:
        if self._hello:
            handshakes().leave(self._greet)
        super().connection_lost(exc)

    def data_received(self, data: bytes) -> None:
        if not self._is_greeted:
            self._take_hello(data)
            return
        records = self._records
        plain = records.decrypt(data)
        if records.outgoing.pending:
            self._send_pending()
        if plain:
            Connection.data_received(self, plain)
        if records.is_over:
            self.close()

    def _take_hello(self, data: bytes) -> None:
        # Reading goes on, or a client that has given up would be answered all the same.
        self._hello_bytes += len(data)
        if self._hello_bytes > MAX_HELLO_BYTES:
            self.transport.abort()
        elif self._hello:
            self._after_hello += data
        elif not (self._hello_bytes == len(data) and self._divert and self._divert(self, data)):
            self._hello = data
            handshakes().join(self._greet, party_of(self.peer))

    def _greet(self) -> None:
        """In a thread. A hello can come in pieces, and the last is costly, so each takes a turn."""
        is_sound = False
        try:
            self._records.incoming.write(self._hello)
            with contextlib.suppress(ssl.SSLWantReadError):
                self._records.tls.do_handshake()
            is_sound = True
        except ssl.SSLError:
            pass
        finally:
            self._loop.call_soon_threadsafe(self._send_greeting, is_sound)

    def _send_greeting(self, is_sound: bool) -> None:
        later, self._hello, self._after_hello = self._after_hello, b"", b""
        self._hello_bytes -= len(later)
        self._is_greeted = bool(self._records.outgoing.pending)
        if not is_sound:
            self.close()  # With an alert, which tells the client why.
        elif self._is_greeted:
            self._send_pending()
        if later and not self.transport.is_closing():
            self.data_received(later)

    def _send_pending(self) -> None:
        super().write(self._records.outgoing.read())

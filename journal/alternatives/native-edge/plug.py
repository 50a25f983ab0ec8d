"""Puts `native_edge` into a front. Call `ed25519()` or `tls()` before it imports its routes."""

from functools import cache

import native_edge

from cairn.net.http import server
from cairn.net.http.connection import Connection
from cairn.protocol import signing


def ed25519():
    key_of, signer_of = cache(native_edge.Key), cache(native_edge.Signer)

    def crypto_sign_open(signed, public_key):
        if not key_of(public_key).verify(signed[64:], signed[:64]):
            raise signing.BadSignatureError

    signing.crypto_sign_open = crypto_sign_open
    signing.crypto_sign = lambda message, secret: signer_of(secret[:32]).sign(message)


class RustlsConnection(Connection):
    is_secure = True

    def __init__(self, host, config):
        super().__init__(host)
        self._tls = native_edge.Session(config)

    def write(self, data):
        Connection.write(self, self._tls.seal(data))

    def data_received(self, data):
        try:
            plain, is_due, is_over = self._tls.open(data)
        except ValueError:
            plain, is_due, is_over = b"", False, True
        if is_due:
            self.write(b"")
        if plain:
            Connection.data_received(self, plain)
        if is_over:
            self.close()


def tls():
    server.server_context = lambda chain, key, *_: native_edge.Config(str(chain), str(key))
    server.SecureConnection = RustlsConnection

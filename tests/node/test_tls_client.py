"""Calling out over TLS, on the event loop that fronts use."""

import asyncio
import socket
import ssl
import threading

import pytest
import uvloop

from cairn.net.http.tls_client import start_tls

SIZE = 300_000


class Collector(asyncio.Protocol):
    def __init__(self):
        self.received, self.ended = b"", asyncio.Event()

    def connection_made(self, transport):
        transport.write(b"a" * SIZE)

    def data_received(self, data):
        self.received += data

    def connection_lost(self, exc):
        self.ended.set()


def call(authority, peer, name="127.0.0.1"):
    """`peer` gets the far socket, in a thread. Gives what came, and where handshakes ran."""
    threads, (near, far) = set(), socket.socketpair()

    class Watched(ssl.SSLObject):
        def do_handshake(self):
            threads.add(threading.current_thread())
            super().do_handshake()

    trust = ssl.create_default_context(cafile=authority.certificate)
    trust.sslobject_class = Watched
    near.setblocking(False)

    async def run():
        await start_tls(near, trust, name, collector := Collector())
        await collector.ended.wait()
        return collector.received

    serving = threading.Thread(target=peer, args=[far])
    serving.start()
    try:
        return uvloop.run(run()), threads
    finally:
        serving.join()
        far.close()


def echo(authority, version=ssl.TLSVersion.TLSv1_3):
    identity, tls = authority.issue(), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    tls.load_cert_chain(identity.certificate, identity.key)
    tls.maximum_version = version

    def serve(far):
        try:
            with tls.wrap_socket(far, server_side=True) as secure, secure.makefile("rb") as file:
                secure.sendall(file.read(SIZE).upper())
        except OSError:
            pass

    return serve


@pytest.mark.parametrize("version", [ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3])
def test_long_messages_pass_and_the_loop_does_no_handshake(authority, version):
    received, threads = call(authority, echo(authority, version))
    assert received == b"A" * SIZE
    assert threads
    assert threading.current_thread() not in threads


def test_a_certificate_for_another_name_is_refused(authority):
    with pytest.raises(ssl.SSLCertVerificationError):
        call(authority, echo(authority), "other.test")


def test_a_peer_that_hangs_up_in_the_handshake_is_an_error(authority):
    with pytest.raises(ConnectionError):
        call(authority, lambda far: (far.recv(1 << 16), far.close()))

"""The channel between two clusters: mutual TLS, with a certificate made from the pairing secret.

Each end derives the same key and trusts nothing else. So neither cluster ever holds a credential
of the other's own authority, and a port gives nothing to whoever lacks the secret.
"""

import asyncio
import ssl
from collections.abc import Sequence
from datetime import UTC, datetime
from hashlib import blake2b
from typing import Any, ParamSpec, TypeVar

from cryptography import x509
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from cairn.cluster.deployment.certificates import Credentials
from cairn.net.rpc.peers import Dialer, Remote, Server, split_address
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance
from cairn.runtime.tasks import Tasks

P = ParamSpec("P")
R = TypeVar("R")

HEAD_START_S = 0.2
"""How long one address, picked at random, may try before all the others join in."""
REDIAL_S = 2.0


def _context(secret: bytes, *, is_server: bool) -> ssl.SSLContext:
    key = Ed25519PrivateKey.from_private_bytes(blake2b(secret, digest_size=32).digest())
    name = x509.Name.from_rfc4514_string("CN=Cairn move")
    days = datetime(2000, 1, 1, tzinfo=UTC), datetime(2200, 1, 1, tzinfo=UTC)
    builder = x509.CertificateBuilder(name, name, key.public_key(), 1, *days)
    pem = serialization.Encoding.PEM
    certificate = builder.sign(key, None).public_bytes(pem)
    private = key.private_bytes(
        pem, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    return Credentials(certificate, certificate, private).context(is_server=is_server)


class Gateway(Server):
    """Answers the other cluster. A node's fronts share one port."""

    async def open(self, address: str, secret: bytes) -> None:
        tls = _context(secret, is_server=True)
        listener = await asyncio.get_running_loop().create_server(
            self._accept, *split_address(address), ssl=tls, reuse_port=True
        )
        self._listeners.append(listener)

    def decline(self, reason: str, *functions: Remote[Any, Any, Any]) -> None:
        for function in functions:
            self.handlers[function.name] = lambda far, n, _: far.refuse(n, Unavailable(reason))


class Peer:
    """The other cluster, reached through whichever of its nodes answers."""

    def __init__(self, addresses: Sequence[str], secret: bytes) -> None:
        self.addresses = list(addresses)
        self.dialer = Dialer(_context(secret, is_server=False))
        self._address = ""
        self._redial_at: dict[str, float] = {}
        self._searching: asyncio.Task[str] | None = None
        self._tasks = Tasks()

    async def call(self, function: Remote[Any, P, R], /, *args: P.args, **kwargs: P.kwargs) -> R:
        """After `Unavailable`, the next call goes to a node picked afresh."""
        address = await self.reach()
        try:
            return await self.dialer.call(address, function, *args, **kwargs)
        except Unavailable:
            self.shun(address)
            raise

    async def reach(self, key: str = "") -> str:
        """An address with an open connection. If this fails, nothing was sent.

        Keys spread over all the nodes, and each keeps to its own while that one answers. If every
        process used one node of its choice, some would get four shares of the work and some none.
        """
        if key:
            address = self.addresses[hash(key) % len(self.addresses)]
            if self._is_open(address) and not self.dialer.connections[address].is_silent:
                return address
            self._dial_in_background(address)
        if self._is_open(self._address):
            return self._address
        if self._searching is None or self._searching.done():
            self._searching = self._tasks.spawn(self._search())
        return await asyncio.shield(self._searching)

    def dial_all(self) -> None:
        for address in self.addresses:
            self._dial_in_background(address)

    def shun(self, address: str) -> None:
        if address == self._address:
            self._address = ""

    def close(self) -> None:
        self._tasks.cancel()
        self.dialer.close()

    def _is_open(self, address: str) -> bool:
        connection = self.dialer.connections.get(address)
        return connection is not None and connection.is_open

    def _dial_in_background(self, address: str) -> None:
        if (now := monotonic_s()) > self._redial_at.get(address, 0.0):
            self._redial_at[address] = now + REDIAL_S
            self._tasks.spawn(self._dial(address))

    async def _search(self) -> str:
        first, *others = chance.sample(self.addresses, len(self.addresses))
        tries = [self._tasks.spawn(self._dial(first))]
        await asyncio.wait(tries, timeout=HEAD_START_S)
        if not tries[0].done() or tries[0].exception():
            tries += [self._tasks.spawn(self._dial(address)) for address in others]
        failure = Unavailable()
        for attempt in asyncio.as_completed(tries):
            try:
                self._address = await attempt
            except Unavailable as error:
                failure = error
            else:
                return self._address
        raise failure

    async def _dial(self, address: str) -> str:
        await self.dialer.connect(address)
        return address

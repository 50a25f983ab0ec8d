"""The channel between two clusters: mutual TLS, by machines' keys or by the pairing secret.

`move.partner` says which are trusted. Neither cluster ever holds a private key of the other.
"""

import asyncio
import ssl
from collections.abc import Sequence
from typing import Any, ParamSpec, TypeVar

from cairn.cluster.deployment.certificates import MEMBER_NAME
from cairn.move.partner import Partner, exchange_keys
from cairn.net.rpc.connection import Connection
from cairn.net.rpc.peers import Dialer, Remote, Server, listening_at
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance
from cairn.runtime.tasks import Tasks

P = ParamSpec("P")
R = TypeVar("R")

HEAD_START_S = 0.2
"""How long one address, picked at random, may try before all the others join in."""
REDIAL_S = 2.0


class Gateway(Server):
    """Answers the other cluster. A node's fronts share one port."""

    async def open(self, address: str, partner: Partner) -> None:
        def choose(link: ssl.SSLSocket | ssl.SSLObject, name: str | None, _: object) -> int | None:
            context = partner.context(by_keys=name == MEMBER_NAME, is_server=True)
            if context is None or not partner.is_current:
                return ssl.ALERT_DESCRIPTION_ACCESS_DENIED
            link.context = context
            return None

        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.minimum_version, tls.verify_mode = ssl.TLSVersion.TLSv1_3, ssl.CERT_REQUIRED
        tls.set_servername_callback(choose)
        tls.num_tickets = 0  # A resumed session shows no certificate.
        self.provide(partner, exchange_keys)
        partner.on_removal.append(self.hang_up_on_network)
        listener = await asyncio.get_running_loop().create_server(
            self._accept_from_network, *listening_at(address), ssl=tls, reuse_port=True
        )
        self._listeners.append(listener)

    def decline(self, reason: str, *functions: Remote[Any, Any, Any]) -> None:
        for function in functions:
            self.handlers[function.name] = lambda far, n, _: far.refuse(n, Unavailable(reason))


class _PartnerDialer(Dialer):
    """Each connection begins with an exchange of keys, unless the clusters are yet to be paired."""

    def __init__(self, partner: Partner, is_paired: bool) -> None:
        super().__init__(None)
        self._partner, self._is_paired = partner, is_paired
        partner.on_removal.append(self._hang_up_on_all)

    async def open(self, address: str) -> Connection:
        failure = Unavailable("A node has been removed since the clusters were introduced")
        for by_keys in (True, False):
            if context := self._partner.context(by_keys=by_keys, is_server=False):
                dialer = Dialer(context)
                dialer.server_name = MEMBER_NAME if by_keys else None
                try:
                    return await self._open_with(dialer, address)
                except Unavailable as error:
                    if isinstance(error.__cause__, TimeoutError | ConnectionRefusedError):
                        raise
                    failure = error
        raise failure

    async def _open_with(self, dialer: Dialer, address: str) -> Connection:
        """A process that trusts a removed machine must pass nothing on, so the lists must agree."""
        partner, known = self._partner, self._partner.known
        connection = await dialer.open(address)
        try:
            ours = partner.shown_keys() if self._is_paired else None
            body = exchange_keys.encode_arguments((ours,), {})
            keys = exchange_keys.decode_result(await connection.call(exchange_keys.name, body))
            if partner.known != known and partner.known and partner.known.keys.has_removed:
                raise Unavailable(f"{address} was recognised by keys that have been replaced")
            if self._is_paired:
                await partner.learn(keys)
                await partner.follow()
                if not partner.trusts(keys):
                    raise Unavailable(f"{address} does not have its cluster's newest keys")
        except BaseException:
            connection.close()
            raise
        return connection

    def _hang_up_on_all(self) -> None:
        for connection in list(self.connections.values()):
            connection.close()


class Peer:
    """The other cluster, reached through whichever of its nodes answers."""

    def __init__(self, addresses: Sequence[str], partner: Partner, is_paired: bool = True) -> None:
        self.addresses = list(addresses)
        self.partner = partner
        self.dialer: Dialer = _PartnerDialer(partner, is_paired)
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

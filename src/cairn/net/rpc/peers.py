"""Typed calls between processes, over mutual TLS or a private Unix socket.

    @remote("cluster.read_fragment")
    async def read_fragment(store: FragmentFiles, name: str) -> bytes: ...

    server.provide(files, read_fragment)                       # in one process
    data = await dialer.call(address, read_fragment, "a/b")    # in another

An address is `host:port` or `unix:PATH`. A dialer's new connection to an address ends its earlier
ones at the far end too, so a call that was given up cannot arrive after its successor.
"""

import asyncio
import contextlib
import itertools
import logging
import os
import socket
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar
from weakref import WeakSet, WeakValueDictionary

import msgspec
from msgspec import Raw

from cairn.net.rpc.connection import NOTHING, Connection, Handler, pack
from cairn.net.rpc.signature import Signature
from cairn.protocol.errors import MatrixError
from cairn.runtime.abandonment import abandoned_if
from cairn.runtime.errors import Unavailable
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

P = ParamSpec("P")
R = TypeVar("R")
S = TypeVar("S")

CONNECT_TIMEOUT_S = 2.0
DETOUR_CHECK_S = 10.0
REFUSAL_DOUBT_S = 2.0
"""By then a worker that has died is out of the view, so its failover pays for no detour."""
RELAY, CONNECTION_FENCE, _GREETING = "relay", "roll call", "greeting"
_UNIX = "unix:"
_upstreams: WeakValueDictionary[bytes, Connection] = WeakValueDictionary()
"""The connections by which clients' requests have been passed on to this process."""


class Remote(Signature[R], Generic[S, P, R]):
    """An async function that other processes may call. Its first argument stays at home."""

    is_for_client = False


def remote(name: str) -> Callable[[Callable[Concatenate[S, P], Awaitable[R]]], Remote[S, P, R]]:
    return lambda function: Remote(name, function)


def for_client(declared: Remote[S, P, R]) -> Remote[S, P, R]:
    """It carries on a client's request, and so is abandoned with that, or with its connection."""
    declared.is_for_client = True
    return declared


class Handlers(dict[str, Handler]):
    is_complete = True
    """Otherwise the process is starting, and may yet provide what it is asked for."""

    def __missing__(self, name: str) -> Handler:
        raise KeyError(name) if self.is_complete else Unavailable("That node is starting")


class Server:
    def __init__(self) -> None:
        self.handlers = Handlers({_GREETING: self._on_greeting})
        self._latest: dict[tuple[bytes, str], tuple[int, Connection]] = {}
        """Each dialer's connection to each of our addresses, with its number."""
        self._listeners: list[asyncio.Server] = []
        self._connections: WeakSet[Connection] = WeakSet()
        """Weak, as one whose handshake fails is never told of it."""
        self._from_network: WeakSet[Connection] = WeakSet()
        self._tasks = Tasks()

    def provide(self, subject: S, *functions: Remote[S, Any, Any]) -> None:
        for function in functions:
            self.handlers[function.name] = self._handler(subject, function)

    async def listen(self, address: str, tls: ssl.SSLContext | None) -> None:
        """`tls` must require a client certificate. A Unix socket ignores it."""
        loop = asyncio.get_running_loop()
        if address.startswith(_UNIX):
            listener = await loop.create_unix_server(self._accept, address.removeprefix(_UNIX))
        else:
            listener = await loop.create_server(
                self._accept_from_network, *listening_at(address), ssl=tls
            )
        self._listeners.append(listener)

    def close(self) -> None:
        self._tasks.cancel()
        for listener in self._listeners:
            listener.close()
        for connection in list(self._connections):
            connection.close()

    def hang_up_on_network(self) -> None:
        """So that every caller from another machine has to show its certificate again."""
        for connection in list(self._from_network):
            connection.close()

    def _accept_from_network(self) -> Connection:
        self._from_network.add(connection := self._accept())
        return connection

    def _accept(self) -> Connection:
        connection = Connection(self.handlers)
        self._connections.add(connection)
        return connection

    def _on_greeting(self, connection: Connection, _: int, body: Raw) -> None:
        dialer, address, number = msgspec.msgpack.decode(body, type=tuple[bytes, str, int])
        if known := self._latest.get(caller := (dialer, address)):
            (connection if known[0] > number else known[1]).close()
        if connection.is_open:
            self._latest[caller] = number, connection
            connection.on_close.append(lambda _: self._latest.__delitem__(caller))

    def _handler(self, subject: S, function: Remote[S, Any, Any]) -> Handler:
        async def answer(connection: Connection, number: int, body: Raw) -> None:
            try:
                result = await function.function(subject, *function.decode_arguments(body))
                connection.reply(number, pack(result))
            except Exception as error:
                connection.refuse(number, error)

        async def answer_for_client(connection: Connection, number: int, body: Raw) -> None:
            _upstreams[name := id(connection).to_bytes(8)] = connection
            with abandoned_if(lambda: not connection.is_awaited(number), upstream=name) as withdraw:
                connection.on_withdrawal(number, withdraw)
                await answer(connection, number, body)

        def handle(connection: Connection, number: int, body: Raw) -> None:
            run = answer_for_client if function.is_for_client else answer
            self._tasks.spawn(run(connection, number, body))

        return handle


def _answer_fence(caller: Connection, number: int, body: Raw) -> None:
    """One that names an upstream connection is first put to that, so its withdrawals come first."""

    def answer(heard: asyncio.Future[Raw]) -> None:
        if error := heard.exception():
            caller.refuse(number, error)
        else:
            caller.reply(number, NOTHING)

    name = msgspec.msgpack.decode(body, type=bytes | None)
    if name and (upstream := _upstreams.get(name)) and upstream.is_open:
        upstream.call(CONNECTION_FENCE, NOTHING).add_done_callback(answer)
    else:
        caller.reply(number, NOTHING)


class Dialer:
    """Keeps one connection to each address that it is asked for."""

    def __init__(self, tls: ssl.SSLContext | Callable[[], ssl.SSLContext] | None) -> None:
        self._tls: Callable[[], ssl.SSLContext | None] = tls if callable(tls) else lambda: tls
        self.connect_timeout_s = CONNECT_TIMEOUT_S
        self.server_name: str | None = None
        """The name to ask for in a handshake, if not the address's host."""
        self.handlers: dict[str, Handler] = {CONNECTION_FENCE: _answer_fence}
        """What the far end may call in return."""
        self.connections: dict[str, Connection] = {}
        self.detour_to: Callable[[str], str | None] = lambda address: None
        """Names a worker through which to try an address that does not answer."""
        self._dialing: dict[str, asyncio.Task[Connection]] = {}
        self._doubting: dict[str, asyncio.Task[None]] = {}
        self._name, self._numbers = os.urandom(12), itertools.count()
        self._tasks = Tasks()

    async def call(
        self, address: str, function: Remote[Any, P, R], /, *args: P.args, **kwargs: P.kwargs
    ) -> R:
        """Raises `Unavailable` if the peer is down, or silent for three seconds. Never retries."""
        connection = await self.connect(address)
        body = function.encode_arguments(args, kwargs)
        call = connection.call_for_client if function.is_for_client else connection.call
        return function.decode_result(await call(function.name, body))

    async def connect(self, address: str) -> Connection:
        connection = self.connections.get(address)
        if connection is not None and connection.is_open:
            return connection
        if (dialing := self._dialing.get(address)) is None or dialing.done():
            dialing = self._dialing[address] = self._tasks.spawn(self._dial(address))
        await asyncio.wait([dialing])
        if dialing.cancelled():
            raise Unavailable(f"{address} was given up")
        try:
            return dialing.result()
        finally:
            del dialing  # Its error refers to this frame, and cycles are collected late.

    def hang_up(self, address: str) -> None:
        """Fail at once every call that is open to this address, or that waits to reach it."""
        for attempts in (self._dialing, self._doubting):
            if attempt := attempts.pop(address, None):
                attempt.cancel()
        if connection := self.connections.get(address):
            connection.close()

    def close(self) -> None:
        self._tasks.cancel()
        for connection in self.connections.values():
            connection.close()

    async def open(self, address: str) -> Connection:
        """A direct connection of the caller's own."""
        loop = asyncio.get_running_loop()
        connection = Connection(self.handlers)
        try:
            async with asyncio.timeout(self.connect_timeout_s):
                if address.startswith(_UNIX):
                    await loop.create_unix_connection(lambda: connection, address[len(_UNIX) :])
                else:
                    await loop.create_connection(
                        lambda: connection,
                        *split_address(address),
                        ssl=self._tls(),
                        server_hostname=self.server_name,
                    )
        except BaseException as error:
            # When cancelled, uvloop may close the socket without telling its own TLS layer,
            # which would then write the handshake's last message to it.
            connection.close()
            if isinstance(error, OSError):
                raise Unavailable(f"Cannot reach {address}: {error!r}") from error
            raise
        connection.reset_at_end(True)  # In case this process is killed.
        return connection

    async def _dial(self, address: str) -> Connection:
        try:
            connection = await self.open(address)
            connection.offer_exchange()
        except Unavailable as error:
            if not (detour := self.detour_to(address)):
                raise
            if isinstance(error.__cause__, ConnectionRefusedError):
                if (doubting := self._doubting.get(address)) is None or doubting.done():
                    self._doubting[address] = self._tasks.spawn(self._doubt_refusal(address))
                raise
            connection = await self._open_through(detour, address)
        self._adopt(address, connection)
        return connection

    def _adopt(self, address: str, connection: Connection) -> None:
        connection.notify(_GREETING, pack((self._name, address, next(self._numbers))), False)
        self.connections[address] = connection
        if doubting := self._doubting.pop(address, None):
            doubting.cancel()

    async def _doubt_refusal(self, address: str) -> None:
        """A refusal is reported at once, as failover waits for it. But a firewall refuses too."""
        await asyncio.sleep(REFUSAL_DOUBT_S)
        if detour := self.detour_to(address):
            try:
                connection = await self.open(address)
                connection.offer_exchange()
            except Unavailable:
                connection = await self._open_through(detour, address)
            del self._doubting[address]
            self._adopt(address, connection)

    async def _open_through(self, detour: str, address: str) -> Connection:
        connection = await self.open(detour)
        try:
            await connection.call(RELAY, pack(address))
        except BaseException as error:
            connection.close()
            if isinstance(error, MatrixError):
                raise Unavailable(f"{detour} does not relay") from error
            raise
        logger.warning("%s cannot be reached directly, so calls go through %s", address, detour)
        self._tasks.spawn(self._end_detour(address, connection))
        return connection

    async def _end_detour(self, address: str, relayed: Connection) -> None:
        while relayed.is_open:
            await asyncio.sleep(DETOUR_CHECK_S)
            with contextlib.suppress(Unavailable):
                (await self.open(address)).close()
                relayed.close()


async def accepts_connections(address: str) -> bool:
    """The far kernel answers, so a busy process passes. No handshake is made."""
    try:
        async with asyncio.timeout(CONNECT_TIMEOUT_S):
            loop = asyncio.get_running_loop()
            transport, _ = await loop.create_connection(asyncio.Protocol, *split_address(address))
    except OSError:
        return False
    transport.close()
    return True


def listening_at(address: str) -> tuple[str | None, int]:
    """As for etcd, 0.0.0.0 means every address, of IPv6 too: a name may lead to either kind."""
    host, port = split_address(address)
    return None if host == "0.0.0.0" else host, port


def split_address(address: str) -> tuple[str, int]:
    """A host that cannot even be looked up raises `OSError`, like one that is not found."""
    host, _, port = address.rpartition(":")
    if not can_be_looked_up(host):
        raise socket.gaierror(socket.EAI_NONAME, f"{host!r} is not a host name")
    return host.strip("[]"), int(port)


def can_be_looked_up(host: str) -> bool:
    """False if a label is empty or too long, for which sockets raise no `OSError`."""
    try:
        host.encode("idna")
    except UnicodeError:
        return False
    return True

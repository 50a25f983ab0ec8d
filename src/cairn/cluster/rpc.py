"""Typed calls between processes, over mutual TLS or a private Unix socket.

    @remote
    async def read_fragment(store: FragmentFiles, name: str) -> bytes: ...

    server.provide(files, read_fragment)                       # in one process
    data = await dialer.call(address, read_fragment, "a/b")    # in another

An address is `host:port` or `unix:PATH`.
"""

import asyncio
import ssl
from collections.abc import Awaitable, Callable
from typing import Any, Concatenate, Generic, ParamSpec, TypeVar

from msgspec import Raw

from cairn.cluster.connection import Connection, Handler, pack
from cairn.cluster.signature import Signature
from cairn.cluster.tasks import Tasks
from cairn.storage.errors import Unavailable

P = ParamSpec("P")
R = TypeVar("R")
S = TypeVar("S")

CONNECT_TIMEOUT_S = 2.0
_UNIX = "unix:"


class Remote(Signature[R], Generic[S, P, R]):
    """An async function that other processes may call. Its first argument stays at home."""


def remote(function: Callable[Concatenate[S, P], Awaitable[R]]) -> Remote[S, P, R]:
    return Remote(function)


class Server:
    def __init__(self) -> None:
        self.handlers: dict[str, Handler] = {}
        self._listeners: list[asyncio.Server] = []
        self._connections: set[Connection] = set()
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
            listener = await loop.create_server(self._accept, *split_address(address), ssl=tls)
        self._listeners.append(listener)

    def close(self) -> None:
        self._tasks.cancel()
        for listener in self._listeners:
            listener.close()
        for connection in list(self._connections):
            connection.close()

    def _accept(self) -> Connection:
        connection = Connection(self.handlers)
        self._connections.add(connection)
        connection.on_close.append(self._connections.discard)
        return connection

    def _handler(self, subject: S, function: Remote[S, Any, Any]) -> Handler:
        async def answer(connection: Connection, number: int, body: Raw) -> None:
            try:
                result = await function.function(subject, *function.decode_arguments(body))
                connection.reply(number, pack(result))
            except Exception as error:
                connection.refuse(number, error)

        def handle(connection: Connection, number: int, body: Raw) -> None:
            self._tasks.spawn(answer(connection, number, body))

        return handle


class Dialer:
    """Keeps one connection to each address that it is asked for."""

    def __init__(self, tls: ssl.SSLContext | None) -> None:
        self.tls = tls
        self.handlers: dict[str, Handler] = {}
        """What the far end may call in return."""
        self.connections: dict[str, Connection] = {}
        self._dialing: dict[str, asyncio.Task[Connection]] = {}
        self._tasks = Tasks()

    async def call(
        self, address: str, function: Remote[Any, P, R], /, *args: P.args, **kwargs: P.kwargs
    ) -> R:
        """Raises `Unavailable` if the peer is down, or silent for three seconds. Never retries."""
        connection = await self.connect(address)
        body = function.encode_arguments(args, kwargs)
        return function.decode_result(await connection.call(function.name, body))

    async def connect(self, address: str) -> Connection:
        connection = self.connections.get(address)
        if connection is not None and connection.is_open:
            return connection
        if address not in self._dialing:
            self._dialing[address] = self._tasks.spawn(self._dial(address))
        return await asyncio.shield(self._dialing[address])

    def close(self) -> None:
        self._tasks.cancel()
        for connection in self.connections.values():
            connection.close()

    async def _dial(self, address: str) -> Connection:
        loop = asyncio.get_running_loop()
        connection = Connection(self.handlers)
        try:
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                if address.startswith(_UNIX):
                    await loop.create_unix_connection(lambda: connection, address[len(_UNIX) :])
                else:
                    await loop.create_connection(
                        lambda: connection, *split_address(address), ssl=self.tls
                    )
        except OSError as error:
            raise Unavailable(f"Cannot reach {address}: {error!r}") from error
        finally:
            del self._dialing[address]
        self.connections[address] = connection
        return connection


def split_address(address: str) -> tuple[str, int]:
    host, _, port = address.rpartition(":")
    return host.strip("[]"), int(port)

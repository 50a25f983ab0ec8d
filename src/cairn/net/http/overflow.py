"""Sharing a surge of new TLS connections with the fronts that have fewer clients.

A dead node's clients often all call the same other node. Its handshakes would take many seconds,
and it would then carry several nodes' clients for good. Refusing them would help only those who
know another address. So connections that still wait for their handshake are forwarded.

The line stays short if handshakes are cheap, or if callers wait in the kernel to be accepted. So a
surge is also shared as it arrives, until the fronts are about even.
"""

import asyncio
import contextlib
from collections import deque
from collections.abc import Callable, Collection
from math import inf
from typing import Any

from cairn.net.http.connection import Connection
from cairn.net.http.forwarding import Forwarder, Receiver
from cairn.net.http.handshakes import handshakes
from cairn.net.http.server import HttpServer
from cairn.net.http.tls import SecureConnection
from cairn.net.rpc import connection as rpc
from cairn.net.rpc.peers import Dialer, Server, remote
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.randomness import chance
from cairn.runtime.tasks import Tasks

LONG_LINE = 32
"""Of waiting handshakes: up to a tenth of a second's work. No front is given more than this."""
EVEN_SHARE, EVEN_MARGIN = 0.9, 100
"""A front with this share of another's connections, less the margin, is as full. Forwarding lasts
as long as the connection, so a surge that reaches all fronts alike is not shared."""
SURGE_S = 2.0
"""As many callers as make a long line, within this time, are a surge."""
SCOUTS = 4
"""Fronts that are asked first, as the first call to each costs a handshake too."""
ASK_PATIENCE_S, ROUND_S, DECLINED_REST_S = 1.0, 0.05, 0.5


class Overflow:
    def __init__(
        self,
        http: HttpServer[Any],
        certificate: bytes,
        dialer: Dialer,
        others: Callable[[], Collection[str]],
    ) -> None:
        """`certificate` identifies this front's own. `others` gives live fronts' addresses."""
        self._http = http
        self._certificate = certificate
        self._dialer = dialer
        self._others = others
        self._forwarder = Forwarder()
        self._tasks = Tasks()
        self._sharing: asyncio.Task[None] | None = None
        self._is_open = True
        self._arrivals = deque([-inf], maxlen=LONG_LINE)
        self._spare_room: dict[str, tuple[rpc.Connection, int]] = {}
        """What others have just offered beyond our line. The first takes the next caller."""
        self.takes_clients = True
        http.divert = self._divert
        dialer.handlers |= self._forwarder.handlers

    def serve(self, server: Server) -> None:
        server.handlers |= Receiver(self._http.secure_connection).handlers
        server.provide(self, room_for)

    def review(self) -> None:
        """Call often."""
        if self._is_swamped() and (self._sharing is None or self._sharing.done()):
            self._sharing = self._tasks.spawn(self._share())

    def room(self, certificate: bytes, connections: int) -> int:
        """How many this front would take from one that has so many."""
        # A client expects the certificate of the address that it called.
        if certificate != self._certificate or not (self._is_open and self.takes_clients):
            return 0
        fewer = int(EVEN_SHARE * connections) - EVEN_MARGIN - len(self._http.connections)
        return max(0, min(fewer, LONG_LINE - self._line()))

    async def drain(self, patience_s: float) -> None:
        """Take and forward no more, and let the requests on forwarded connections finish."""
        self._is_open, streams = False, self._forwarder.streams
        self._tasks.cancel()
        for stream in streams.values():
            stream.wind_up()
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                while streams:
                    await asyncio.sleep(ROUND_S)
        for stream in list(streams.values()):
            stream.transport.abort()

    def _line(self) -> int:
        return handshakes().waiting

    def _is_swamped(self) -> bool:
        is_surge = monotonic_s() < self._arrivals[0] + SURGE_S
        return self._is_open and (is_surge or self._line() > LONG_LINE)

    def _divert(self, connection: Connection, hello: bytes) -> bool:
        self._arrivals.append(monotonic_s())
        while self._spare_room and self._is_swamped():
            link, room = self._spare_room.pop(address := next(iter(self._spare_room)))
            if room and link.is_open:
                self._spare_room[address] = link, room - 1
                self._forwarder.forward(connection, hello, link)
                return True
        return False

    async def _share(self) -> None:
        others = chance.sample(addresses := sorted(self._others()), len(addresses))
        scouts = [self._tasks.spawn(self._offer(address)) for address in others[:SCOUTS]]
        for has_room in asyncio.as_completed(scouts):
            if await has_room:
                await asyncio.gather(*map(self._keep_offering, others), *scouts)
                self._spare_room.clear()
                return
        await asyncio.sleep(DECLINED_REST_S)

    async def _keep_offering(self, address: str) -> None:
        while self._is_swamped() and address in self._others():
            has_room = await self._offer(address)
            await asyncio.sleep(ROUND_S if has_room else DECLINED_REST_S)

    async def _offer(self, address: str) -> bool:
        """Whether that front had room."""
        try:
            async with asyncio.timeout(ASK_PATIENCE_S):
                count = len(self._http.connections)
                room = await self._dialer.call(address, room_for, self._certificate, count)
                link = await self._dialer.connect(address)
        except (Unavailable, TimeoutError):
            self._spare_room.pop(address, None)
            return False
        left = room
        for connection in list(self._http.connections) if room and self._line() else ():
            if not (left and self._is_swamped()):
                break
            if isinstance(connection, SecureConnection) and (hello := connection.withdraw()):
                self._forwarder.forward(connection, hello, link)
                left -= 1
        self._spare_room[address] = link, left
        return room > 0


@remote("net.room_for")
async def room_for(overflow: Overflow, certificate: bytes, connections: int) -> int:
    return overflow.room(certificate, connections)

"""Any number of scripted servers in one process."""

from typing import Self

from sim.matrix.signing import Signer
from sim.remote.link import Link
from sim.remote.room import Room
from sim.remote.server import Commons, RemoteServer
from sim.servers.authority import Identity
from sim.servers.ports import free_port, release_port
from sim.target import Target
from sim.wire.server import HttpServer


class Federation:
    """Scripted servers that share a certificate and what they know of each room.

    Servers that must not share knowledge go in separate federations. As a context manager it
    closes every port at the end.
    """

    def __init__(
        self,
        identity: Identity,
        *targets: Target,
        seed: int = 0,
        bind: str = "127.0.0.1",
        verify_every: int = 1,
        keep_events: int | None = None,
        host: str = "127.0.0.1",
    ) -> None:
        self.host = host
        """By which the targets reach this machine."""
        self.commons = Commons(verify_every)
        self._targets = targets
        self._tls = identity.server_context()
        self._seed = seed
        self._bind = bind
        self._keep_events = keep_events
        self._listeners: dict[str, HttpServer] = {}
        self._links: dict[tuple[str, Target], Link] = {}
        self._ports: list[int] = []
        for target in targets:
            self.commons.keyring.add_target(target)

    async def add_server(self, name: str | None = None, port: int | None = None) -> RemoteServer:
        """Start a server called `host:port`, by default on a free port of this host.

        With `port` it listens there instead, and the target needs that in `federation.hosts`.
        """
        if name is None:
            self._ports.append(free_port())
            name = f"{self.host}:{self._ports[-1]}"
        server = RemoteServer(Signer(name, self._seed), self.commons)
        self.commons.keyring.add_signer(server.signer)
        port = port or int(name.rpartition(":")[2])
        self._listeners[name] = HttpServer(server.answer, self._bind, port, self._tls)
        await self.revive(server)
        return server

    def kill(self, server: RemoteServer) -> None:
        """Close its port and connections. It can still send."""
        self._listeners[server.name].stop()

    async def revive(self, server: RemoteServer) -> None:
        await self._listeners[server.name].start()

    def set_round_trip(self, server: RemoteServer, seconds: float) -> None:
        """For requests to it, and for those on the links that it has so far."""
        self._listeners[server.name].round_trip_seconds = seconds
        for target in self._targets:
            if link := self._links.get((server.name, target)):
                link.round_trip_seconds = seconds

    def link(self, server: RemoteServer, target: Target | None = None) -> Link:
        """The way from `server` to `target`, by default the first."""
        key = (server.name, target or self._targets[0])
        if key not in self._links:
            self.commons.keyring.add_target(key[1])
            self._links[key] = Link(server.signer, key[1], self.room, len(self._links))
        return self._links[key]

    def room(self, room_id: str, version: int) -> Room:
        rooms = self.commons.rooms
        if room_id not in rooms:
            rooms[room_id] = Room(room_id, version, self._keep_events)
        return rooms[room_id]

    def close(self) -> None:
        for listener in self._listeners.values():
            listener.stop()
        for link in self._links.values():
            link.close()
        for port in self._ports:
            release_port(port)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

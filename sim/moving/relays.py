"""TCP relays that stand between two clusters, so that a test can cut or delay the link."""

import asyncio
import contextlib
from collections.abc import Sequence
from functools import partial
from typing import Self

_PIECE_BYTES = 1 << 16


class Relays:
    """One loopback port for each `host:port` given."""

    def __init__(self, destinations: Sequence[str]) -> None:
        self.addresses: list[str] = []
        self._destinations = destinations
        self._servers: list[asyncio.Server] = []
        self._writers: set[asyncio.StreamWriter] = set()
        self._is_cut = False
        self._flowing = asyncio.Event()
        self._flowing.set()

    def cut(self) -> None:
        """Drop what is in transit, and every later connection."""
        self._is_cut = True
        for writer in self._writers:
            writer.transport.abort()

    def hold(self) -> None:
        """Keep what is sent, and deliver it after `heal`, even if its sender has given up."""
        self._flowing.clear()

    def heal(self) -> None:
        self._is_cut = False
        self._flowing.set()

    async def __aenter__(self) -> Self:
        for destination in self._destinations:
            server = await asyncio.start_server(partial(self._join, destination), "127.0.0.1", 0)
            self._servers.append(server)
            self.addresses.append(f"127.0.0.1:{server.sockets[0].getsockname()[1]}")
        return self

    async def __aexit__(self, *_: object) -> None:
        self.heal()
        self.cut()
        for server in self._servers:
            server.close()
        while self._writers:
            await asyncio.sleep(0.01)

    async def _join(
        self, destination: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        host, _, port = destination.rpartition(":")
        with contextlib.closing(writer), contextlib.suppress(OSError):
            far_reader, far_writer = await asyncio.open_connection(host, int(port))
            await asyncio.gather(self._pass(reader, far_writer), self._pass(far_reader, writer))

    async def _pass(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self._writers.add(writer)
        with contextlib.closing(writer), contextlib.suppress(OSError):
            while not self._is_cut and (piece := await reader.read(_PIECE_BYTES)):
                await self._flowing.wait()
                writer.write(piece)
                await writer.drain()
        self._writers.discard(writer)

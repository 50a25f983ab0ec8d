"""A storage node's exchange, which is a native thread in its ledger's process.

Python decides whom it talks to. It follows the roster and the keys, dials and accepts, and hands
each socket over with the node that must be at its far end. See docs/developers/exchange.md.
"""

import _ssl
import asyncio
import contextlib
import logging
import os
import socket
import struct

from cairn.cluster.deployment.certificates import Credentials
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.deployment.live_credentials import LiveCredentials
from cairn.cluster.roster import NodeEntry
from cairn.native import exchange
from cairn.net.rpc.peers import CONNECT_TIMEOUT_S, listening_at, split_address
from cairn.node.exchange_joining import exchange_socket, node_number
from cairn.node.ports import bind_address
from cairn.runtime.tasks import Tasks
from cairn.storage.files import memory_file

logger = logging.getLogger(__name__)

TEND_INTERVAL_S = 0.5
TLS_LIBRARY = getattr(_ssl, "__file__", "libssl.so.3")
"""Python's module leads to the OpenSSL that it uses, unless both are built into the program."""

_CLAIM = struct.Struct("<QQ")
"""Who dials, and whom. It only says which certificate to expect in the handshake that follows."""
_WELCOME = b"\n"


class ExchangeHost:
    def __init__(
        self, home: Home, name: str, credentials: LiveCredentials, plugin: object = None
    ) -> None:
        self._home, self._name, self._credentials, self._plugin = home, name, credentials, plugin
        self._own = 0
        self._peers: dict[int, NodeEntry] = {}
        self._keys: Credentials | None = None
        self._dialing: dict[int, asyncio.Task[None]] = {}
        self._tasks = Tasks()
        self._is_ticking = False

    async def start(self, neighbour: str) -> None:
        """`neighbour` is any of the node's Unix sockets. Without an exchange, frames go direct."""
        charter = self._home.read_charter()
        if not (entry := charter.roster.find(self._name)):
            return  # It has just been removed.
        self._own = node_number(charter, entry)
        try:
            address = listening_at(bind_address(charter, entry.exchange_address))
            self._door = await asyncio.start_server(self._admit, *address)
            exchange.start(self._own, TLS_LIBRARY, self._plugin)
        except OSError as error:
            logger.warning("This node has no exchange, so it needs more CPU when busy: %s", error)
            return
        self._tasks.repeat(self._tend, TEND_INTERVAL_S)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path := exchange_socket(neighbour))
        door = socket.create_server(path, family=socket.AF_UNIX)
        self._tasks.repeat(lambda: _admit_processes(door), TEND_INTERVAL_S)

    async def _tend(self) -> None:
        if (keys := self._credentials()) is not self._keys:
            _use_keys(keys)
            self._keys = keys
        with contextlib.suppress(SetupError, OSError, ValueError):  # A file is being copied.
            charter = self._home.read_charter()
            self._peers = {node_number(charter, node): node for node in charter.roster.storage()}
            self._peers.pop(self._own, None)
        linked = exchange.linked_nodes()
        for node in linked - self._peers.keys():
            exchange.drop_link(node)
        self._dialing = {node: task for node, task in self._dialing.items() if not task.done()}
        for node in self._peers.keys() - linked - self._dialing.keys():
            if node < self._own:
                self._dialing[node] = self._tasks.spawn(self._dial(node, self._peers[node]))
        if bool(tick_ns := exchange.read_counts()["tick_ns"]) != self._is_ticking:
            self._is_ticking = bool(tick_ns)
            way = f"together, every {tick_ns / 1e6:g} ms" if tick_ns else "at once"
            logger.info("Messages to other nodes now leave %s", way)

    async def _dial(self, node: int, entry: NodeEntry) -> None:
        with contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                reader, writer = await asyncio.open_connection(
                    *split_address(entry.exchange_address)
                )
                with contextlib.closing(writer):
                    writer.write(_CLAIM.pack(self._own, node))
                    await reader.readexactly(len(_WELCOME))
                    exchange.adopt_link(_take_socket(writer).detach(), node, entry.host, True)

    async def _admit(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.closing(writer), contextlib.suppress(OSError, EOFError):
            async with asyncio.timeout(CONNECT_TIMEOUT_S):
                node, wanted = _CLAIM.unpack(await reader.readexactly(_CLAIM.size))
            if wanted == self._own and (entry := self._peers.get(node)):
                with _take_socket(writer) as taken:
                    taken.send(_WELCOME)
                    exchange.adopt_link(taken.detach(), node, entry.host, False)


def _take_socket(writer: asyncio.StreamWriter) -> socket.socket:
    """The loop reads no more from it."""
    if writer.is_closing():
        raise ConnectionResetError
    taken = socket.socket(fileno=os.dup(writer.get_extra_info("socket").fileno()))
    writer.transport.abort()
    return taken


def _use_keys(keys: Credentials) -> None:
    with memory_file(keys.authority) as trusted, memory_file(keys.certificate + keys.key) as own:
        exchange.use_keys(*(f"/proc/self/fd/{file.fileno()}" for file in (trusted, own)))


async def _admit_processes(door: socket.socket) -> None:
    door.setblocking(False)
    while True:
        line, _ = await asyncio.get_running_loop().sock_accept(door)
        exchange.adopt_line(line.detach())

"""`cairn up`: every node on this machine, behind one pair of ports.

The launcher lends its listening sockets to each node, also to one that is started by hand. Every
node accepts from every socket's queue, so a node that is dead or paused is simply passed over.
"""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import sys
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

import msgspec

from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.settings import Settings
from cairn.node.children import Child, Program, python_module
from cairn.node.directories import NodeDirectory, RunDirectory
from cairn.node.ports import Lane
from cairn.node.settings import MAX_WORKERS, UpSettings
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

STOP_AT_ONCE = signal.SIGINT
"""Stops a node without draining it, which is pointless when the others are stopping too."""
STOP_PATIENCE_S = 8.0
TEND_INTERVAL_S = 0.3
RESTART_DELAY_S = 1.0
_SOCKET = "launcher"


class Terms(msgspec.Struct, frozen=True):
    settings: dict[str, Any]
    working_directory: str
    """What relative paths in the settings start from."""
    has_workers: bool = True
    """Otherwise the nodes run only the log and the vault, so nothing is served or sent."""


@dataclass(frozen=True, slots=True)
class Loan:
    terms: Terms
    lanes: list[Lane]
    line: socket.socket
    """Becomes readable when the launcher ends."""


def borrow(home: Home) -> Loan | None:
    """None if no launcher is running."""
    run = RunDirectory(home.path)
    if run.holder() is None:
        return None
    line = socket.socket(socket.AF_UNIX)
    try:
        line.connect(run.socket_path(_SOCKET))
        _, descriptors, _, _ = socket.recv_fds(line, 1, 2 * MAX_WORKERS)
        with line.makefile("rb") as stream:
            terms = msgspec.json.decode(stream.readline(), type=Terms)
    except (OSError, ValueError, msgspec.DecodeError) as error:
        raise SetupError(f"The cairn up of {home.path} is starting or stopping.") from error
    sockets = [socket.socket(fileno=descriptor) for descriptor in descriptors]
    return Loan(terms, list(map(Lane, sockets[::2], sockets[1::2])), line)


class Launcher:
    """The caller has claimed the home's run directory."""

    def __init__(
        self, home: Home, settings: Settings, lanes: list[Lane], has_workers: bool = True
    ) -> None:
        self._has_workers = has_workers
        self._home = home
        self._settings = settings
        self._lanes = lanes
        self._nodes: dict[str, Child] = {}
        self._started: set[tuple[str, str, int]] = set()
        self._awaited: set[str] = set()
        """The nodes that run, or whose end has yet to be judged."""
        self._due: dict[str, float] = {}
        self._tasks = Tasks()
        self._is_stopping = asyncio.Event()
        self._failed: set[str] | None = set()
        """The nodes that have ended with an error. None once the cluster has been ready."""
        self._failure = ""

    async def run(self, starting: Coroutine[Any, Any, None]) -> None:
        """`starting` returns once the cluster is ready."""
        loop = asyncio.get_running_loop()
        for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            loop.add_signal_handler(number, self._is_stopping.set)
        path = RunDirectory(self._home.path).socket_path(_SOCKET)
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
        with socket.create_server(path, family=socket.AF_UNIX) as door:
            door.setblocking(False)
            self._tasks.repeat(lambda: self._lend(door), 0)
            self._tasks.repeat(self._start_nodes, TEND_INTERVAL_S)
            self._tasks.spawn(self._await_start(starting))
            await self._is_stopping.wait()
            self._tasks.cancel()
        await asyncio.gather(*[n.stop(STOP_PATIENCE_S, STOP_AT_ONCE) for n in self._nodes.values()])
        if self._failure:
            raise SetupError(self._failure)

    async def _await_start(self, starting: Coroutine[Any, Any, None]) -> None:
        try:
            await starting
        except Exception as error:
            self._give_up(f"The cluster could not start: {error!r}")
            raise
        self._failed = None

    def stop(self) -> None:
        self._is_stopping.set()

    def _give_up(self, reason: str) -> None:
        self._failure = self._failure or reason
        self._is_stopping.set()

    async def _lend(self, door: socket.socket) -> None:
        line, _ = await asyncio.get_running_loop().sock_accept(door)
        self._tasks.spawn(self._keep_line(line))

    async def _keep_line(self, line: socket.socket) -> None:
        loop = asyncio.get_running_loop()
        terms = Terms(dict(self._settings.tables), os.getcwd(), self._has_workers)
        with line, contextlib.suppress(OSError):
            socket.send_fds(line, [b"\0"], [each.fileno() for lane in self._lanes for each in lane])
            await loop.sock_sendall(line, msgspec.json.encode(terms) + b"\n")
            await loop.sock_recv(line, 1)

    async def _start_nodes(self) -> None:
        """Start each node that is new or replaced, and, if so set, each that has died."""
        restarts = self._settings.of(UpSettings).restart_nodes
        nodes = self._home.read_charter().roster.startable()
        # A node that is added may take the name and address of one that was removed.
        self._started &= {(node.name, node.host, node.generation) for node in nodes}
        for node in () if self._is_stopping.is_set() else nodes:
            if node.name in self._awaited or NodeDirectory(self._home, node.name).run.holder():
                self._due[node.name] = monotonic_s() + RESTART_DELAY_S
                continue
            is_new = (node.name, node.host, node.generation) not in self._started
            if is_new or (restarts and monotonic_s() > self._due.get(node.name, 0.0)):
                self._started.add((node.name, node.host, node.generation))
                self._awaited.add(node.name)
                self._tasks.spawn(self._run_node(node.name))

    async def _run_node(self, name: str) -> None:
        command = [*python_module("cairn.node.start"), str(self._home.path), name]
        # In our session, all nodes together would get the share of one that is started by hand.
        child = self._nodes[name] = Child(Program(name, command, leads_session=True), _echo)
        try:
            code = await child.launch()
        except Exception as error:
            logger.warning("%s could not be started: %r", name, error)
            code = 1
        self._awaited.discard(name)
        logger.warning("%s ended with code %d", name, code)
        if code == os.EX_DATAERR:
            self._give_up("This release cannot read the data, and has left it as it was.")
        elif code > 0 and self._failed is not None:
            self._failed.add(name)
            if self._failed >= {node.name for node in self._home.read_charter().roster.nodes}:
                self._give_up("No node could start. The reason is above.")


async def run_with_storage(home: Home, work: Callable[[], Coroutine[Any, Any, None]]) -> None:
    """Run the log and the vault of a stopped cluster on this machine, until `work` ends."""
    RunDirectory(home.path).claim()
    launcher = Launcher(home, Settings({}), [], has_workers=False)
    working = asyncio.create_task(work())
    working.add_done_callback(lambda _: launcher.stop())

    async def wait() -> None:
        await asyncio.wait([working])

    try:
        await launcher.run(wait())
    finally:
        is_unfinished = working.cancel()
        await wait()
    if is_unfinished:
        raise SetupError("Interrupted. Run the same command again to finish.")
    working.result()


def _echo(_node: str, line: bytes) -> None:
    with contextlib.suppress(OSError):
        sys.stderr.buffer.write(line + b"\n")
        sys.stderr.buffer.flush()

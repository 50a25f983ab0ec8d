"""What a supervisor tells a worker, and what every worker does to start."""

import asyncio
import gc
import os
import signal
import sys
from collections.abc import Callable, Coroutine
from pathlib import Path
from typing import Any

import msgspec
import uvloop

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.home import Home, SetupError
from cairn.cluster.front_roles import Role
from cairn.cluster.settings import Settings
from cairn.node.exchange_joining import join_exchange
from cairn.node.features import load_features
from cairn.node.process_logs import start_logging
from cairn.node.settings import ProcessSettings
from cairn.runtime import spare_memory
from cairn.runtime.tasks import Tasks

REFRESH_INTERVAL_S = 0.5
GC_THRESHOLDS = (50_000, 20, 100)
"""Almost everything is freed by reference counts, and the defaults keep walking the caches."""
DRAIN_SIGNAL = signal.SIGUSR1
"""Asks a worker to hand over its work and end. SIGTERM is left to the supervisor."""
STOP_SIGNAL = signal.SIGUSR2


class Assignment(msgspec.Struct, frozen=True):
    home: str
    node: str
    name: str
    settings: dict[str, Any]
    supervisor_socket: str
    shard_sockets: list[str]
    """Those of the node's shard workers that always run."""
    spare_sockets: list[str]
    index: int
    role: Role = Role.ALL
    plain_listeners: list[int] = []
    tls_listeners: list[int] = []
    tls_files: list[str] = []

    def access(self) -> Access:
        return Access(Home(Path(self.home)), self.node, self.supervisor_socket)


class Stopping:
    def __init__(self) -> None:
        self.is_requested = asyncio.Event()
        self.is_gentle = False
        loop = asyncio.get_running_loop()
        loop.add_signal_handler(DRAIN_SIGNAL, self._request, True)
        loop.add_signal_handler(STOP_SIGNAL, self._request, False)

    def _request(self, is_gentle: bool) -> None:
        self.is_gentle = is_gentle
        self.is_requested.set()


def run_worker(serve: Callable[[Assignment], Coroutine[Any, Any, None]]) -> None:
    # A terminal or a service manager signals the whole group, but the order of stopping matters.
    for number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(number, signal.SIG_IGN)
    gc.disable()
    assignment = msgspec.json.decode(sys.stdin.buffer.read(), type=Assignment)
    processes = Settings(assignment.settings).of(ProcessSettings)
    start_logging(assignment.name, processes.log_level)
    load_features()
    gc.freeze()
    gc.set_threshold(*GC_THRESHOLDS)
    gc.enable()

    async def run() -> None:
        tasks = Tasks()
        tasks.repeat(spare_memory.Fitter().fit_classes, spare_memory.INTERVAL_S)
        charter = Home(Path(assignment.home)).read_charter()
        tick_ms = processes.exchange_tick_ms
        join_exchange(charter, assignment.node, assignment.supervisor_socket, tick_ms)
        await serve(assignment)

    # Native threads may still call into the interpreter, so it is not taken apart.
    try:
        uvloop.new_event_loop().run_until_complete(run())
    except SetupError as error:
        print(error, file=sys.stderr, flush=True)
        os._exit(1)
    os._exit(0)


def announce_serving() -> None:
    print("serving", flush=True)

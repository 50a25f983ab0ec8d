"""A node's shard workers and fronts, as its supervisor sees them."""

import asyncio
import itertools
import logging
import shutil
import signal
from collections.abc import Callable, Sequence
from functools import partial
from typing import Any

import msgspec

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.certificates import self_signed
from cairn.cluster.deployment.home import write_whole
from cairn.cluster.front_roles import Role, numbers_with, role_of
from cairn.cluster.ownership.viewing import current_view
from cairn.cluster.settings import Settings
from cairn.node.assignment import DRAIN_SIGNAL, STOP_SIGNAL, Assignment
from cairn.node.children import Child, Program, python_module
from cairn.node.directories import NodeDirectory
from cairn.node.forked import fork_together
from cairn.node.ports import Lane, share_of
from cairn.node.settings import ProcessSettings, TlsSettings
from cairn.node.sizing import WorkerCounts, memory_warning
from cairn.node.spare_workers import SpareWorkers
from cairn.protocol.identifiers import split_server_name
from cairn.runtime.clock import monotonic_s
from cairn.runtime.tasks import Tasks

logger = logging.getLogger(__name__)

EXIT_PATIENCE_S = 6.0
SPARES_INTERVAL_S = 1.0
_NATIVE_CRASHES = (signal.SIGSEGV, signal.SIGBUS, signal.SIGABRT)
_ENVIRONMENT = {
    "GRPC_VERBOSITY": "NONE",
    "MALLOC_ARENA_MAX": "2",
    # Left alone, glibc raises these until every freed blob leaves a hole in the heap.
    "MALLOC_MMAP_THRESHOLD_": str(512 << 10),
    "MALLOC_TRIM_THRESHOLD_": str(4 << 20),
}


class Workers:
    def __init__(
        self,
        access: Access,
        directory: NodeDirectory,
        settings: Settings,
        counts: WorkerCounts,
        ports: Sequence[tuple[Role, Sequence[Lane]]],
        on_line: Callable[[str, bytes], None],
    ) -> None:
        self._settings = settings.of(ProcessSettings)
        self._directory = directory
        self._on_line = on_line
        self._ports = ports
        self._tasks = Tasks()
        if warning := memory_warning(access.charter, counts):
            logger.warning("%s", warning)
        standing = counts.shard_workers - counts.spare_shard_workers
        _drop_unused_engines(directory, standing)
        paths = [directory.run.socket_path(f"shards{n}") for n in range(counts.shard_workers)]
        self._shard_sockets = sockets = [f"unix:{path}" for path in paths]
        self._common: dict[str, Any] = {
            "home": str(access.home.path),
            "node": access.node,
            "settings": settings.tables,
            "supervisor_socket": access.address_of(access.entry()),
            "shard_sockets": sockets[:standing],
            "spare_sockets": sockets[standing:],
        }
        self._tls_files = _tls_files(access, directory, settings.of(TlsSettings))
        self.shard_workers = [self._child("shard", n) for n in range(standing)]
        """Those that always run."""
        self._spares: list[Child] = []
        self._most_spares, self._spare_rule = counts.spare_shard_workers, SpareWorkers(access.node)
        self._sizing = Tasks()
        self._node, self._dialer = access.node, access.dialer
        self.fronts = [self._front(n, counts.fronts) for n in range(counts.fronts)]

    @property
    def is_serving(self) -> bool:
        return all(child.is_serving for child in (*self.shard_workers, *self.fronts))

    def start(self) -> None:
        forked = iter(fork_together([child.program for child in self.shard_workers + self.fronts]))
        for index, child in enumerate(self.shard_workers):
            self._tasks.spawn(child.keep_running(partial(self._after_exit, index), next(forked)))
        for child in self.fronts:
            self._tasks.spawn(child.keep_running(first=next(forked)))
        if self._most_spares:
            self._sizing.repeat(self._review_spares, SPARES_INTERVAL_S)

    async def stop(self, *, is_gentle: bool, has_drained: bool) -> None:
        """Fronts go first, since their open requests may need this node's shards."""
        for lane in itertools.chain(*(lanes for _, lanes in self._ports)):
            lane.plain.close()
            lane.tls.close()
        request = DRAIN_SIGNAL if is_gentle else STOP_SIGNAL
        await asyncio.gather(*[child.stop(EXIT_PATIENCE_S, request) for child in self.fronts])
        await self._stop_shard_workers(is_gentle=is_gentle and not has_drained)

    async def retire_shard_workers(self) -> None:
        await self._stop_shard_workers(is_gentle=True)
        self.shard_workers = []

    async def _stop_shard_workers(self, *, is_gentle: bool) -> None:
        request = DRAIN_SIGNAL if is_gentle else STOP_SIGNAL
        patience_s = EXIT_PATIENCE_S + (self._settings.drain_timeout if is_gentle else 0)
        self._sizing.cancel()
        children = (*self.shard_workers, *self._spares)
        await asyncio.gather(*[child.stop(patience_s, request) for child in children])

    async def _review_spares(self) -> None:
        view = await self._dialer.call(self._shard_sockets[0], current_view, "", [], False)
        change = self._spare_rule.change(view, monotonic_s())
        index = len(self.shard_workers) + len(self._spares)
        # One that has yet to join has changed nothing in the view.
        have_joined = all(f"{self._node}/{c.program.name}" in view.workers for c in self._spares)
        if change > 0 and have_joined and len(self._spares) < self._most_spares:
            logger.info("The shard workers are busy. Starting shard%d.", index)
            self._spares.append(child := self._child("shard", index))
            self._tasks.spawn(child.keep_running(partial(self._after_exit, index)))
        elif change < 0 and self._spares:
            logger.info("The shard workers have time to spare. Stopping shard%d.", index - 1)
            patience_s = EXIT_PATIENCE_S + self._settings.drain_timeout
            await self._spares[-1].stop(patience_s, DRAIN_SIGNAL)
            self._spares.pop()
            self._spare_rule = SpareWorkers(self._node)
            await asyncio.to_thread(_drop_unused_engines, self._directory, index - 1)

    def _after_exit(self, index: int, code: int) -> None:
        if -code in _NATIVE_CRASHES:
            # Damaged files can crash an engine before it notices them, and it is only a cache.
            shutil.rmtree(self._directory.engines / str(index), ignore_errors=True)

    def _front(self, index: int, count: int) -> Child:
        lanes: list[Lane] = []
        for role, port in self._ports:
            if index in (takers := numbers_with(role, count)):
                lanes += share_of(port, takers.index(index), len(takers))
        return self._child(
            "front",
            index,
            role=role_of(index, count),
            plain_listeners=[lane.plain.fileno() for lane in lanes],
            tls_listeners=[lane.tls.fileno() for lane in lanes],
            tls_files=self._tls_files,
        )

    def _child(self, kind: str, index: int, **ports: Any) -> Child:
        assignment = Assignment(name=f"{kind}{index}", index=index, **self._common, **ports)
        program = Program(
            assignment.name,
            python_module(f"cairn.node.{kind}_worker"),
            msgspec.json.encode(assignment),
            (*assignment.plain_listeners, *assignment.tls_listeners),
            _ENVIRONMENT,
        )
        return Child(program, self._on_line)


def _drop_unused_engines(directory: NodeDirectory, count: int) -> None:
    """An engine is only a cache, so that of a worker that no longer runs is waste."""
    for engine in directory.engines.glob("[0-9]*"):
        if int(engine.name) >= count:
            shutil.rmtree(engine)


def _tls_files(access: Access, directory: NodeDirectory, tls: TlsSettings) -> list[str]:
    if tls.certificate:
        return [tls.certificate, tls.key]
    host, _ = split_server_name(access.charter.server_name)
    file = directory.run.path / "self-signed.pem"
    write_whole(file, self_signed(host, access.entry().host))
    return [str(file), str(file)]

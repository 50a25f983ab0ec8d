"""A node's ledger, as its supervisor sees it: a child process that runs `ledger_worker`.

Writers call the child. Fences come through the supervisor, so that a new owner can tell a node
whose ledger is down from a node that it cannot reach. A child that dies or freezes is started
again with a new boot, exactly as if the node had restarted.
"""

import logging
import signal
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec
from msgspec import Raw

from cairn.cluster.commit.ensembles import RELEASE_INTERVAL_S, read_heads
from cairn.cluster.commit.ledger_service import NO_LEDGER, fence
from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances
from cairn.net.rpc.connection import Connection
from cairn.net.rpc.peers import Server
from cairn.node import ledger_worker
from cairn.node.children import Child, Program, python_module
from cairn.node.directories import NodeDirectory
from cairn.node.ports import bind_address
from cairn.protocol.errors import MatrixError
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.runtime.tasks import Tasks
from cairn.storage.ledger_files import check_format

logger = logging.getLogger(__name__)

MOST_LEDGER_BYTES = 96 << 20
"""Of records that wait for the vault. One shard's must fit in one message."""
RETRY_S = 0.1
FENCE_PATIENCE_S = 10.0
"""Time enough to replace a frozen child, whose files may have a record's only copy."""
RELEASE_AGAIN_S = 10.0
"""While no head moves, only a record that came late can be released. Asking whether anything may
be erased costs a message to every member of etcd."""
STARTING_ROUNDS = 60
"""A child that has not begun to answer after this many rounds is taken to be frozen."""


class LedgerProcess:
    def __init__(
        self,
        access: Access,
        directory: NodeDirectory,
        on_line: Callable[[str, bytes], None],
        is_offered: Callable[[], bool],
        before_erasing: Callable[[], Awaitable[None]],
    ) -> None:
        check_format(directory.ledger)
        charter, entry = access.charter, access.entry()
        self._access = access
        self._is_offered = is_offered
        self._before_erasing = before_erasing
        self._address = access.ledger_of(entry)
        assignment = ledger_worker.LedgerAssignment(
            home=str(access.home.path),
            directory=str(directory.ledger),
            crowded_bytes=min(allowances(charter).log // 4, MOST_LEDGER_BYTES),
            node=entry.name,
            host=entry.host,
            address=bind_address(charter, entry.ledger_address),
            local_address=self._address,
        )
        command = python_module(ledger_worker.__name__)
        self._child = Child(Program("ledger", command, msgspec.json.encode(assignment)), on_line)
        self._tasks = Tasks()
        self.is_down = False
        """A child has ended or frozen, and none has answered since."""
        self._was_offered = self._has_records = self._has_given_up = False
        self._unanswered_rounds = 0
        self._released: dict[int, int] = {}
        self._release_again_at = 0.0

    def start(self, server: Server) -> None:
        server.handlers[fence.name] = self._on_fence
        self._tasks.spawn(self._child.keep_running(self._note_exit))
        self._tasks.repeat(self._tend, RELEASE_INTERVAL_S)
        self._tasks.repeat(self._release, RELEASE_INTERVAL_S)

    async def stop(self) -> None:
        self._tasks.cancel()
        await self._child.stop(0, signal.SIGKILL)

    async def draw_boot(self) -> None:
        """Return once no writer knows the ledger's boot."""
        if self._was_offered:
            try:
                await self._access.dialer.call(self._address, ledger_worker.draw_boot)
            except (Unavailable, MatrixError):
                self._child.send(signal.SIGKILL)

    def _note_exit(self, code: int) -> None:
        """A child that was killed is soon back. One that ended by itself could not start."""
        self.is_down, self._has_given_up, self._unanswered_rounds = True, code > 0, 0

    async def _tend(self) -> None:
        self._was_offered |= (is_offered := self._is_offered())
        dialer, was_serving = self._access.dialer, self._child.is_serving
        try:
            self._has_records = await dialer.call(self._address, ledger_worker.tend, is_offered)
            self.is_down, self._has_given_up, self._unanswered_rounds = False, False, 0
        except Unavailable:
            self._unanswered_rounds += 1
            if was_serving or self._unanswered_rounds > STARTING_ROUNDS:
                logger.warning("The ledger does not answer")
                self.is_down, self._unanswered_rounds = True, 0
                self._child.send(signal.SIGKILL)

    async def _release(self) -> None:
        if self._has_records and self._is_offered():
            heads = await read_heads(self._access.log)
            if heads != self._released or monotonic_s() > self._release_again_at:
                await self._before_erasing()
                await self._access.dialer.call(self._address, ledger_worker.release, heads)
                rest_s = RELEASE_AGAIN_S if heads == self._released else 0
                self._released, self._release_again_at = heads, monotonic_s() + rest_s

    def _on_fence(self, caller: Connection, number: int, body: Raw) -> None:
        self._tasks.spawn(self._pass_fence_on(caller, number, body))

    async def _pass_fence_on(self, caller: Connection, number: int, body: Raw) -> None:
        try:
            testimony = await persist(partial(self._fence, body), RETRY_S, FENCE_PATIENCE_S)
            caller.reply(number, testimony)
        except (Unavailable, MatrixError):
            caller.refuse(number, _no_ledger())

    async def _fence(self, body: Raw) -> Raw:
        try:
            connection = await self._access.dialer.connect(self._address)
            return await connection.call(fence.name, body)
        except Unavailable as error:
            if self._has_given_up:
                raise _no_ledger() from error
            raise


def _no_ledger() -> MatrixError:
    return MatrixError(503, NO_LEDGER, "The node's ledger does not answer")

"""A supervisor's part in draining its node: passing on the log's lead, and telling what is left."""

import asyncio
import logging
from contextlib import suppress

import msgspec

from cairn.cluster.commit.ensembles import read_ensembles
from cairn.cluster.deployment.access import Access
from cairn.cluster.directory import DRAINED_KEY, VIEW_SPAN, View, parse_drained, parse_view
from cairn.cluster.ownership.viewing import FRONT_TIMEOUT_S
from cairn.net.rpc.peers import remote
from cairn.node.drain.marks import is_mark_of, new_mark, read_marks, remove_mark, set_mark
from cairn.node.log_parts import LogPart
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.runtime.retrying import persist
from cairn.storage.log import single

logger = logging.getLogger(__name__)

TEND_INTERVAL_S = 0.5
POLL_S = 0.2
LOG_PATIENCE_S = 3.0
"""A node that is stopping waits no longer for a log that does not answer."""


class Progress(msgspec.Struct, frozen=True):
    is_marked: bool = False
    has_heirs: bool = False
    """Some other node can take its work."""
    left: list[str] = []
    """What the node has yet to hand over, in words."""

    @property
    def state(self) -> str:
        if not self.is_marked:
            return ""
        return "drained" if self.has_heirs and not self.left else "draining"


class Drainer:
    def __init__(self, access: Access, log_part: LogPart, run_id: str) -> None:
        self.progress = Progress()
        self.emptied_fronts: dict[str, str] = {}
        """The mark for which each of the node's fronts has let its clients go."""
        self._access = access
        self._name = access.node
        self._log_part = log_part
        self._run_id = run_id
        self._started_at = monotonic_s()
        self._turn = asyncio.Lock()

    async def tend(self) -> None:
        (rows,) = await self._access.log.glance([single(DRAINED_KEY)])
        if self.progress.is_marked or (rows and self._name in parse_drained(rows[0][1])):
            await self.advance()

    async def advance(self) -> Progress:
        async with self._turn:
            view = parse_view((await self._access.log.read([VIEW_SPAN]))[0])
            if is_mark_of(view.drained.get(self._name), self._run_id):
                has_heirs = view.is_drained(self._name)
                progress = Progress(True, has_heirs, await self._left(view) if has_heirs else [])
            else:
                progress = Progress()
                if self._name in view.drained and not self._may_list_ended_fronts(view):
                    await remove_mark(self._access.log, self._name, unless_of_run=self._run_id)
            if progress.state != self.progress.state:
                logger.info("This node is %s", progress.state or "back in service")
            self.progress = progress
            return progress

    async def drain_to_stop(self, patience_s: float) -> bool:
        """A stop cannot be refused. False if the log did not answer."""

        async def step() -> Progress:
            marks = await read_marks(log := self._access.log)
            if not is_mark_of(marks.get(self._name), self._run_id):
                await set_mark(log, marks, self._name, new_mark(self._run_id))
            return await self.advance()

        with suppress(TimeoutError):
            async with asyncio.timeout(patience_s):
                while True:
                    try:
                        progress = await asyncio.wait_for(persist(step, POLL_S), LOG_PATIENCE_S)
                    except (TimeoutError, Unavailable):
                        return False
                    if progress.is_marked and not progress.left:
                        return True
                    await asyncio.sleep(POLL_S)
        left = ", ".join(self.progress.left) or "everything"
        logger.warning("processes.drain_timeout is over. Not handed over: %s", left)
        return True

    async def finish(self) -> None:
        """Call once the workers have ended. If all nodes stop, marks would skew the next plan."""
        if self.progress.is_marked and not self.progress.has_heirs:
            with suppress(TimeoutError, Unavailable):
                await asyncio.wait_for(remove_mark(self._access.log, self._name), LOG_PATIENCE_S)

    def _may_list_ended_fronts(self, view: View) -> bool:
        """Without the mark, those of the last run would be given work again."""
        return bool(self._fronts_in(view)) and monotonic_s() < self._started_at + FRONT_TIMEOUT_S

    def _fronts_in(self, view: View) -> list[str]:
        return [front for front in view.fronts() if front.startswith(f"{self._name}/")]

    async def _left(self, view: View) -> list[str]:
        own = {name: worker for name, worker in view.workers.items() if worker.node == self._name}
        shards = {index for worker in own.values() for index in worker.serving}
        if view.seal is None:
            shards.update(index for index, seat in enumerate(view.plan) if seat.owner in own)
        heirs = sorted(view.answering_nodes() - view.drained.keys())
        left = [f"{len(shards)} of its shards"] if shards else []
        if len(heirs) > len(self._access.ledgers()) // 2:
            ensembles = await read_ensembles(self._access.log)
            if any(self._name in ensemble.members for ensemble in ensembles.values()):
                left.append("its ledger's work")
        # Last, as the log pauses while its lead changes, and replies wait for the steps above.
        is_leading = any(worker.is_beside_leader for worker in own.values())
        if (not left and await self._log_part.pass_on_lead(heirs)) or is_leading:
            left.append("the lead of the log")
        mark = view.drained[self._name]
        if any(self.emptied_fronts.get(front) != mark for front in self._fronts_in(view)):
            left.append("its clients")
        return left


@remote("node.advance_drain")
async def advance_drain(drainer: Drainer) -> Progress:
    return await drainer.advance()


@remote("node.note_clients_gone")
async def note_clients_gone(drainer: Drainer, front: str, mark: str) -> None:
    drainer.emptied_fronts[front] = mark

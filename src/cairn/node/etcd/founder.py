"""Founding the log's next generation, which falls to the node with the most advanced copy.

1. Every node that answers ends its member, reports its copy, and gives a ticket.
2. `recovery.decide` judges those reports. A majority has stopped, so the old log takes no write.
3. Each of those nodes spends its ticket, stores the generation's number, and starts a new member.
   A restart, a join or another founder's call voids a ticket, since the report may then be old.
4. Once *every* ticket is spent, the founder loads its rows, and then the row that opens the log.
"""

import asyncio
import contextlib
import itertools
import logging
import math
import secrets
from collections.abc import Iterator, Mapping, Sequence

from cairn.cluster.commit.ensembles import written_off
from cairn.cluster.deployment.access import Access
from cairn.cluster.roster import NodeEntry
from cairn.node.etcd import standing as calls
from cairn.node.etcd.control import Control
from cairn.node.etcd.copy_files import generation_row
from cairn.node.etcd.own_copy import OwnCopy
from cairn.node.etcd.recovery import (
    Found,
    Generation,
    Testimony,
    Wait,
    decide,
    excuse,
    never_seated,
    next_generation,
    quorum,
)
from cairn.node.etcd.standing import Founding, ask_each
from cairn.node.set_aside import DECLARATIONS_KEY, Declaration, with_declarations
from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable
from cairn.storage.engine import Row
from cairn.storage.log import Change
from cairn.storage.logs.etcd_requests import OPEN_KEY

logger = logging.getLogger(__name__)

ANSWER_TIMEOUT_S = 60.0
"""For a node to read its copy or start its member, and for the new members to take one write."""
POLL_S = 0.1
FAILURE_REST_S = 5.0
LOSS_DECLARED_S = 10.0
"""`cairn node lost` repeats itself until the log is back, so the word need not be kept."""
CHUNK_BYTES, CHUNK_ROWS = 1 << 20, 1024


class Founder:
    def __init__(self, access: Access, copy: OwnCopy, force_after_s: float) -> None:
        """`force_after_s` is the setting `start.wait`, and zero means never."""
        self.is_founding = False
        self._access = access
        self._copy = copy
        self._force_after_s = force_after_s or math.inf
        self._force_at: float | None = None
        self._seat_count = 0
        self._declared: tuple[list[Declaration], float] = ([], 0.0)
        self._failure: tuple[str, float] = ("", 0.0)
        self._last_outcome: Found | Wait | None = None

    def declare_lost(self, declarations: list[Declaration]) -> None:
        self._declared = declarations, monotonic_s() + LOSS_DECLARED_S

    def note_leader(self) -> None:
        self._force_at = None

    async def recover(self, witnesses: Sequence[NodeEntry]) -> None:
        """Return once this node has opened a generation, or say why not with `Unavailable`."""
        if monotonic_s() < self._failure[1]:
            raise Unavailable(self._failure[0])
        call = self._access.dialer.call
        heard = await ask_each(witnesses, lambda at: call(at, calls.testimony), ANSWER_TIMEOUT_S)
        self._note_wait(heard)
        self._judge(heard, lost := self._lost())
        self.is_founding = True
        try:
            await self._found([node for node in witnesses if node.name in heard], lost)
        finally:
            self.is_founding = False

    def _note_wait(self, heard: Mapping[str, Testimony]) -> None:
        """`start.wait` counts only the time for which a forced start has been possible."""
        names = [node.name for node in self._access.charter.roster.storage()]
        if isinstance(decide(names, heard, lost=names), Wait):
            self._force_at = None
        elif self._force_at is None:
            self._force_at = monotonic_s() + self._force_after_s

    def _lost(self) -> list[Declaration]:
        """The nodes that may be given up if they are silent."""
        if self._force_at is not None and monotonic_s() >= self._force_at:
            nodes, command = self._access.charter.roster.storage(), secrets.token_hex(8)
            return [Declaration(node.name, node.generation, command) for node in nodes]
        return self._declared[0] if monotonic_s() < self._declared[1] else []

    def _members(self, heard: Mapping[str, Testimony], lost: list[Declaration]) -> list[NodeEntry]:
        """Of the next generation. A lost node that has never run must not cost it its quorum."""
        nodes = self._access.charter.roster.storage()
        if len(heard) >= quorum(len(nodes)):
            return nodes
        left_out = never_seated([node.name for node in nodes], heard, [each.node for each in lost])
        return [node for node in nodes if node.name not in left_out]

    def _judge(self, heard: Mapping[str, Testimony], lost: list[Declaration]) -> Found:
        names = [node.name for node in self._members(heard, lost)]
        if not heard.keys() <= set(names):
            raise Unavailable("learning of changes to the cluster")
        plan = decide(names, heard, [each.node for each in lost])
        previous, self._last_outcome = self._last_outcome, plan
        if isinstance(plan, Wait):
            raise Unavailable(excuse(plan, previous))
        if plan.node != self._access.node:
            trouble = (own := heard.get(self._access.node)) and own.trouble
            reason = f", as {trouble}" if trouble else ""
            raise Unavailable(f"waiting for others to start the log{reason}")
        is_short = len(names) < len(self._access.charter.roster.storage())
        return Found(plan.node, plan.is_forced or is_short)

    async def _found(self, witnesses: list[NodeEntry], lost: list[Declaration]) -> None:
        call = self._access.dialer.call
        tickets = await ask_each(witnesses, lambda at: call(at, calls.end_member), ANSWER_TIMEOUT_S)
        heard = {name: ticket.testimony for name, ticket in tickets.items()}
        plan, nodes = self._judge(heard, lost), self._members(heard, lost)
        witnesses = [node for node in witnesses if node.name in heard]
        generation = next_generation(heard.values(), secrets.token_hex(8), plan.is_forced)
        given_up = [each for each in lost if plan.is_forced and each.node not in heard]
        logger.info("Starting generation %d of the log from this node's copy", generation.number)
        if names := [each.node for each in given_up]:
            logger.warning("Forcing the log to start without %s", ", ".join(names))

        rows = dict((await self._copy.confirmed(witnesses)).rows)
        rows.update(written_off(rows.items(), names))
        stored = [each for ticket in tickets.values() for each in ticket.declarations]
        if given_up or stored:
            rows[DECLARATIONS_KEY] = with_declarations(
                rows.get(DECLARATIONS_KEY), given_up + stored
            )
        peers = {node.name: node.log_peer_address for node in nodes}
        founding = Founding(generation, peers, rows.get(DECLARATIONS_KEY))
        numbers = {node.address(): tickets[node.name].number for node in witnesses}
        spent = await ask_each(
            witnesses, lambda at: call(at, calls.begin, numbers[at], founding), ANSWER_TIMEOUT_S
        )
        if sum(spent.values()) < len(witnesses):
            raise Unavailable("waiting for the others to agree")
        self._seat_count = len(nodes)
        await self._load(generation, rows, witnesses)

    async def _load(
        self, generation: Generation, rows: dict[bytes, bytes], witnesses: list[NodeEntry]
    ) -> None:
        """The guards keep a delayed write out of an open generation, and out of any other."""
        guards = [generation_row(generation), (OPEN_KEY, None)]
        nodes = sorted(witnesses, key=lambda node: node.name != self._access.node)
        controls = [Control(node.log_address, self._access.credentials) for node in nodes]
        turns = itertools.cycle(controls)
        control = next(turns)
        try:
            for chunk in [*_chunks(rows), [(OPEN_KEY, b"")]]:
                deadline = monotonic_s() + ANSWER_TIMEOUT_S
                while not await _try_loading(control, Change(guards, chunk)):
                    if await self._is_open(generation, witnesses, deadline):
                        return
                    control = next(turns)
            # Until a member says that it has a leader, the others would found yet another.
            while not await self._is_open(generation, witnesses, deadline):
                pass
        finally:
            for control in controls:
                await control.close()

    async def _is_open(
        self, generation: Generation, witnesses: list[NodeEntry], deadline: float
    ) -> bool:
        """Whether the log serves. Raises `Unavailable` if this generation never will."""
        await asyncio.sleep(POLL_S)
        heard = await ask_each(witnesses, lambda at: self._access.dialer.call(at, calls.standing))
        if any(each.has_leader for each in heard.values()):
            return True
        outside = {name: each for name, each in heard.items() if each.generation != generation}
        if len(witnesses) - len(outside) < quorum(self._seat_count):
            found = [f"on {name}, {its.failure}" for name, its in outside.items() if its.failure]
            reason = "; ".join(["too few members of the log have started", *sorted(found)])
            self._failure = reason, monotonic_s() + (FAILURE_REST_S if found else 0)
            raise Unavailable(reason)
        if monotonic_s() > deadline:
            raise Unavailable("the log did not start in time")
        return False


async def _try_loading(control: Control, change: Change) -> bool:
    with contextlib.suppress(Unavailable):
        return await control.commit(change, is_loading=True)
    return False


def _chunks(rows: Mapping[bytes, bytes]) -> Iterator[list[Row]]:
    chunk: list[Row] = []
    size = 0
    for key, value in rows.items():
        if chunk and (size + len(value) > CHUNK_BYTES or len(chunk) == CHUNK_ROWS):
            yield chunk
            chunk, size = [], 0
        chunk.append((key, value))
        size += len(key) + len(value)
    if chunk:
        yield chunk

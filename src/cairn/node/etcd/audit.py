"""Comparing this node's database of etcd with the others'.

Readers are safe without this, as they ask two members. But a damaged member misjudges guards, and
a damaged leader would give its database to each joiner, until the damage had a majority.
"""

import asyncio
import operator
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path
from typing import Any

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.roster import ROSTER_KEY
from cairn.cluster.ownership.directory import RECORD_SPAN
from cairn.node.etcd import audit_file
from cairn.node.etcd.audit_file import AuditedRow, Findings
from cairn.node.etcd.control import Control
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Span, single
from cairn.storage.logs.corroboration import NOW, Reading, corroborate

INTERVAL_S = 3.0
PROBE_KEY = b"n/probe"
_SPANS = (Span(b"", RECORD_SPAN.start), Span(RECORD_SPAN.end, b"\xff" * 8))
"""Records can be large, and stay for a minute. The shard's head has their digest."""

_Rows = frozenset[AuditedRow]


class Auditor:
    def __init__(
        self,
        access: Access,
        own: Control,
        file: Path,
        on_damage: Callable[[str], None],
        on_tie: Callable[[], Awaitable[None]],
    ) -> None:
        self._on_tie = on_tie
        self._file = file
        self._findings = audit_file.load(file)
        self._access = access
        self._address = access.entry().log_address
        self._controls = {self._address: own}
        self._on_damage = on_damage
        self._witness = ""
        self._last_other: Reading[_Rows] | None = None
        self._has_changed_by_itself = False
        self._turn = asyncio.Lock()
        self.is_only_copy = True
        """As of the last plan. Otherwise a node that joins a seed erases a copy of its own."""

    def forget(self) -> None:
        """The member has a new database."""
        self._findings, self._has_changed_by_itself = None, False

    async def require_sound(self) -> None:
        """Raises `Unavailable` unless another member agrees with this one, or no other votes."""
        async with self._turn:
            # A node that has left the roster still votes, and may be the only witness.
            voters = await self._controls[self._address].voters()
            listed = [node.log_address for node in self._access.charter.roster.storage()]
            others = sorted({*voters, *listed} - {self._address, ""})
            others.sort(key=lambda address: (address != self._witness, address < self._address))
            poll = await corroborate(self._ask, self._address, others, operator.eq, is_audit=True)
            is_frozen = await self._is_frozen()
        if is_frozen:
            reason = "its copy of the log takes no writes, so its disk may be failing"
            self._on_damage(reason)
            raise Unavailable(reason)
        agreeing = {each.member for each in poll.agreeing}
        odd = {each.member for each in poll.others}
        self._witness = min(agreeing - {self._address}, default="")
        if self._address in agreeing:
            self._has_changed_by_itself = False
            if self._findings:
                await asyncio.to_thread(audit_file.store, self._file, self._findings)
            return
        is_disputed = self._address in odd and len(odd | agreeing) > 1
        is_outvoted = is_disputed and bool(agreeing)
        if not is_disputed and (apart := await self._out_of_step_with(others)):
            odd, is_disputed, is_outvoted = {self._address, *apart}, True, len(apart) > 1
        if is_disputed and not is_outvoted:
            await self._on_tie()
        if is_outvoted or (is_disputed and self._has_changed_by_itself):
            reason = "its copy of the log differs from the others', so its disk may be failing"
            self._on_damage(reason)
            raise Unavailable(reason)
        if is_disputed:
            raise Unavailable(
                f"the copies of the log at {' and '.join(sorted(odd))} differ, and no third can "
                "decide. Leave the others running, stop the node whose disk is at fault, move its "
                "log/etcd away, and start it"
            )
        if len(voters) == 1 and self._has_changed_by_itself and not self.is_only_copy:
            reason = "its copy of the log has changed by itself, so its disk may be failing"
            self._on_damage(reason)
            raise Unavailable(reason)
        if len(voters) > 1:
            raise Unavailable("no other member has confirmed the leader's copy of the log")

    async def close(self) -> None:
        for address, control in self._controls.items():
            if address != self._address:
                await control.close()

    async def _is_frozen(self) -> bool:
        """Whether this member has stopped applying writes, though its old revisions match.

        It is behind another if it has, or if the other has leapt. A write tells which, and it must
        be our own, as the workers' all fail while their guards come from this member.
        """
        other, self._last_other = self._last_other, None
        if other is None or (self._findings and self._findings.revision >= other.revision):
            return False
        if (revision := await self._revision(self._address)) >= other.revision:
            return False
        await self._control(other.member).commit(Change(put=[(PROBE_KEY, b"")]))
        return await self._revision(self._address) == revision

    async def _revision(self, address: str) -> int:
        reply = await self._control(address).read_spans([single(ROSTER_KEY)], NOW)
        return int(reply.header.revision)

    async def _out_of_step_with(self, others: Sequence[str]) -> list[str]:
        """Members whose revisions are far apart have none in common at which to be compared.

        But of three linearizable reads in turn, the second has a revision between the others'.
        """

        async def is_in_step(other: str) -> bool | None:
            try:
                revisions = [await self._revision(each) for each in (other, self._address, other)]
            except Unavailable:
                return None
            return revisions == sorted(revisions)

        found = await asyncio.gather(*map(is_in_step, others))
        apart = [other for other, each in zip(others, found, strict=True) if each is False]
        return [] if any(found) else apart

    def _control(self, address: str) -> Control:
        if address not in self._controls:
            self._controls[address] = Control(address, self._access.credentials)
        return self._controls[address]

    async def _ask(self, address: str, revision: int) -> Reading[_Rows]:
        reply: Any = await self._control(address).read_spans(_SPANS, revision)
        found = (row for each in reply.responses for row in each.response_range.kvs)
        rows = frozenset((row.key, row.mod_revision, row.value) for row in found)
        reading = Reading(address, revision or reply.header.revision, rows)
        if address == self._address and not revision:
            self._compare_with_last(reply.header.member_id, reading)
        elif not revision:
            self._last_other = reading
        return reading

    def _compare_with_last(self, member_id: int, reading: Reading[_Rows]) -> None:
        """A row that changes with no write settles a dispute between the only two members."""
        found = member_id, reading.revision, reading.rows
        if self._findings and self._findings.is_contradicted_by(*found):
            self._has_changed_by_itself = True
        self._findings = Findings.of(*found)

"""Comparing this node's database of etcd with the others'.

Readers are safe without this, as they ask two members. But a damaged member misjudges guards, and
a damaged leader would give its database to each joiner, until the damage had a majority.
"""

import asyncio
import operator
from collections.abc import Callable, Sequence
from typing import Any

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.roster import ROSTER_KEY
from cairn.cluster.ownership.directory import RECORD_SPAN
from cairn.node.etcd.control import Control
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Span, single
from cairn.storage.logs.corroboration import NOW, Reading, corroborate

INTERVAL_S = 3.0
AUDITS_TO_BE_FROZEN = 2
_SPANS = (Span(b"", RECORD_SPAN.start), Span(RECORD_SPAN.end, b"\xff" * 8))
"""Records can be large, and stay for a minute. The shard's head has their digest."""

_Rows = frozenset[tuple[bytes, int, bytes]]
"""Each key, the revision that last wrote it, and its value."""


class Headway:
    """Whether this member has stopped applying writes, though its old revisions match."""

    def __init__(self) -> None:
        self._own = self._others = self.stills = 0

    def note(self, own: int, others: int) -> None:
        """The revisions of linearizable reads. A member that is stuck ahead proves nothing."""
        is_still = others > self._others > own == self._own
        self._own, self._others, self.stills = own, others, self.stills + 1 if is_still else 0


class Auditor:
    def __init__(self, access: Access, own: Control, on_damage: Callable[[str], None]) -> None:
        self._access = access
        self._address = access.entry().log_address
        self._controls = {self._address: own}
        self._on_damage = on_damage
        self._witness = ""
        self._last: Reading[_Rows] | None = None
        self._has_changed_by_itself = False
        self._headway = Headway()
        self._others_revision = 0
        self._turn = asyncio.Lock()

    def forget(self) -> None:
        """The member has a new database."""
        self._last, self._has_changed_by_itself = None, False
        self._headway = Headway()

    async def require_sound(self) -> None:
        """Raises `Unavailable` unless another member agrees with this one, or no other votes."""
        async with self._turn:
            # A node that has left the roster still votes, and may be the only witness.
            voters = await self._controls[self._address].voters()
            listed = [node.log_address for node in self._access.charter.roster.storage()]
            others = sorted({*voters, *listed} - {self._address, ""})
            others.sort(key=lambda address: (address != self._witness, address < self._address))
            poll = await corroborate(self._ask, self._address, others, operator.eq, is_audit=True)
            self._headway.note(self._last.revision if self._last else 0, self._others_revision)
        if self._headway.stills:
            reason = "its copy of the log takes no writes, so its disk may be failing"
            if self._headway.stills >= AUDITS_TO_BE_FROZEN:
                self._on_damage(reason)
            raise Unavailable(reason)
        agreeing = {each.member for each in poll.agreeing}
        odd = {each.member for each in poll.others}
        self._witness = min(agreeing - {self._address}, default="")
        if self._address in agreeing:
            self._has_changed_by_itself = False
            return
        is_disputed = self._address in odd and len(odd | agreeing) > 1
        is_outvoted = is_disputed and bool(agreeing)
        if not is_disputed and (apart := await self._out_of_step_with(others)):
            odd, is_disputed, is_outvoted = {self._address, *apart}, True, len(apart) > 1
        if is_outvoted or (is_disputed and self._has_changed_by_itself):
            reason = "its copy of the log differs from the others', so its disk may be failing"
            self._on_damage(reason)
            raise Unavailable(reason)
        if is_disputed:
            raise Unavailable(
                f"the copies of the log at {' and '.join(sorted(odd))} differ, and no third can "
                "decide. Stop the node whose disk is at fault, empty its log/etcd, and start it"
            )
        if len(voters) > 1:
            raise Unavailable("no other member has confirmed the leader's copy of the log")

    async def close(self) -> None:
        for address, control in self._controls.items():
            if address != self._address:
                await control.close()

    async def _out_of_step_with(self, others: Sequence[str]) -> list[str]:
        """Members whose revisions are far apart have none in common at which to be compared.

        But of three linearizable reads in turn, the second has a revision between the others'.
        """

        async def is_in_step(other: str) -> bool | None:
            revisions = []
            for address in (other, self._address, other):
                try:
                    reply = await self._control(address).read_spans([single(ROSTER_KEY)], NOW)
                except Unavailable:
                    return None
                revisions.append(reply.header.revision)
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
            self._compare_with_last(reading)
        elif not revision:
            self._others_revision = reading.revision
        return reading

    def _compare_with_last(self, reading: Reading[_Rows]) -> None:
        """A row that changes with no write settles a dispute between the only two members."""
        if (last := self._last) and last.revision <= reading.revision:
            new = reading.rows - last.rows
            self._has_changed_by_itself |= any(written <= last.revision for _, written, _ in new)
        self._last = reading

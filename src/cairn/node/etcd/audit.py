"""Comparing this node's database of etcd with the others'.

Readers are safe without this, as they ask two members. But a damaged member misjudges guards, and
a damaged leader would give its database to each joiner, until the damage had a majority.

A member that differs from another, and agrees with none, is ended. If that costs the quorum, the
log is rebuilt from write-ahead files, so nobody need decide which database was right.
"""

import asyncio
import operator
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from cairn.cluster.deployment.access import Access
from cairn.cluster.directory import RECORD_SPAN
from cairn.cluster.roster import ROSTER_KEY
from cairn.node.etcd.control import Control
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change, Span, single
from cairn.storage.logs.corroboration import NOW, Reading, corroborate
from cairn.storage.logs.etcd_requests import OPEN_KEY

INTERVAL_S = 3.0
PROBE_KEY = b"n/probe"
_SPANS = (Span(b"", RECORD_SPAN.start), Span(RECORD_SPAN.end, b"\xff" * 8))
"""Records can be large, and stay for a minute. The shard's head has their digest."""

_Rows = frozenset[tuple[bytes, int, bytes]]
"""Each key, with the revision that last wrote it and its value."""


class Auditor:
    def __init__(self, access: Access, own: Control, on_damage: Callable[[str], None]) -> None:
        self._last_revision = 0
        self._access = access
        self._address = access.entry().log_address
        self._controls = {self._address: own}
        self._on_damage = on_damage
        self._witness = ""
        self._last_other: Reading[_Rows] | None = None
        self._turn = asyncio.Lock()

    async def require_sound(self) -> None:
        """Raises `Unavailable` unless another member agrees with this one, or no other votes."""
        async with self._turn:
            if await self._controls[self._address].read(OPEN_KEY) != b"":
                self._give_up("has lost a row")
            # A node that has left the roster still votes, and may be the only witness.
            voters = await self._controls[self._address].voters()
            listed = [node.log_address for node in self._access.charter.roster.storage()]
            others = sorted({*voters, *listed} - {self._address, ""})
            others.sort(key=lambda address: (address != self._witness, address < self._address))
            poll = await corroborate(self._ask, self._address, others, operator.eq, is_audit=True)
            is_frozen = await self._is_frozen()
        if is_frozen:
            self._give_up("takes no writes")
        agreeing = {each.member for each in poll.agreeing}
        odd = {each.member for each in poll.others}
        self._witness = min(agreeing - {self._address}, default="")
        if self._address in agreeing:
            return
        if (self._address in odd and len(odd | agreeing) > 1) or await self._is_out_of_step(others):
            self._give_up("differs from another node's")
        if len(voters) > 1:
            raise Unavailable("no other member has confirmed the leader's copy of the log")

    async def close(self) -> None:
        for address, control in self._controls.items():
            if address != self._address:
                await control.close()

    def _give_up(self, finding: str) -> NoReturn:
        self._on_damage(reason := f"its copy of the log {finding}, so a disk may be failing")
        raise Unavailable(reason)

    async def _is_frozen(self) -> bool:
        """Whether this member has stopped applying writes, though its old revisions match.

        It is behind another if it has, or if the other has leapt. A write tells which, and it must
        be our own, as the workers' all fail while their guards come from this member.
        """
        other, self._last_other = self._last_other, None
        if other is None or self._last_revision >= other.revision:
            return False
        if (revision := await self._revision(self._address)) >= other.revision:
            return False
        await self._control(other.member).commit(Change(put=[(PROBE_KEY, b"")]))
        return await self._revision(self._address) == revision

    async def _revision(self, address: str) -> int:
        reply = await self._control(address).read_spans([single(ROSTER_KEY)], NOW)
        return int(reply.header.revision)

    async def _is_out_of_step(self, others: Sequence[str]) -> bool:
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
        return False in found and True not in found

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
            self._last_revision = reading.revision
        elif not revision:
            self._last_other = reading
        return reading

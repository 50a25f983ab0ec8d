"""The duties of the supervisor whose member leads. One that lost the lead may act a moment late."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable
from typing import Any

from cairn.cluster.deployment.access import Access
from cairn.cluster.deployment.allowances import allowances
from cairn.cluster.directory import VIEW_SPAN, decode, encode, parse_view
from cairn.cluster.roster import ROSTER_KEY, NodeEntry, Roster
from cairn.node.etcd.control import Control
from cairn.node.etcd.leading import LOOKS_TO_HAND_OVER, better_leader
from cairn.node.etcd.learner_probe import LearnerProbe
from cairn.node.etcd.seats import (
    Add,
    Removal,
    Remove,
    Seat,
    Step,
    admission_step,
    is_unfinished,
    next_removal,
    tidying_step,
)
from cairn.node.etcd.standing import Admission
from cairn.node.identity import run_id_at
from cairn.runtime.errors import Unavailable
from cairn.storage.log import Change
from cairn.storage.logs.etcd import is_leader

logger = logging.getLogger(__name__)

REMOVAL_KEY = b"n/removal"
ADMISSION_GRACE_S = 2.0
"""How long a node has to take up the learner's seat before another may claim it."""
COMPACT_INTERVAL_S = 20.0
COMPACT_EARLY_SHARE = 1 / 8


class Warden:
    def __init__(
        self,
        access: Access,
        control: Control,
        is_voting: Callable[[], bool],
        require_sound: Callable[[], Awaitable[None]],
        require_sound_records: Callable[[], Awaitable[None]],
    ) -> None:
        self._require_sound = require_sound
        self._require_sound_records = require_sound_records
        self._checked_learner = 0
        self._removal: bytes | None = None
        """What the log held when stock was last taken."""
        self._access = access
        self._control = control
        self._is_voting = is_voting
        self._lock = asyncio.Lock()
        self._clock = asyncio.get_running_loop().time
        self._reserved_until = 0.0
        self._probe = LearnerProbe(access)
        self._compacted = 0
        self._compact_at = 0.0
        self._slow_looks = 0
        self._first_allowance = allowances(access.charter).log
        """Writers hold back by the allowance that they started with, even if the budget rises."""

    async def admit(self, node: NodeEntry, run_id: str) -> Admission:
        if await run_id_at(self._access, node) != run_id:
            raise Unavailable(f"the log's leader cannot reach this process at {node.address()}")
        async with self._lock:
            roster, seats = await self._take_stock()
            if node.log_peer_address not in _addresses(roster):
                raise Unavailable(f"{node.name} is not a storage node at {node.host}")
            await self._check_turn(node, roster, seats)
            step = None
            while not isinstance(step, Add):
                step = admission_step(seats, _addresses(roster), node.log_peer_address)
                await self._take(step, seats)
                roster, seats = await self._take_stock()
            self._reserved_until = self._clock() + ADMISSION_GRACE_S
            own = next(seat for seat in seats if seat.address == node.log_peer_address)
            peers = {node.name if s is own else f"{s.member_id:x}.": s.address for s in seats}
            return Admission(own.member_id, peers, (await self._control.status()).raftIndex)

    async def promote(self, member_id: int) -> None:
        async with self._lock:
            _, seats = await self._take_stock()
            if any(seat.member_id == member_id and seat.is_learner for seat in seats):
                if member_id != self._checked_learner:
                    await self._require_sound_records()
                    self._checked_learner = member_id
                await self._control.promote(member_id)
            self._reserved_until = 0.0

    async def tend(self) -> None:
        if not is_leader(await self._control.recent_status()):
            return
        await self._compact(await self._control.status())
        async with self._lock:
            roster, seats = await self._take_stock()
            while step := tidying_step(seats, _addresses(roster)):
                await self._take(step, seats)
                roster, seats = await self._take_stock()

    async def hand_over_if_slow(self) -> None:
        heir = None
        if self._access.log.is_led_here():
            (rows,) = await self._access.log.read([VIEW_SPAN])
            heir = better_leader(parse_view(rows), self._access.node)
        self._slow_looks = self._slow_looks + 1 if heir else 0
        if heir and self._slow_looks >= LOOKS_TO_HAND_OVER:
            self._slow_looks = 0
            await self.hand_over([heir], "whose machine is faster")

    async def hand_over(self, heirs: Iterable[str], reason: str) -> None:
        """To the first of these nodes that votes."""
        async with self._lock:
            roster, seats = await self._take_stock()
            voters = {seat.address: seat.member_id for seat in seats if not seat.is_learner}
            for node in filter(None, map(roster.find, heirs)):
                if node.log_peer_address in voters:
                    logger.info("Handing the log's lead to %s, %s", node.name, reason)
                    await self._control.hand_over(voters[node.log_peer_address])
                    return

    async def _take_stock(self) -> tuple[Roster, list[Seat]]:
        """The reads come first, as they bring this member's list of seats up to date."""
        stored = await self._control.read(ROSTER_KEY)
        self._removal = await self._control.read(REMOVAL_KEY)
        seats = await self._control.seats()
        if not (self._is_voting() and is_leader(await self._control.status())):
            raise Unavailable("This node does not lead the log")
        if is_unfinished(removal := self._last_removal(), seats):
            await self._require_sound()
            logger.info("Finishing the removal of the log's member %x", removal.member_id)
            await self._control.take(Remove(removal.member_id))
            raise Unavailable("The log's members were changing")
        return decode(stored, type=Roster) if stored else self._access.charter.roster, seats

    async def _check_turn(self, node: NodeEntry, roster: Roster, seats: list[Seat]) -> None:
        learners = {seat.address: seat.member_id for seat in seats if seat.is_learner}
        for other in roster.storage():
            member_id = learners.get(other.log_peer_address)
            if member_id is None or other.log_peer_address == node.log_peer_address:
                continue
            is_reserved = self._clock() < self._reserved_until
            if is_reserved or await self._probe.may_learn(other, member_id):
                raise Unavailable(f"{other.name} is joining first")

    async def _compact(self, status: Any) -> None:
        """Nothing reads or watches old revisions.

        But every member walks all its keys each time, and syncs its file after each thousand. So
        it is done seldom, unless the room is needed.
        """
        allowance = min(self._first_allowance, allowances(self._access.charter).log)
        is_due = (
            self._clock() > self._compact_at or status.dbSizeInUse > allowance * COMPACT_EARLY_SHARE
        )
        if is_due and (revision := status.header.revision) > self._compacted:
            self._compacted, self._compact_at = revision, self._clock() + COMPACT_INTERVAL_S
            with contextlib.suppress(Unavailable):  # Refused if done already.
                await self._control.compact(revision)

    def _last_removal(self) -> Removal:
        return decode(self._removal, type=Removal) if self._removal else Removal()

    async def _take(self, step: Step, seats: list[Seat]) -> None:
        """The step rests on this member's word, and a learner will be sent its database."""
        await self._require_sound()
        if isinstance(step, Remove):
            removal = encode(next_removal(self._last_removal(), seats, step))
            change = Change([(REMOVAL_KEY, self._removal)], [(REMOVAL_KEY, removal)])
            if not await self._control.commit(change):
                raise Unavailable("Another node has changed the log's members")
        logger.info("Changing the log's members: %s", step)
        await self._control.take(step)


def _addresses(roster: Roster) -> dict[str, str]:
    return {node.log_peer_address: node.log_spare_address for node in roster.storage()}

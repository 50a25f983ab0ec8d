"""One room's events on their way to a server that may drop what it has acknowledged.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, from all
senders together, it drops every one that another of them cites. It also drops an event whose parent
it cannot fetch. So only a few are outstanding at a time, and each event stays in the outbound log,
or in its debt, until the server shows it. `journal/owed-until-shown.md` has the cases.
"""

import logging
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from itertools import count, takewhile

from cairn.federation.send.front.parcels import Context, Parcel, mark_delivered, tracked
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.transmitter import rest_after
from cairn.federation.send.shard.catch_up import ancestors_of, who_is_out
from cairn.federation.send.shard.pulls import order_pulls
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

WINDOW_EVENTS = 11
"""If Synapse keeps only the newest, it pulls the ten before it, and so stores them in order."""
POLL = Backoff(0.2, 1.0, factor=1.5)
RESEND_S = 10.0
TRIES, FEW_TRIES = 12, 2
"""Few do if the server refuses all questions, has stored a later event and so is not stuck, or
has had all its tries of these events before."""
MAX_ANCESTORS = 512
"""In memory at once."""


@dataclass
class Window:
    _context: Context
    _questions: Questions
    _enqueue: Callable[[list[Parcel]], None]
    _set_aside: Callable[[list[Pdu]], Awaitable[None]]
    _is_retry: Callable[[], bool]
    parcels: list[Parcel] = field(default_factory=list)
    is_late: bool = False
    _sent: int = 0
    _has_waited_in_vain: bool = False
    """For the last batch. Short chains would only multiply that wait, so windows go full."""

    def add(self, parcels: list[Parcel]) -> None:
        self.parcels += parcels
        places = takewhile(self._may_go, range(self._sent, min(len(self.parcels), WINDOW_EVENTS)))
        if not self._questions.is_trusted and (fresh := [self.parcels[n] for n in places]):
            self._sent += len(fresh)
            self._send(fresh)

    def _may_go(self, place: int) -> bool:
        """Outstanding events form one chain, as other events would use up the ten of a pull."""
        if place == 0 or self._has_waited_in_vain:
            return True
        match self.parcels[place - 1].row, self.parcels[place].row:
            case Pdu(event=parent), Pdu(event=child):
                return list(child.prev_events) == [parent.event_id]
        return True

    async def run(self) -> None:
        """Until nothing is left, or the server turns out to need no window."""
        failures, questions = count(1), self._questions
        while batch := self.parcels[: self._sent]:
            try:
                await self._taken.wait()
                if unshown := await self._confirm([p.row for p in batch if isinstance(p.row, Pdu)]):
                    names = questions.server, len(unshown), batch[0].room_id
                    logger.warning("%s does not show %d events that it took in %s", *names)
                    await self._step_aside(unshown)
            except Exception as error:
                await rest_after(error, f"Checking {questions.server}", next(failures))
                continue
            mark_delivered(batch)
            self.parcels, self._sent = self.parcels[len(batch) :], self._sent - len(batch)
            self.add([])
        self._enqueue(self.parcels)

    async def _step_aside(self, unshown: list[Pdu]) -> None:
        """Later events will cite these, so from here on our answers to pulls keep the order."""
        names = unshown[0].event.room_id, self._questions.server
        await self._context.call(order_pulls, *names, min(pdu.number for pdu in unshown))
        await self._set_aside(unshown)

    def _send(self, parcels: list[Parcel]) -> None:
        copies, self._taken = tracked(parcels)
        self._enqueue(copies)

    async def _confirm(self, batch: list[Pdu]) -> list[Pdu]:
        """Gives those that the server does not show, though they have been sent again."""
        lacking, tries, blind_tries = batch, 0, 0
        while True:
            sent = lacking[:WINDOW_EVENTS]
            is_shown = await self._wait_for(sent[-1])
            if not is_shown and await self._has_parted(lacking):
                return []
            blind_tries = blind_tries + 1 if is_shown is None else 0
            dropped = await self._questions.lacking(sent[:-1] if is_shown else sent)
            lacking, tries = dropped + lacking[WINDOW_EVENTS:], tries + 1 if dropped == sent else 0
            unshown = [pdu for pdu in batch if pdu in lacking]
            if not unshown or blind_tries == FEW_TRIES:
                self._has_waited_in_vain = bool(unshown)
                return []
            if tries >= TRIES or (tries >= FEW_TRIES and not await self._may_be_stuck(unshown)):
                self._has_waited_in_vain = True
                return unshown
            if dropped and not blind_tries:
                lacking += [pdu for pdu in await self._ancestors(dropped) if pdu not in lacking]
                lacking.sort(key=lambda pdu: pdu.event.depth)
            self._send(self._context.parcels(lacking[:WINDOW_EVENTS]))
            await self._taken.wait()

    async def _has_parted(self, unshown: list[Pdu]) -> bool:
        """Whether both servers know that none of its members can be shown these events.

        A server ignores a room that it has left and a sender that the ACL denies, and soft-fails
        the events of one that has left. But it may just have yet to store our member's join.
        """
        questions, event = self._questions, unshown[0].event
        if questions.is_silent:
            return False
        names = event.room_id, questions.server
        must_ignore, have_left = await self._context.call(who_is_out, *names)
        if have_left and not must_ignore:
            has_join = any(pdu.event.membership == "join" for pdu in unshown)
            must_ignore = not has_join and await questions.holds_auth_of(event)
        return must_ignore and await questions.denies_sharing(event)

    async def _may_be_stuck(self, unshown: list[Pdu]) -> bool:
        newest = self.parcels[self._sent - 1].row
        if self._is_retry() or not isinstance(newest, Pdu):
            return False
        return newest in unshown or not await self._questions.has_judged(newest.event)

    async def _wait_for(self, pdu: Pdu) -> bool | None:
        """Rooms in which more waits for the answer have the first claim on questions."""
        questions, polls, resend_at = self._questions, count(1), monotonic_s() + RESEND_S
        while await questions.are_needed():
            await POLL.wait(next(polls))
            is_urgent = self._sent < len(self.parcels) or any(p.delivered for p in self.parcels)
            if is_urgent or not questions.turns.locked():
                is_shown = await questions.shows(pdu)
                if is_shown or monotonic_s() > resend_at:
                    return is_shown
            self.is_late = True
        return True

    async def _ancestors(self, children: list[Pdu]) -> deque[Pdu]:
        """The oldest of those that the server lacks, as it may be unable to fetch them."""
        lacking, questions = deque[Pdu](maxlen=MAX_ANCESTORS), self._questions
        while events := [pdu.event for pdu in children]:
            wanted, children = {parent for event in events for parent in event.prev_events}, []
            names = events[0].room_id, questions.server, [event.event_id for event in events]
            for pdu in await self._context.call(ancestors_of, *names):
                is_new = pdu.event.event_id in wanted and pdu not in lacking
                if is_new and await questions.has_judged(pdu.event) is False:
                    wanted.update(pdu.event.prev_events)
                    children.append(pdu)
            lacking += children
        return lacking

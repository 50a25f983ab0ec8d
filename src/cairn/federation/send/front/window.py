"""One room's events on their way to a server that may drop what it has acknowledged.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, from all
senders together, it drops every one that another of them cites. It also drops an event whose parent
it cannot fetch. So only a page is outstanding at a time, and each event stays in the outbound log,
or in its debt, until the server shows it. `journal/owed-until-shown.md` has the cases.
"""

import logging
from collections import deque
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from itertools import count

from cairn.federation.send.front.parcels import Context, Parcel, mark_delivered, tracked
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.transmitter import rest_after
from cairn.federation.send.shard.catch_up import PAGE_EVENTS, ancestors_of
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

POLL = Backoff(0.2, 1.0, factor=1.5)
RESEND_S = 10.0
TRIES, FEW_TRIES = 12, 2
"""Few do if the server refuses all questions, or has stored a later event and so is not stuck."""
MAX_ANCESTORS = 512
"""In memory at once."""


@dataclass
class Window:
    _context: Context
    _questions: Questions
    _enqueue: Callable[[list[Parcel]], None]
    _set_aside: Callable[[list[Pdu]], Awaitable[None]]
    parcels: list[Parcel] = field(default_factory=list)
    is_late: bool = False
    _sent: int = 0

    def add(self, parcels: list[Parcel]) -> None:
        self.parcels += parcels
        if not self._questions.is_trusted and (fresh := self.parcels[self._sent : PAGE_EVENTS]):
            self._sent += len(fresh)
            self._send(fresh)

    async def run(self) -> None:
        """Until nothing is left, or the server turns out to need no window."""
        failures, questions = count(1), self._questions
        while batch := self.parcels[: self._sent]:
            try:
                await self._taken.wait()
                if unshown := await self._confirm([p.row for p in batch if isinstance(p.row, Pdu)]):
                    names = questions.server, len(unshown), batch[0].room_id
                    logger.warning("%s does not show %d events that it took in %s", *names)
                    await self._set_aside(unshown)
            except Exception as error:
                await rest_after(error, f"Checking {questions.server}", next(failures))
                continue
            mark_delivered(batch)
            self.parcels, self._sent = self.parcels[len(batch) :], self._sent - len(batch)
            self.add([])
        self._enqueue(self.parcels)

    def _send(self, parcels: list[Parcel]) -> None:
        copies, self._taken = tracked(parcels)
        self._enqueue(copies)

    async def _confirm(self, batch: list[Pdu]) -> list[Pdu]:
        """Gives those that the server does not show, though they have been sent again."""
        lacking, tries, blind_tries = batch, 0, 0
        while True:
            sent = lacking[:PAGE_EVENTS]
            blind_tries = blind_tries + 1 if await self._wait_for(sent[-1]) is None else 0
            dropped = await self._questions.lacking(sent)
            lacking, tries = dropped + lacking[PAGE_EVENTS:], tries + 1 if dropped == sent else 0
            unshown = [pdu for pdu in batch if pdu in lacking]
            if not unshown or blind_tries == FEW_TRIES:
                return []
            if tries >= (TRIES if batch[-1] in unshown else FEW_TRIES):
                return unshown
            if dropped and not blind_tries:
                lacking += [pdu for pdu in await self._ancestors(dropped) if pdu not in lacking]
                lacking.sort(key=lambda pdu: pdu.event.depth)
            self._send(self._context.parcels(lacking[:PAGE_EVENTS]))
            await self._taken.wait()

    async def _wait_for(self, pdu: Pdu) -> bool | None:
        """Rooms in which more waits for the answer have the first claim on questions."""
        questions, polls, resend_at = self._questions, count(1), monotonic_s() + RESEND_S
        while await questions.are_needed():
            await POLL.wait(next(polls))
            is_urgent = self._sent == PAGE_EVENTS or any(p.delivered for p in self.parcels)
            if is_urgent or not questions.turns.locked():
                is_shown = await questions.shows(pdu.event)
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

"""One room's events on their way to a server that may drop what it has acknowledged.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, from all
senders together, it drops every one that another of them cites. It also drops an event whose parent
it cannot fetch. So only a few are outstanding at a time, and each event stays in the outbound log,
or in its debt, until the server shows it. `journal/owed-until-shown.md` has the cases.
"""

import logging
from asyncio import Timeout, timeout
from collections import deque
from collections.abc import Awaitable, Callable
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import count, pairwise, takewhile

from cairn.federation.send.front.parcels import Context, Parcel, mark_delivered, tracked
from cairn.federation.send.front.questions import MAX_LISTED, Questions
from cairn.federation.send.front.transmitter import rest_after
from cairn.federation.send.shard.catch_up import (
    PAGE_EVENTS,
    PULLED_EVENTS,
    ancestors_of,
    is_cut_off,
    who_is_out,
    within_one_pull,
)
from cairn.federation.send.shard.doubts import note_doubts
from cairn.federation.send.shard.pulls import order_pulls
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.rooms.outbox.paths import FROM_LEVEL
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

WINDOW_EVENTS = PULLED_EVENTS + 1
"""If Synapse keeps only the newest, it pulls the ten before it, and so stores them in order."""
POLL = Backoff(0.05, 1.0, factor=1.5)
UNHURRIED_POLL = 5
"""The step of `POLL` between rooms in which nothing waits. Others begin by their batch's size."""
LATE_POLL = 8
"""The step from which a poll also asks whether the event was rejected, which is rare."""
RESEND_S = 10.0
TRIES, FEW_TRIES = 12, 2
"""Few do if the server refuses all questions, has stored a later event and so is not stuck, has
had all its tries of these events before, or may need parents that we have dropped."""
MAX_ANCESTORS = 512
"""In memory at once."""


def _pdus(parcels: list[Parcel]) -> list[Pdu]:
    return [parcel.row for parcel in parcels if isinstance(parcel.row, Pdu)]


def _is_link(pair: tuple[Pdu, Pdu]) -> bool:
    """Whether the first is the sole parent of the second."""
    return list(pair[1].event.prev_events) == [pair[0].event.event_id]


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
    _reach: range = range(0)
    """The numbers of events that one pull covers, though they are no chain."""
    _patience: Timeout | None = None

    def add(self, parcels: list[Parcel]) -> None:
        self.parcels += parcels
        if not self._questions.is_trusted and (fresh := self.parcels[self._sent : self._size()]):
            self._sent += len(fresh)
            self._send(fresh)
        if self._patience and not self._patience.expired() and self._is_urgent():
            self._patience.reschedule(0)

    def _size(self) -> int:
        """One pull from the newest must bring every outstanding event, as it does in a chain."""
        pdus = _pdus(self.parcels[:WINDOW_EVENTS])
        if self._has_waited_in_vain:
            return len(pdus)
        chain = 1 + len(list(takewhile(_is_link, pairwise(pdus))))
        return max(chain, len(list(takewhile(lambda pdu: pdu.number in self._reach, pdus))))

    def _is_urgent(self) -> bool:
        """More events wait for the answer, or a replay does, or a member's next join may."""
        return (
            self._sent < len(self.parcels)
            or any(parcel.delivered for parcel in self.parcels)
            or any(pdu.event.membership for pdu in _pdus(self.parcels))
        )

    async def run(self) -> None:
        """Until nothing is left, or the server turns out to need no window."""
        failures, questions = count(1), self._questions
        while self._sent:
            try:
                await self._take_turn()
                batch = _pdus(self.parcels[: self._sent])
                await self._taken.wait()
                shown = await self._wait_for(batch, may_slide=True)
                if shown and shown == batch[:-1] and len(self.parcels) > len(batch):
                    # The last stays outstanding, and the next listing will show it.
                    batch, self._has_waited_in_vain = shown, False
                elif unshown := await self._confirm(batch, shown):
                    names = questions.server, len(unshown), batch[0].event.room_id
                    logger.warning("%s does not show %d events that it took in %s", *names)
                    await self._step_aside(unshown)
            except Exception as error:
                await rest_after(error, f"Checking {questions.server}", next(failures))
                continue
            mark_delivered(self.parcels[: len(batch)])
            self.parcels, self._sent = self.parcels[len(batch) :], self._sent - len(batch)
            self.add([])
        self._enqueue(self.parcels)

    async def _take_turn(self) -> None:
        """Before the first question about a batch, which may grow meanwhile."""
        questions = self._questions
        await self._taken.wait()
        if await questions.are_needed() and not self._is_urgent():
            with suppress(TimeoutError):
                try:
                    async with timeout(RESEND_S) as self._patience, questions.unhurried:
                        await POLL.wait(UNHURRIED_POLL)
                finally:
                    self._patience = None
        pdus = _pdus(self.parcels[:WINDOW_EVENTS])
        if self._sent < len(pdus) and not questions.is_trusted:
            names = pdus[0].event.room_id, questions.server, [pdu.number for pdu in pdus]
            last = await self._context.call(within_one_pull, *names)
            self._reach = range(pdus[0].number or 1, last + 1)
            self.add([])

    async def _step_aside(self, unshown: list[Pdu]) -> None:
        """Later events will cite these, so from here on our answers to pulls keep the order."""
        names = unshown[0].event.room_id, self._questions.server
        await self._context.call(order_pulls, *names, min(pdu.number for pdu in unshown))
        await self._set_aside(unshown)

    def _send(self, parcels: list[Parcel]) -> None:
        copies, self._taken = tracked(parcels)
        self._enqueue(copies)

    async def _confirm(self, batch: list[Pdu], shown: list[Pdu] | None) -> list[Pdu]:
        """Gives those that the server does not show, though they have been sent again."""
        lacking, tries, blind_tries = batch, 0, 0
        while True:
            sent = lacking[:WINDOW_EVENTS]
            unsure = [pdu for pdu in sent if pdu not in (shown or ())]
            if sent[-1] in unsure and await self._has_parted(lacking):
                return []
            blind_tries = blind_tries + 1 if shown is None else 0
            dropped = await self._questions.lacking(unsure)
            lacking, tries = dropped + lacking[WINDOW_EVENTS:], tries + 1 if dropped == sent else 0
            unshown = [pdu for pdu in batch if pdu in lacking]
            if not unshown or blind_tries == FEW_TRIES:
                self._has_waited_in_vain = bool(unshown)
                if unshown:
                    names = unshown[0].event.room_id, self._questions.server
                    await self._context.call(note_doubts, *names, [pdu.number for pdu in unshown])
                return []
            if tries >= TRIES or (tries >= FEW_TRIES and not await self._may_be_stuck(unshown)):
                self._has_waited_in_vain = True
                return unshown
            if dropped and not blind_tries:
                lacking += [pdu for pdu in await self._ancestors(dropped) if pdu not in lacking]
                lacking.sort(key=lambda pdu: pdu.event.depth)
            self._send(self._context.parcels(lacking[:WINDOW_EVENTS]))
            await self._taken.wait()
            shown = await self._wait_for(lacking[:WINDOW_EVENTS])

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
        if self._context.front.cluster.view.level >= FROM_LEVEL and await self._context.call(
            is_cut_off, newest.event.room_id, unshown[0].number
        ):
            return False
        return newest in unshown or not await self._questions.has_judged(newest.event)

    async def _wait_for(self, sent: list[Pdu], may_slide: bool = False) -> list[Pdu] | None:
        """Until the last is shown. Gives those known to be, or None if every question is refused.

        Rooms in which more waits for the answer have the first claim on questions.
        """
        questions, resend_at = self._questions, monotonic_s() + RESEND_S
        polls = count(len(sent).bit_length())
        while await questions.are_needed():
            await POLL.wait(poll := next(polls))
            if self._is_urgent() or not questions.turns.locked():
                listed = await self._list(sent)
                shown = [pdu for pdu in sent[:-1] if pdu in (listed or ())]
                if may_slide and shown and listed == sent and len(self.parcels) > len(sent):
                    return shown
                is_shown = listed != [] and await questions.shows(sent[-1])
                if is_shown or (is_shown is False and await self._is_withheld(sent[-1], poll)):
                    return shown + sent[-1:]
                if monotonic_s() > resend_at:
                    return None if is_shown is None else shown
            self.is_late = True
        return sent

    async def _is_withheld(self, pdu: Pdu, poll: int) -> bool:
        is_worth_asking = (pdu.event.redacts or poll >= LATE_POLL) and not self._questions.is_silent
        return bool(is_worth_asking and await self._questions.withholds(pdu.event))

    async def _list(self, sent: list[Pdu]) -> list[Pdu] | None:
        """The same question finds waiting events that it has from others, and drops them."""
        waiting = _pdus(self.parcels[self._sent : self._sent + PAGE_EVENTS])
        near = [pdu for pdu in waiting if 0 < pdu.number - sent[0].number < MAX_LISTED]
        cited = [n for n, pair in enumerate(pairwise(near)) if n and not _is_link(pair)]
        ahead = near[: cited[-1] + 1] if cited else []
        if (listed := await self._questions.listed(sent + ahead, sent[-1:] + ahead[-1:])) is None:
            return None
        fetched = [pdu for pdu in ahead[:-1] if pdu in listed]
        places = slice(self._sent, self._sent + PAGE_EVENTS)
        self.parcels[places] = [
            p for p in self.parcels[places] if p.delivered or p.row not in fetched
        ]
        return [pdu for pdu in sent if pdu in listed]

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

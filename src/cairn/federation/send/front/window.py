"""One room's events on their way to a server that may drop what it has acknowledged.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, from all
senders together, it drops every one that another of them cites. It also drops an event whose parent
it cannot fetch. So events go at once while few are unconfirmed, and each stays in the outbound log,
or in its debt, until the server shows it. `journal/deliver-first.md` has the design, and
`journal/owed-until-shown.md` the cases.
"""

import logging
from asyncio import Event, Timeout, sleep, timeout
from collections import deque
from collections.abc import Awaitable, Callable, Iterator
from contextlib import ExitStack, nullcontext, suppress
from dataclasses import dataclass, field
from itertools import count
from math import inf

from cairn.federation.send.front.blame import MOST_OWED_S
from cairn.federation.send.front.parcels import Context, Parcel, mark_delivered, tracked
from cairn.federation.send.front.questions import Questions, for_one_listing
from cairn.federation.send.front.transmitter import rest_after
from cairn.federation.send.shard.catch_up import PULLED_EVENTS, ancestors_of, is_cut_off, who_is_out
from cairn.federation.send.shard.doubts import note_doubts
from cairn.federation.send.shard.pulls import order_pulls
from cairn.rooms.outbox.outbound_rows import FROM_LEVEL, Pdu
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

LEAD_EVENTS = 48
"""Live events go at once until so many are unconfirmed. Two senders' fit in Synapse's queue."""
WARY_EVENTS = PULLED_EVENTS + 1
"""For replays, repeats, and a server that has lately dropped an event. If Synapse keeps only the
newest, it pulls the ten before it, and so loses none."""
WARY_S = 600.0
AUDIT_EVENTS, AUDIT_S = 32, 10.0
"""The server is asked once so many are unconfirmed, or the oldest has been for so long."""
POLL = Backoff(0.05, 1.0, factor=1.5)
UNHURRIED_POLL = 5
"""The step of `POLL` between rooms in which nothing waits. Others begin by their batch's size."""
PROOFS_OF_HASTE, MOST_HASTE = 3, 10
"""Past the former, each point of `Questions.haste` halves the pause before the first question."""
LATE_POLL = 8
"""The step from which a poll also asks whether the event was rejected, which is rare."""
RESEND_S = 10.0
TRIES, FEW_TRIES = 12, 2
"""Few do if the server refuses all questions about the room, has stored a later event and so is not
stuck, has had all its tries of these events before, or may need parents that we have dropped."""
MAX_ANCESTORS = 512
"""In memory at once."""


def _pdus(parcels: list[Parcel]) -> list[Pdu]:
    return [parcel.row for parcel in parcels if isinstance(parcel.row, Pdu)]


def _is_awaited(parcel: Parcel) -> bool:
    """A replay waits until it is shown, or a member's next join may."""
    membership = isinstance(parcel.row, Pdu) and parcel.row.event.membership
    return bool(parcel.delivered or (membership and membership != "join"))


def _polls(size: int, haste: int) -> Iterator[tuple[int, float]]:
    """Each one's step and pause. Early ones have step 0, and divide the usual first pause."""
    first = size.bit_length()
    halvings = max(0, haste - PROOFS_OF_HASTE)
    *early, usual = (POLL.delay_s(first) / 2**n for n in (halvings, *range(halvings, 0, -1)))
    yield from ((0, pause_s) for pause_s in early)
    yield first, usual
    yield from ((step, POLL.delay_s(step)) for step in count(first + 1))


async def _pause(seconds: float) -> None:
    await sleep(seconds)


@dataclass
class Window:
    _context: Context
    _questions: Questions
    _enqueue: Callable[[list[Parcel]], None]
    _set_aside: Callable[[list[Pdu]], Awaitable[None]]
    _is_retry: Callable[[], bool]
    parcels: list[Parcel] = field(default_factory=list)
    is_late: bool = False
    """A question about the present batch has been in vain, and was not asked early."""
    _delay: ExitStack = field(default_factory=ExitStack)
    """From then on, the rest of the check is the server's delay."""
    _sent: int = 0
    _replayed: int = 0
    _hurried: int = 0
    """These three count from the first parcel through the last that is so."""
    _taken: Event | None = None
    _sent_at: float = 0.0
    _asking_since: float = inf
    _patience: Timeout | None = None

    def add(self, parcels: list[Parcel], was_taken: bool = False) -> None:
        """`was_taken` says that the server has acknowledged them to an earlier sender."""
        if was_taken and self._sent == len(self.parcels):
            self._sent += len(parcels)
        self.parcels += parcels
        if any(map(_is_awaited, parcels)):
            self._hurried = len(self.parcels)
            self._replayed = self._hurried if parcels[-1].delivered else self._replayed
        is_wary = self._replayed or monotonic_s() < self._questions.wary_until
        fresh = self.parcels[self._sent : WARY_EVENTS if is_wary else LEAD_EVENTS]
        if fresh and not self._questions.is_trusted:
            self._sent += len(fresh)
            self._send(fresh)
        if self._patience and not self._patience.expired() and self._is_urgent():
            self._patience.reschedule(0)

    def hurry(self) -> None:
        """Ask at once about all that has come so far."""
        self._hurried = len(self.parcels)
        self.add([])

    def waiting(self) -> list[Parcel]:
        """Those that the server is behind with. One that only awaits its question is not."""
        if monotonic_s() - self._asking_since > MOST_OWED_S:
            return self.parcels
        awaited = filter(_is_awaited, self.parcels[: min(self._hurried, self._sent)])
        return [*awaited, *self.parcels[self._sent :]]

    def _is_urgent(self) -> bool:
        return self._hurried > 0 or self._sent >= AUDIT_EVENTS or self._sent < len(self.parcels)

    async def run(self) -> None:
        """Until nothing is left, or the server turns out to need no window."""
        failures = count(1)
        while self._sent:
            try:
                await self._take_turn()
                with self._delay:
                    done = await self._check()
            except Exception as error:
                await rest_after(error, f"Checking {self._questions.server}", next(failures))
                continue
            mark_delivered(self.parcels[:done])
            self.parcels, self._sent = self.parcels[done:], self._sent - done
            self._replayed = max(0, self._replayed - done)
            self._hurried = max(0, self._hurried - done)
            self._asking_since, self.is_late = inf, False
            self.add([])
        self._enqueue(self.parcels)

    async def _take_turn(self) -> None:
        """Before the first question about a batch, which may grow meanwhile."""
        questions = self._questions
        await self._until_taken()
        if await questions.are_needed() and not self._is_urgent():
            # At earlier levels a shard takes every unconfirmed event for one that is unsent.
            may_wait = self._context.front.cluster.view.level >= FROM_LEVEL
            due_s = self.parcels[0].arrived_at + AUDIT_S - monotonic_s() if may_wait else 0
            with suppress(TimeoutError):
                try:
                    async with timeout(max(0, due_s) + RESEND_S) as self._patience:
                        await sleep(due_s)
                        async with questions.unhurried:
                            await _pause(POLL.delay_s(UNHURRIED_POLL))
                finally:
                    self._patience = None

    async def _check(self) -> int:
        """Gives how many of the first parcels are now shown, or in a shard's care."""
        questions, self.is_late = self._questions, False
        batch = for_one_listing(_pdus(self.parcels[: min(self._sent, AUDIT_EVENTS)]))
        await self._until_taken()
        self._asking_since = monotonic_s()
        shown = await self._wait_for(batch, may_slide=True)
        if shown and shown == batch[:-1]:
            return len(shown)  # The last stays outstanding, and the next listing will show it.
        if shown is None and questions.is_mute:
            await self._pass_blindly(batch)
        elif unshown := await self._confirm(batch, shown):
            names = questions.server, len(unshown), batch[0].event.room_id
            logger.warning("%s does not show %d events that it took in %s", *names)
            await self._step_aside(unshown)
        return len(batch)

    async def _pass_blindly(self, batch: list[Pdu]) -> None:
        """Waiting for a server that answers no question would teach nothing.

        The repeats of what is in doubt are slow enough to mend what its full queue drops now.
        """
        if not await self._has_parted(batch):
            names = batch[0].event.room_id, self._questions.server
            await self._context.call(note_doubts, *names, [pdu.number for pdu in batch])

    async def _step_aside(self, unshown: list[Pdu]) -> None:
        """Later events will cite these, so from here on our answers to pulls keep the order."""
        names = unshown[0].event.room_id, self._questions.server
        await self._context.call(order_pulls, *names, min(pdu.number for pdu in unshown))
        await self._set_aside(unshown)

    def _send(self, parcels: list[Parcel]) -> None:
        copies, self._taken = tracked(parcels)
        self._sent_at = monotonic_s()
        self._enqueue(copies)

    async def _until_taken(self) -> None:
        if self._taken and not self._taken.is_set():
            await self._taken.wait()
            self._sent_at = monotonic_s()

    async def _confirm(self, batch: list[Pdu], shown: list[Pdu] | None) -> list[Pdu]:
        """Gives those that the server does not show, though they have been sent again."""
        sent, later, tries, blind_tries = batch, list[Pdu](), 0, 0
        while True:
            unsure = [pdu for pdu in sent if pdu not in (shown or ())]
            if sent[-1] in unsure and await self._has_parted(sent + later):
                return []
            blind_tries = blind_tries + 1 if shown is None else 0
            dropped = await self._questions.lacking(unsure)
            lacking, tries = dropped + later, tries + 1 if dropped == sent else 0
            unshown = [pdu for pdu in batch if pdu in lacking]
            if not unshown or blind_tries == FEW_TRIES:
                if unshown:
                    names = unshown[0].event.room_id, self._questions.server
                    await self._context.call(note_doubts, *names, [pdu.number for pdu in unshown])
                return []
            self._note_late()
            if tries >= TRIES or (tries >= FEW_TRIES and not await self._may_be_stuck(unshown)):
                return unshown
            if dropped and not blind_tries:
                self._questions.wary_until = monotonic_s() + WARY_S
                lacking += [pdu for pdu in await self._ancestors(dropped) if pdu not in lacking]
                lacking.sort(key=lambda pdu: pdu.event.depth)
            sent, later = lacking[:WARY_EVENTS], lacking[WARY_EVENTS:]
            self._send(self._context.parcels(sent))
            await self._until_taken()
            shown = await self._wait_for(sent)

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
        if await self._context.call(is_cut_off, newest.event.room_id, unshown[0].number):
            return False
        return newest in unshown or not await self._questions.has_judged(newest.event)

    async def _wait_for(self, sent: list[Pdu], may_slide: bool = False) -> list[Pdu] | None:
        """Until the last is shown. Gives those known to be, or None if every question is refused.

        Rooms in which more waits for the answer have the first claim on questions. Their pauses
        are the server's delay, so they dwindle for one that needs none.
        """
        questions, resend_at = self._questions, self._sent_at + RESEND_S
        is_urgent = self._is_urgent()
        polls = _polls(len(sent), questions.haste if is_urgent else 0)
        questions.haste = min(questions.haste + is_urgent, MOST_HASTE)
        while await questions.are_needed():
            if questions.is_mute:
                return None
            poll, pause_s = next(polls)
            with questions.awaited() if is_urgent else nullcontext():
                await _pause(pause_s)
            if self._is_urgent() or not questions.turns.locked():
                listed = await questions.listed(sent)
                shown = [pdu for pdu in sent[:-1] if pdu in (listed or ())]
                if may_slide and listed == sent:
                    return shown
                is_shown = listed != [] and await questions.shows(sent[-1])
                if is_shown or (is_shown is False and await self._is_withheld(sent[-1], poll)):
                    return shown + sent[-1:]
                if monotonic_s() > resend_at and not questions.is_trusted:
                    self._note_late()
                    return None if is_shown is None else shown
            questions.haste = max(0, questions.haste - 3)
            if poll:
                self._note_late()
        return sent

    def _note_late(self) -> None:
        if not self.is_late:
            self.is_late = True
            self._delay.enter_context(self._questions.awaited())

    async def _is_withheld(self, pdu: Pdu, poll: int) -> bool:
        is_worth_asking = (pdu.event.redacts or poll >= LATE_POLL) and not self._questions.is_silent
        return bool(is_worth_asking and await self._questions.withholds(pdu.event))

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

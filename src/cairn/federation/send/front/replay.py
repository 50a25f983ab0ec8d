"""Sending a room's debt to one server, in order and a page at a time."""

from asyncio import Semaphore, sleep
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

from cairn.federation.send.front.parcels import Context, Parcel, in_order, tracked
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.transmitter import rest_after
from cairn.federation.send.shard.catch_up import missed_events
from cairn.federation.send.shard.doubts import due_doubts, end_doubts
from cairn.rooms.outbox.debts import Versions, has_only_doubts, pay
from cairn.rooms.outbox.outbound_rows import Pdu

BLIND_S = 0.03
"""For each repeat, as no answer says when it has left the server's queue."""


@dataclass
class Replay:
    _context: Context
    _questions: Questions
    _turns: list[Semaphore]
    """For a page of a short debt, of a long one, and of events in doubt."""
    _room_id: str
    _queue: Callable[[list[Parcel], str], None]
    held: list[Parcel]
    """Live events of the room that the pages may lack."""
    is_retry: bool = False
    """The pages hold only events that were set aside."""
    versions: Versions = field(default_factory=Versions)
    """That of the replay at the newest page, and that of what is set aside at the first."""
    _start: int = 0
    _paid: int = 0
    _is_long = _is_live = _will_read_again = False

    def takes(self, parcel: Parcel) -> bool:
        """A live event must not overtake the debt."""
        if not (self._is_live or self._will_read_again):
            self.held.append(parcel)
        return not self._is_live

    async def run(self, removal: Pdu | None) -> None:
        await self._push(self._context.parcels([removal] if removal else []))
        failures = count(1)
        while True:
            try:
                await self._send_debt()
                if not self._start:
                    await self._repeat_doubted()
                return
            except Exception as error:
                await rest_after(error, f"Catching {self._questions.server} up", next(failures))

    async def _send_debt(self) -> None:
        names = self._room_id, self._questions.server
        if not self._will_read_again and await self._context.call(has_only_doubts, *names):
            self._queue(self.held, self._room_id)
            self.held, self._is_live = [], True
        while not self._is_live:
            async with self._turns[self._is_long]:
                await self._take_turn()
        self.is_retry = False

    async def _repeat_doubted(self) -> None:
        """Beside the room's window, so that live events do not wait."""
        call, questions, after = self._context.call, self._questions, 0
        names = self._room_id, questions.server
        while True:
            async with self._turns[-1]:
                if not (pdus := await call(due_doubts, *names, after)):
                    return
                held = await self._still_in_doubt(pdus)
                await call(end_doubts, *names, [pdu.number for pdu in pdus if pdu not in held])
                if held and questions.on_held:
                    await questions.on_held(held)
                    await sleep(BLIND_S * len(held))
                after = pdus[-1].number

    async def _still_in_doubt(self, pdus: list[Pdu]) -> list[Pdu]:
        """One question at a time leaves the others to live events."""
        questions = self._questions
        if await questions.are_needed():
            await questions.has_judged(pdus[-1].event)  # This finds out whether it is mute.
        if questions.is_trusted:
            return []
        unlisted = await questions.unlisted(pdus)
        return [p for p in unlisted if not await questions.has_judged(p.event, was_pushed=False)]

    async def _take_turn(self) -> None:
        context, questions, self._will_read_again = self._context, self._questions, False
        names, known = (self._room_id, questions.server), self.versions
        page = await context.call(missed_events, *names, self._start, self._paid, known.replay)
        at_first = known if self._paid else page.versions
        versions = Versions(page.versions.replay, at_first.set_aside)
        self.is_retry = not page.start
        if page.has_more and not self._is_long:
            self._is_long = True
            return
        if page.has_more and page.start:
            self._will_read_again, self.held = True, []
        await context.wait_for_keys()
        pdus = page.pdus
        # Repeats of what it has fetched from other servers would only fill its queue.
        may_ask = pdus and await questions.are_needed()
        if may_ask and await questions.shows(pdus[-1], was_pushed=False):
            pdus = await questions.lacking((await questions.unlisted(pdus))[:-1], was_pushed=False)
        parcels = context.parcels(pdus + page.tips)
        if page.has_more:
            if self.is_retry:  # Live events have overtaken these already.
                parcels, self.held = self.held + parcels, []
            await self._push(parcels)
            await context.call(pay, *names, versions, page.through)
        else:
            parcels, self.held, self._is_live = in_order(parcels + self.held), [], True
            await self._push(parcels)
        self._start, self._paid, self.versions = page.start, page.through, versions

    async def _push(self, parcels: list[Parcel]) -> None:
        if parcels:
            copies, delivered = tracked(parcels)
            self._queue(copies, self._room_id)
            await delivered.wait()

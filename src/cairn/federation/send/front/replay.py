"""Sending a room's debt to one server, in order and a page at a time."""

from asyncio import Semaphore
from collections.abc import Callable
from dataclasses import dataclass, field
from itertools import count

from cairn.federation.send.front.parcels import Context, Parcel, in_order, tracked
from cairn.federation.send.front.questions import Questions
from cairn.federation.send.front.transmitter import rest_after
from cairn.federation.send.shard.catch_up import missed_events
from cairn.rooms.outbox.debts import Versions, pay
from cairn.rooms.outbox.outbound_rows import Pdu


@dataclass
class Replay:
    _context: Context
    _questions: Questions
    _turns: tuple[Semaphore, Semaphore]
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
        while not self._is_live:
            try:
                async with self._turns[self._is_long]:
                    await self._take_turn()
            except Exception as error:
                await rest_after(error, f"Catching {self._questions.server} up", next(failures))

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
        if may_ask and await questions.shows(pdus[-1].event, was_pushed=False):
            pdus = await questions.lacking(pdus, was_pushed=False)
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

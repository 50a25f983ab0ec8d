"""Sending a room's debt to one server, no faster than the server stores it.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, from all
senders together, it drops every one that another of them cites. But for an event whose parent it
lacks, it pulls ten ancestors from the sender. So only every eighth event of a page is pushed at
first, and then whatever the server did not pull. A page is paid once the server has stored it.

`journal/letting-the-peer-pull.md` has the cases.
"""

import logging
from asyncio import Semaphore, gather
from collections.abc import Awaitable, Callable
from dataclasses import dataclass, field
from itertools import count

from cairn.federation.client import REQUESTS_AT_ONCE, Query, endpoint
from cairn.federation.errors import RemoteError
from cairn.federation.outside import remote
from cairn.federation.send.front.blame import PROMPT_S
from cairn.federation.send.front.parcels import Context, Parcel
from cairn.federation.send.front.transmitter import rest_after
from cairn.federation.send.shard.catch_up import Page, missed_events
from cairn.protocol.canonical import JsonObject
from cairn.rooms.outbox.debts import pay, pulled_by
from cairn.rooms.outbox.outbound_rows import Pdu
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

STRIDE = 8
ROOMS_AT_ONCE = 20
"""That have a page on its way to one server."""
SILENCE_S = 10.0
"""A try of a page ends when the server has shown no progress for so long."""
TRIES, LAST_TRIES = 12, 2
"""Silent ones in a row. All but the last repeat their page, which cannot lengthen Synapse's queue.
A server that has never given a sign has only the last. After them nothing waits."""
POLL = Backoff(0.05, 1.0, factor=1.5)
EVENT, SHOWN = "v1/event/{}", (200, 403)
"""Synapse answers 403 for an event that it has, once we have left the room."""


class Turns:
    """What the replays to one server share."""

    def __init__(self) -> None:
        self.first_looks, self.pages = Semaphore(ROOMS_AT_ONCE), Semaphore(ROOMS_AT_ONCE)
        self.questions = Semaphore(REQUESTS_AT_ONCE * 3 // 4)
        """So that members' joins and claims of keys do not queue behind them."""


@dataclass
class Replay:
    _context: Context
    _turns: Turns
    _server: str
    _room_id: str
    _push: Callable[[list[Parcel]], Awaitable[None]]
    """Queues parcels among the server's live ones, and returns once they are delivered."""
    held: list[Parcel] = field(default_factory=list)
    """Live events of the room that the pages may lack."""
    is_whole: bool = True
    """The server has refused none of the room's events."""
    _start: int = 0
    _paid: int = 0
    _tries: int = LAST_TRIES
    _can_show: bool | None = None
    """Whether the server's `/event` gives us what it has. None until it has been asked."""
    _is_thinning = _is_live = _is_level = _will_read_again = False

    def takes(self, parcel: Parcel) -> bool:
        """A live event that went behind thinned ones would be dropped, so it joins the debt."""
        if not (self._is_live or self._will_read_again):
            self.held.append(parcel)
        return not self._is_live

    async def run(self, removal: Pdu | None) -> None:
        """Long debts take turns at a page each. A short one is paid at the first look."""
        if removal:
            await self._push(self._context.parcels([removal]))
        failures, turns = count(1), self._turns
        while not self._is_live:
            try:
                async with turns.first_looks if self._can_show is None else turns.pages:
                    await self._take_turn()
            except Exception as error:
                await rest_after(error, f"Catching {self._server} up", next(failures))

    async def _take_turn(self) -> None:
        names, self._will_read_again = (self._room_id, self._server), False
        page = await self._context.call(missed_events, *names, self._start, self._paid)
        await self._context.wait_for_keys()
        is_long = len(page.pdus) > STRIDE and not self._is_level
        if self._can_show is None and page.pdus and (page.has_more or is_long):
            self._is_thinning = page.has_more
            await self._probe(page.pdus[0])
            return
        if not (page.has_more or (is_long and self._tries > LAST_TRIES)):
            await self._go_live(page)
            return
        if page.start != self._start:
            self._start, self._paid = page.start, 0
        if page.start:
            self._will_read_again, self.held = True, []
        is_stored = not page.pdus or await self._send(page.pdus)
        if is_stored or self._tries < LAST_TRIES:
            await self._context.call(pay, *names, page.start, page.through, self.is_whole)
            self._paid, self._is_level = page.through, not page.has_more

    async def _probe(self, first: Pdu) -> None:
        """A server that denies having the room's auth events is no Synapse, unless it pulls."""
        uris = [self._date_uri(first), *(endpoint(EVENT, each) for each in first.event.auth_events)]
        statuses = {status for status, _ in await gather(*map(self._ask_at_once, uris))}
        self._can_show = not statuses.isdisjoint(SHOWN)
        patience = TRIES if self._can_show else LAST_TRIES, SILENCE_S
        self._tries, self._silence_s = (1, PROMPT_S) if statuses == {404} else patience

    async def _go_live(self, page: Page) -> None:
        listed = {pdu.number for pdu in page.pdus + page.tips}
        later = [p for p in self.held if isinstance(p.row, Pdu) and p.row.number not in listed]
        parcels = self._context.parcels(page.pdus + page.tips) + later
        self._is_live, self.held = True, []
        await self._push(parcels)

    async def _send(self, page: list[Pdu]) -> bool:
        """One try. False unless the server is known to have stored the page."""
        if not self._tries:
            await self._push(self._context.parcels(page))
            return False
        pushed = _thinned(page) if self._is_thinning else []
        is_stored, pulled = await self._push_and_wait(pushed)
        known = pulled | {pdu.event.event_id for pdu in pushed} if is_stored else set()
        rest = [pdu for pdu in page if pdu.event.event_id not in known]
        if rest and self._can_show:
            is_stored, more = await self._push_and_wait(rest)
            pulled |= more
        else:
            await self._push(self._context.parcels(rest))
        self._is_thinning = bool(pulled) or not is_stored
        self._tries = TRIES if is_stored else self._tries - 1
        if not self._tries:
            logger.warning("%s shows nothing of what it takes in %s", self._server, self._room_id)
        return is_stored

    async def _push_and_wait(self, waiting: list[Pdu]) -> tuple[bool, set[str]]:
        """Whether the server has stored these, and all of the page that its pulls have named.

        Repeats would only fill its queue, so what it has from other senders is not pushed.
        A pull's answer may be lost, so a pull counts as proof only where nothing is shown.
        """
        dated = await gather(*(self._ask(self._date_uri(p)) for p in waiting if self._can_show))
        held = [nearest.get("event_id") for _, nearest in dated]
        waiting = [pdu for pdu in waiting if pdu.event.event_id not in held]
        await self._push(self._context.parcels(waiting))
        polls, heard_at, pulled = 0, monotonic_s(), set[str]()
        while waiting and monotonic_s() - heard_at < self._silence_s:
            await POLL.wait(polls := polls + 1)
            before = len(waiting), pulled
            pulled = await self._context.call(pulled_by, self._room_id, self._server)
            if waiting[-1].event.event_id in pulled and not self._can_show:
                waiting = []
            elif await self._shows(waiting[-1]):
                self._can_show, shown = True, await gather(*map(self._shows, waiting[:-1]))
                waiting = [pdu for pdu, has in zip(waiting, shown, strict=False) if not has]
            if before != (len(waiting), pulled):
                heard_at, self._silence_s = monotonic_s(), SILENCE_S
        return not waiting, pulled

    async def _shows(self, pdu: Pdu) -> bool:
        """By date if possible, as `/event` also gives what is held only as another's parent.

        Several events can have one date. And no date gives a rejected event, so `/event` is
        believed once two tries have failed.
        """
        status, nearest = await self._ask(self._date_uri(pdu))
        if nearest.get("event_id") == pdu.event.event_id:
            return True
        is_older = status == 200 and nearest.get("origin_server_ts") != pdu.event.origin_server_ts
        if is_older and TRIES - self._tries < 2:
            return False
        return (await self._ask(endpoint(EVENT, pdu.event.event_id)))[0] in SHOWN

    def _date_uri(self, pdu: Pdu) -> str:
        query: Query = {"ts": pdu.event.origin_server_ts, "dir": "b"}
        return endpoint("v1/timestamp_to_event/{}", self._room_id, query=query)

    async def _ask(self, uri: str) -> tuple[int, JsonObject]:
        async with self._turns.questions:
            return await self._ask_at_once(uri)

    async def _ask_at_once(self, uri: str) -> tuple[int, JsonObject]:
        call = remote(self._context.front).call
        try:
            return 200, await call(self._server, "GET", uri, JsonObject, timeout_s=SILENCE_S)
        except RemoteError as error:
            return error.status, {}


def _thinned(page: list[Pdu]) -> list[Pdu]:
    """The last, and enough others that one pull from each reaches the one before.

    A pull also gives other servers' events, so distance is counted in all of the room's.
    """
    chosen = page[-1:]
    for pdu in reversed(page):
        if pdu.number <= chosen[-1].number - STRIDE:
            chosen.append(pdu)
    return chosen[::-1]

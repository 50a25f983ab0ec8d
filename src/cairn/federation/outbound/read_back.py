"""Sending a catch-up or a long queue no faster than the server stores it.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, it drops
every one that another cites. So a room's next page waits until the server shows the last.
"""

import asyncio
import logging
from collections import Counter, deque
from collections.abc import Callable
from functools import partial
from math import inf

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.outbound.transmitter import Transmitter
from cairn.federation.outside import remote
from cairn.federation.transactions import MAX_PDUS
from cairn.protocol import names
from cairn.protocol.identifiers import server_of
from cairn.rooms.remote.outbound_rows import Pdu
from cairn.runtime.backoff import Backoff
from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

STRIDE = 10
PATIENCE_S = 20.0
"""For each stride of a page. A server may drop an event, or never show us any."""
MAX_STALLS = 3
"""After so many pages in a row that it does not show, a room's pages no longer wait."""
MAX_REPEATED = 1000
BACKLOG_PATIENCE_S = 5.0
"""Shorter, since this server is present, and all that is live waits too."""
MOST_UNSHOWN = 40
"""Of one room. With one more transaction, that is still under Synapse's 100."""
SAFE_BURST = MOST_UNSHOWN + MAX_PDUS
MOST_GROWTH, LONGEST_GROWTH_S = 1000, 20.0
"""By how many events, and for how long on end, waiting may make a queue grow."""
REST_S = 600.0
"""How long a server is not waited for, once that has been in vain."""
POLL = Backoff(0.1, 1.0)


class ReadBack:
    """For one catch-up of one server."""

    def __init__(self, front: Front, transmitter: Transmitter, stalls: Counter[str]) -> None:
        self._front = front
        self._transmitter = transmitter
        self._stalls = stalls
        self.unconfirmed: set[str] = set()
        """Rooms with a page that the server did not show. Their debts must stay until the end."""
        self.to_repeat = deque[Pdu](maxlen=MAX_REPEATED)
        """Redactions and removals that may have been dropped among the messages."""

    async def wait_for(self, room_id: str, page: list[Pdu]) -> None:
        """Ends early if the delivery is abandoned."""
        ours = [pdu for pdu in page if server_of(pdu.event.sender) == self._front.server_name]
        if ours and self._stalls[room_id] < MAX_STALLS:
            if await _is_stored(self._front, self._transmitter, ours, PATIENCE_S):
                del self._stalls[room_id]
            else:
                self._stalls[room_id] += 1
        if self._stalls[room_id]:
            self.unconfirmed.add(room_id)
        if room_id in self.unconfirmed:
            self.to_repeat.extend(filter(self._is_essential, ours))

    def _is_essential(self, pdu: Pdu) -> bool:
        event = pdu.event
        if event.type == names.MEMBER and event.membership in ("leave", "ban"):
            return server_of(event.state_key or "") == self._transmitter.server
        return event.type == names.REDACTION


class PacedBacklog:
    """A queue that could overrun the server, whatever made it so long.

    It is no debt, so nothing is sent again. A server that does not show a page, or is slower than
    our members, is not waited for in the next `REST_S`.
    """

    def __init__(self, front: Front, transmitter: Transmitter, queued: Callable[[], int]) -> None:
        self._front = front
        self._transmitter = transmitter
        self._queued = queued
        self._unshown: dict[str, list[Pdu]] = {}
        self._sent_since_wait = self._queued_after_wait = 0
        self._growth, self._growing_s = 0, 0.0
        """Only what arrives during a wait counts. What an outage adds is not the pacing's doing."""
        self._stalls, self._stalled_at, self._is_resting = 0, -inf, False

    async def wait_for(self, sent: list[Pdu]) -> None:
        if self._is_still_resting():
            return
        for pdu in sent:
            if server_of(pdu.event.sender) == self._front.server_name:
                self._unshown.setdefault(pdu.event.room_id, []).append(pdu)
        self._sent_since_wait += len(sent)
        if self._fits():
            self._forget()
            return
        rooms = self._unshown.keys() & {pdu.event.room_id for pdu in sent}
        full = [room_id for room_id in rooms if len(self._unshown[room_id]) >= MOST_UNSHOWN]
        if full and not await self._keeps_up([self._unshown.pop(room_id) for room_id in full]):
            self._forget()
            self._stalls, self._stalled_at, self._is_resting = self._stalls + 1, monotonic_s(), True

    def _is_still_resting(self) -> bool:
        if monotonic_s() - self._stalled_at > REST_S:
            self._stalls, self._is_resting = 0, False
        elif self._transmitter.was_delayed and self._stalls < MAX_STALLS:
            self._is_resting = False  # An outage may be why it showed nothing.
        return self._is_resting

    def _fits(self) -> bool:
        """All that is queued could go at once, even if it were of one room."""
        spare = SAFE_BURST - (queued := self._queued())
        return not queued or (
            spare >= 0 and all(len(page) <= spare for page in self._unshown.values())
        )

    def _forget(self) -> None:
        self._unshown.clear()
        self._sent_since_wait, self._growth, self._growing_s = 0, 0, 0.0

    async def _keeps_up(self, pages: list[list[Pdu]]) -> bool:
        began_s = monotonic_s()
        # What the deliveries since the last wait have gained on the queue, if anything.
        gained = min(max(0, self._queued_after_wait - self._queued()), self._sent_since_wait)
        level = self._queued() + gained

        def is_outrun() -> bool:
            return self._growth + self._queued() - level > MOST_GROWTH

        is_stored = partial(_is_stored, self._front, self._transmitter)
        shown = await asyncio.gather(
            *(is_stored(page, BACKLOG_PATIENCE_S, is_outrun) for page in pages)
        )
        growth, self._sent_since_wait = self._queued() - level, 0
        self._queued_after_wait = self._queued()
        self._growth = max(0, self._growth + growth)
        self._growing_s = self._growing_s + monotonic_s() - began_s if growth > 0 else 0.0
        return all(shown) and self._growth <= MOST_GROWTH and self._growing_s <= LONGEST_GROWTH_S


async def _is_stored(
    front: Front,
    transmitter: Transmitter,
    page: list[Pdu],
    patience_s: float,
    must_go_on: Callable[[], bool] = lambda: False,
) -> bool:
    """The last event decides. The others show that a slow server is still at work."""
    newest_first = [pdu.event.event_id for pdu in page[::-STRIDE]]
    shows = partial(_shows, front, transmitter.server, patience_s)
    deadline_s, polls = monotonic_s() + patience_s, 0
    while not await shows(newest_first[0]):
        if transmitter.is_abandoned or must_go_on():
            return False
        if len(newest_first) > 1 and await shows(newest_first[-1]):
            newest_first.pop()
            deadline_s = monotonic_s() + patience_s
        elif monotonic_s() >= deadline_s:
            logger.warning(
                "%s does not show %s, which it took", transmitter.server, newest_first[0]
            )
            return False
        await POLL.wait(polls := polls + 1)
    return True


async def _shows(front: Front, server: str, patience_s: float, event_id: str) -> bool:
    try:
        async with asyncio.timeout(patience_s):
            await remote(front).call_raw(server, "GET", endpoint("v1/event/{}", event_id))
    except Refused as refusal:
        return refusal.remote_status == 403  # It has the event, but we have left the room.
    except (Unreachable, TimeoutError):
        return False
    return True

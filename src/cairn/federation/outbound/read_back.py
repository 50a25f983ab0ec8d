"""Sending a long catch-up no faster than the server stores it.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, it drops
every one that another cites. So a room's next page waits until the server shows the last.
"""

import asyncio
import logging
from collections import Counter, deque
from functools import partial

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
    """The queue that has built up behind an outage or a catch-up, until it has drained.

    It is no debt, so nothing is sent again. The pacing ends for a server that does not show a page,
    or is slower than our members.
    """

    def __init__(self, front: Front, transmitter: Transmitter, queued: int) -> None:
        self._front = front
        self._transmitter = transmitter
        self._most_queued = queued + MAX_PDUS
        self._unshown: dict[str, list[Pdu]] = {}

    async def wait_for(self, sent: list[Pdu], queued: int) -> bool:
        """False if the rest is to go without a wait."""
        if not 0 < queued <= self._most_queued:
            return False
        for pdu in sent:
            if server_of(pdu.event.sender) == self._front.server_name:
                self._unshown.setdefault(pdu.event.room_id, []).append(pdu)
        full = [room_id for room_id, pdus in self._unshown.items() if len(pdus) >= MOST_UNSHOWN]
        waits = [
            _is_stored(
                self._front, self._transmitter, self._unshown.pop(room_id), BACKLOG_PATIENCE_S
            )
            for room_id in full
        ]
        return all(await asyncio.gather(*waits))


async def _is_stored(
    front: Front, transmitter: Transmitter, page: list[Pdu], patience_s: float
) -> bool:
    """The last event decides. The others show that a slow server is still at work."""
    newest_first = [pdu.event.event_id for pdu in page[::-STRIDE]]
    shows = partial(_shows, front, transmitter.server, patience_s)
    deadline_s, polls = monotonic_s() + patience_s, 0
    while not await shows(newest_first[0]):
        if transmitter.is_abandoned:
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

"""Sending a long catch-up no faster than the server stores it.

Synapse answers 200 once it has queued a transaction's events. When 100 wait in one room, it drops
every one that another cites. So a room's next page waits until the server shows the last.
"""

import asyncio
import logging
from collections import Counter, deque

from cairn.cluster.front import Front
from cairn.federation.client import endpoint
from cairn.federation.errors import Refused, Unreachable
from cairn.federation.outbound.transmitter import Transmitter
from cairn.federation.outside import remote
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
            if await self._is_stored([pdu.event.event_id for pdu in ours[::-STRIDE]]):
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

    async def _is_stored(self, newest_first: list[str]) -> bool:
        """The first decides. The others show that a slow server is still at work."""
        deadline_s, polls = monotonic_s() + PATIENCE_S, 0
        while not await self._shows(newest_first[0]):
            if self._transmitter.is_abandoned:
                return False
            if len(newest_first) > 1 and await self._shows(newest_first[-1]):
                newest_first.pop()
                deadline_s = monotonic_s() + PATIENCE_S
            elif monotonic_s() >= deadline_s:
                server = self._transmitter.server
                logger.warning("%s does not show %s, which it took", server, newest_first[0])
                return False
            await POLL.wait(polls := polls + 1)
        return True

    async def _shows(self, event_id: str) -> bool:
        client, uri = remote(self._front), endpoint("v1/event/{}", event_id)
        try:
            async with asyncio.timeout(PATIENCE_S):
                await client.call_raw(self._transmitter.server, "GET", uri)
        except Refused as refusal:
            return refusal.remote_status == 403  # It has the event, but we have left the room.
        except (Unreachable, TimeoutError):
            return False
        return True

"""Bounding the memory that incoming transactions take, by holding them before they are parsed.

A server has one transaction in flight, so holding it slows that server down and loses nothing.
A refusal would make it back off for minutes.
"""

import asyncio
from collections import deque

from cairn.cluster.front import Front
from cairn.protocol.errors import retry_later

MAX_PARSED_BYTES = 8 << 20
"""Of bodies. Parsed, they take about ten times as much."""
SHARE_BYTES = MAX_PARSED_BYTES // 4
"""With this much, an origin waits. No transaction counts for more, so none shuts all others out."""
MAX_HELD_BYTES = 128 << 20
HOLD_S = 45.0
"""Synapse waits 60 s for the reply."""
RETRY_AFTER_MS = 5000


class Intake:
    def __init__(self, front: Front) -> None:
        self._parsed_bytes = self._held_bytes = 0
        self._bytes_of: dict[str, int] = {}
        self._held: deque[tuple[asyncio.Future[None], str, int]] = deque()

    async def enter(self, origin: str, size: int) -> None:
        """Unless this raises, call `leave` with the same arguments."""
        if not self._held and self._has_room(origin):
            self._count(origin, size)
            return
        if self._held_bytes + size > MAX_HELD_BYTES:
            raise retry_later("The server is busy", RETRY_AFTER_MS)
        turn: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._held.append((turn, origin, size))
        self._held_bytes += size
        self._admit_held()
        try:
            await asyncio.wait([turn], timeout=HOLD_S)
        except asyncio.CancelledError:
            if not turn.cancel():
                self.leave(origin, size)
            raise
        finally:
            self._held_bytes -= size
        if turn.cancel():
            raise retry_later("The server is busy", RETRY_AFTER_MS)

    def leave(self, origin: str, size: int) -> None:
        self._count(origin, -size)
        if self._held:
            self._admit_held()

    def _has_room(self, origin: str) -> bool:
        own = self._bytes_of.get(origin, 0)
        return self._parsed_bytes < MAX_PARSED_BYTES and own < SHARE_BYTES

    def _count(self, origin: str, size: int) -> None:
        size = max(-SHARE_BYTES, min(size, SHARE_BYTES))
        self._parsed_bytes += size
        if own := self._bytes_of.pop(origin, 0) + size:
            self._bytes_of[origin] = own

    def _admit_held(self) -> None:
        passed_over = []
        while self._held and self._parsed_bytes < MAX_PARSED_BYTES:
            turn, origin, size = entry = self._held.popleft()
            if turn.done():
                continue
            if self._has_room(origin):
                self._count(origin, size)
                turn.set_result(None)
            else:
                passed_over.append(entry)
        self._held.extendleft(reversed(passed_over))

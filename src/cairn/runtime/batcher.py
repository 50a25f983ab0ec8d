"""When the messages that are in no hurry leave a process.

A frame costs a packet, and a wake-up at both ends, whatever it carries. Connections grow with the
square of the cluster, so on a large one nearly every message would travel alone. A process that is
busy with many peers therefore sends to all of them on a beat. The beat follows the wall clock, so
that their frames also arrive together. Only the saving depends on clocks agreeing.
"""

import asyncio
import time
from collections.abc import Callable
from weakref import WeakKeyDictionary

GATHER_S = 0.05
"""The least time between such frames on a connection, in a process that is not busy."""
BEAT_S = 0.2
BUSY_PEERS, BUSY_MESSAGES = 8, 100
"""In a second."""

Flush = Callable[[], None]


class Gatherer:
    def __init__(self) -> None:
        self.messages = 0
        self._peers: set[Flush] = set()
        self._counting_until = 0.0
        self._is_busy = False
        self._due: list[Flush] = []

    def schedule(self, flush: Flush, flushed_at: float) -> None:
        """Call `flush` once, when its connection's next frame is due."""
        now, loop = time.monotonic(), asyncio.get_running_loop()
        if now > self._counting_until:
            is_recent = now < self._counting_until + 1
            is_much = len(self._peers) >= BUSY_PEERS and self.messages >= BUSY_MESSAGES
            self._is_busy = is_recent and is_much
            self._counting_until, self.messages = now + 1, 0
            self._peers.clear()
        self._peers.add(flush)
        if not self._is_busy:
            loop.call_later(flushed_at + GATHER_S - now, flush)
            return
        if not self._due:
            loop.call_later(BEAT_S - time.time() % BEAT_S, self._beat)
        self._due.append(flush)

    def _beat(self) -> None:
        due, self._due = self._due, []
        for flush in due:
            flush()


_gatherers: WeakKeyDictionary[asyncio.AbstractEventLoop, Gatherer] = WeakKeyDictionary()


def gatherer(loop: asyncio.AbstractEventLoop) -> Gatherer:
    return _gatherers.setdefault(loop, Gatherer())

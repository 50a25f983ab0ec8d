"""Answering new TLS connections no faster than the open ones can bear.

A handshake takes most of a millisecond. Hundreds of servers that call at once would otherwise all
be answered in one turn of the event loop, while every live request waited.
"""

import asyncio
import time
from collections import deque
from collections.abc import Callable
from weakref import WeakKeyDictionary

SHARE_OF_TIME = 0.2
BURST_S = 0.004
"""Of work, which a front that has had none lately does with no wait."""
REST_S = 0.004


class Handshakes:
    def __init__(self) -> None:
        self._waiting: deque[Callable[[], None]] = deque()
        self._credit_s = BURST_S
        self._earned_at = time.monotonic()

    def join(self, answer: Callable[[], None]) -> None:
        self._waiting.append(answer)
        if len(self._waiting) == 1:
            self._earn()
            self._credit_s = min(self._credit_s, BURST_S)
            self._serve()

    def _earn(self) -> None:
        now = time.monotonic()
        self._credit_s += (now - self._earned_at) * SHARE_OF_TIME
        self._earned_at = now

    def _serve(self) -> None:
        """The credit of a long turn is kept whole, so a busy front still takes connections."""
        self._earn()
        try:
            while self._waiting and self._credit_s > 0:
                started = time.thread_time()
                self._waiting.popleft()()
                self._credit_s -= time.thread_time() - started
        finally:
            if self._waiting:
                asyncio.get_running_loop().call_later(REST_S, self._serve)


_queues: WeakKeyDictionary[asyncio.AbstractEventLoop, Handshakes] = WeakKeyDictionary()


def handshakes() -> Handshakes:
    """All the ports of a process share one."""
    return _queues.setdefault(asyncio.get_running_loop(), Handshakes())

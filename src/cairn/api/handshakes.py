"""Answering new TLS connections no faster than the open ones can bear.

A handshake takes up to a few milliseconds. Hundreds of servers that call at once would otherwise
all be answered in one turn of the event loop, while every live request waited.

A long line is served from its end. At its head would be those who are just giving up, so nearly
every handshake would be wasted, and their retries would keep the line long.
"""

import asyncio
import time
from collections import OrderedDict
from collections.abc import Callable
from weakref import WeakKeyDictionary

SHARE_OF_TIME, SHARE_WHEN_LONG = 0.2, 0.5
LONG_WAIT_S = 3.0
"""The line is long once someone has waited this. Callers commonly give up at 10 s."""
BURST_S = 0.004
"""Of work, which a front that has had none lately does with no wait."""
REST_S = 0.004

Answer = Callable[[], None]


class Handshakes:
    def __init__(self) -> None:
        self._waiting: OrderedDict[Answer, float] = OrderedDict()
        self._credit_s = BURST_S
        self._earned_at = time.monotonic()
        self._is_resting = False

    def join(self, answer: Answer) -> None:
        self._waiting[answer] = time.monotonic()
        if not self._is_resting:
            self._earn(SHARE_OF_TIME)
            self._credit_s = min(self._credit_s, BURST_S)
            self._serve()

    def leave(self, answer: Answer) -> None:
        self._waiting.pop(answer, None)

    def _earn(self, share: float) -> None:
        now = time.monotonic()
        self._credit_s += (now - self._earned_at) * share
        self._earned_at = now

    def _serve(self) -> None:
        """The credit of a long turn is kept whole, so a busy front still takes connections."""
        now = time.monotonic()
        is_long = now - next(iter(self._waiting.values()), now) > LONG_WAIT_S
        self._earn(SHARE_WHEN_LONG if is_long else SHARE_OF_TIME)
        try:
            while self._waiting and self._credit_s > 0:
                started = time.thread_time()
                self._waiting.popitem(last=is_long)[0]()
                self._credit_s -= time.thread_time() - started
        finally:
            self._is_resting = bool(self._waiting)
            if self._is_resting:
                asyncio.get_running_loop().call_later(REST_S, self._serve)


_queues: WeakKeyDictionary[asyncio.AbstractEventLoop, Handshakes] = WeakKeyDictionary()


def handshakes() -> Handshakes:
    """All the ports of a process share one."""
    return _queues.setdefault(asyncio.get_running_loop(), Handshakes())

"""Answering new TLS connections beside the event loop.

A handshake takes up to a few milliseconds, nearly all in OpenSSL and without the interpreter's
lock. When a node dies, its clients all call at once. On the loop their handshakes would either hold
up every live request, or be rationed while the machine's other cores were idle.

A long line is served from its end. At its head would be those who are just giving up, so nearly
every handshake would be wasted, and their retries would keep the line long.
"""

import logging
import threading
from collections import OrderedDict
from collections.abc import Callable
from functools import cache

from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

THREADS = 2
"""One works while the other waits for the interpreter. A flood can take no more cores than this."""
LONG_WAIT_S = 3.0
"""The line is long once someone has waited this. Callers commonly give up at 10 s."""

Answer = Callable[[], None]
"""Runs in another thread."""


class Handshakes:
    def __init__(self) -> None:
        self._waiting: OrderedDict[Answer, float] = OrderedDict()
        self._changed = threading.Condition()
        for _ in range(THREADS):
            threading.Thread(target=self._serve, name="handshakes", daemon=True).start()

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    def join(self, answer: Answer) -> None:
        with self._changed:
            self._waiting[answer] = monotonic_s()
            self._changed.notify()

    def leave(self, answer: Answer) -> bool:
        """False if a thread has taken it."""
        with self._changed:
            return self._waiting.pop(answer, None) is not None

    def _serve(self) -> None:
        while True:
            try:
                self._take_next()()
            except Exception:
                logger.exception("A handshake failed")

    def _take_next(self) -> Answer:
        with self._changed:
            self._changed.wait_for(lambda: self._waiting)
            is_long = monotonic_s() - next(iter(self._waiting.values())) > LONG_WAIT_S
            return self._waiting.popitem(last=is_long)[0]


@cache
def handshakes() -> Handshakes:
    """All the ports of a process share one."""
    return Handshakes()

"""Answering new TLS connections beside the event loop.

A handshake takes up to a few milliseconds, nearly all in OpenSSL and without the interpreter's
lock. When a node dies, its clients all call at once. On the loop their handshakes would either hold
up every live request, or be rationed while the machine's other cores were idle.

A long line is served from its end. At its head would be those who are just giving up, so nearly
every handshake would be wasted, and their retries would keep the line long.
"""

import threading
import time
from collections import OrderedDict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import cache

THREADS = 2
"""One works while the other waits for the interpreter. A flood can take no more cores than this."""
LONG_WAIT_S = 3.0
"""The line is long once someone has waited this. Callers commonly give up at 10 s."""

Answer = Callable[[], None]
"""Runs in another thread."""


class Handshakes:
    def __init__(self) -> None:
        self._waiting: OrderedDict[Answer, float] = OrderedDict()
        self._lock = threading.Lock()
        self._threads = ThreadPoolExecutor(THREADS, "handshakes")

    def join(self, answer: Answer) -> None:
        with self._lock:
            self._waiting[answer] = time.monotonic()
        self._threads.submit(self._serve_one)

    def leave(self, answer: Answer) -> None:
        with self._lock:
            self._waiting.pop(answer, None)

    def _serve_one(self) -> None:
        with self._lock:
            if not self._waiting:
                return
            is_long = time.monotonic() - next(iter(self._waiting.values())) > LONG_WAIT_S
            answer, _ = self._waiting.popitem(last=is_long)
        answer()


@cache
def handshakes() -> Handshakes:
    """All the ports of a process share one."""
    return Handshakes()

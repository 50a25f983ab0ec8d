"""Answering new TLS connections beside the event loop.

A handshake takes up to a few milliseconds, nearly all in OpenSSL and without the interpreter's
lock. When a node dies, its clients all call at once. On the loop their handshakes would either hold
up every live request, or be rationed while the machine's other cores were idle.

Addresses take turns. A long line, of addresses or within one, is served from its end. At its head
would be those who are just giving up, so nearly every handshake would be wasted, and their retries
would keep the line long.
"""

import logging
import threading
from collections import OrderedDict
from collections.abc import Callable, Reversible
from dataclasses import dataclass, field
from functools import cache
from typing import TypeVar

from cairn.runtime.clock import monotonic_s

logger = logging.getLogger(__name__)

T = TypeVar("T")

THREADS = 2
"""One works while the other waits for the interpreter. A flood can take no more cores than this."""
LONG_WAIT_S = 3.0
"""The line is long once someone has waited this. Callers commonly give up at 10 s."""

Answer = Callable[[], None]
"""Runs in another thread."""


@dataclass(slots=True)
class _Line:
    waits_since: float
    """For its next turn."""
    arrivals: OrderedDict[Answer, float] = field(default_factory=OrderedDict)


class Handshakes:
    def __init__(self) -> None:
        self._waiting: dict[Answer, str] = {}
        self._lines: OrderedDict[str, _Line] = OrderedDict()
        self._changed = threading.Condition()
        for _ in range(THREADS):
            threading.Thread(target=self._serve, name="handshakes", daemon=True).start()

    @property
    def waiting(self) -> int:
        return len(self._waiting)

    def join(self, answer: Answer, party: str = "") -> None:
        with self._changed:
            self._waiting[answer], now = party, monotonic_s()
            self._lines.setdefault(party, _Line(now)).arrivals[answer] = now
            self._changed.notify()

    def leave(self, answer: Answer) -> bool:
        """False if a thread has taken it."""
        with self._changed:
            if (party := self._waiting.pop(answer, None)) is None:
                return False
            del self._lines[party].arrivals[answer]
            if not self._lines[party].arrivals:
                del self._lines[party]
            return True

    def _serve(self) -> None:
        while True:
            try:
                self._take_next()()
            except Exception:
                logger.exception("A handshake failed")

    def _take_next(self) -> Answer:
        with self._changed:
            self._changed.wait_for(lambda: self._waiting)
            long_ago = (now := monotonic_s()) - LONG_WAIT_S
            first_since = next(iter(self._lines.values())).waits_since
            is_long = first_since < long_ago
            line = self._lines[party := _next_in(self._lines, is_long)]
            answer = _next_in(line.arrivals, next(iter(line.arrivals.values())) < long_ago)
            line.waits_since = first_since if is_long else now
            self._lines.move_to_end(party, last=not is_long)
            self.leave(answer)
            return answer


def _next_in(line: Reversible[T], is_long: bool) -> T:
    return next(reversed(line) if is_long else iter(line))


@cache
def handshakes() -> Handshakes:
    """All the ports of a process share one."""
    return Handshakes()

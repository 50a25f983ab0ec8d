"""Where new work waits, still encoded, while a shard worker has more than it can do.

A shard serves its queue in order. If every caller were let in, each step of work that is already
under way, such as fetching a parent or reading the outbound log, would wait behind all of them,
and acknowledged events would become readable ever later. So only a few calls of each `Kind` are
inside at once. A call is inside until it has run, not until its commit, so a slow log narrows
nothing.
"""

import asyncio
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass

from msgspec import Raw

from cairn.net.rpc.connection import Connection
from cairn.protocol.errors import retry_later
from cairn.runtime.clock import monotonic_s

LEAST_WEIGHT = 1024
"""A call weighs its size in bytes, which follows the number of its events, and at least this."""
TURN_WEIGHT = 32 << 10
"""What one line may send in before the next has its turn."""
MAX_WAITING_WEIGHT = 32 << 20
STALL_S = 0.1
"""If no call has ended in this time, those inside wait for something other than the processor."""
LONGEST_STAY_S = 1.0
RETRY_AFTER_MS = 2000

Start = Callable[[Connection, int, Raw, Callable[[], None]], None]
"""Starts a call, and calls its last argument when the call has run, if it ever does."""


@dataclass(frozen=True, slots=True)
class Kind:
    window: int
    """The weight that may be inside at once."""


INGEST, READS = Kind(128 << 10), Kind(32 << 10)

HELD: dict[str, tuple[Kind, float]] = {}
"""By the name of an operation: its kind, and the wait past which new callers are refused."""


@dataclass(slots=True, eq=False)
class _Waiting:
    start: Start
    caller: Connection
    number: int
    body: Raw
    weight: int
    since: float


class CallQueue:
    """Each operation has a line for each shard, and lines take turns. So a flooded room holds up
    neither other shards nor its own local senders."""

    def __init__(self, kind: Kind) -> None:
        self._room = kind.window
        self._inside: dict[_Waiting, float] = {}
        self._lines: dict[tuple[str, int], deque[_Waiting]] = {}
        self._waiting_weight = self._turn_weight = 0
        self._moved_at = 0.0
        self._is_admitting = self._is_watching = False

    def enter(
        self, name: str, shard: int, start: Start, caller: Connection, number: int, body: Raw
    ) -> None:
        now = monotonic_s()
        visitor = _Waiting(start, caller, number, body, max(len(body), LEAST_WEIGHT), now)
        if self._room > 0 and not self._lines:
            self._admit(visitor)
            return
        line = self._lines.get((name, shard))
        if line and (
            self._waiting_weight > MAX_WAITING_WEIGHT or now - line[0].since > HELD[name][1]
        ):
            raise retry_later("The server is busy", RETRY_AFTER_MS)
        # A copy, as the body would keep alive the whole frame that it came in.
        visitor.body = body.copy()
        self._lines.setdefault((name, shard), deque()).append(visitor)
        self._waiting_weight += visitor.weight
        self._watch()

    def _admit(self, visitor: _Waiting) -> None:
        self._inside[visitor] = self._moved_at = monotonic_s()
        self._room -= visitor.weight
        try:
            visitor.start(visitor.caller, visitor.number, visitor.body, lambda: self._end(visitor))
        except Exception as error:
            self._end(visitor)
            visitor.caller.refuse(visitor.number, error)

    def _end(self, visitor: _Waiting) -> None:
        if self._inside.pop(visitor, None) is None:
            return
        self._room += visitor.weight
        self._moved_at = monotonic_s()
        if self._lines and not self._is_admitting:
            # This runs inside an operation, which must not start another.
            self._is_admitting = True
            asyncio.get_running_loop().call_soon(self._admit_waiting)

    def _admit_waiting(self) -> None:
        while self._lines and self._room > 0:
            line = self._lines[key := next(iter(self._lines))]
            visitor = line.popleft()
            self._turn_weight += visitor.weight
            if not line or self._turn_weight >= TURN_WEIGHT:
                self._turn_weight = 0
                del self._lines[key]
                if line:
                    self._lines[key] = line
            self._waiting_weight -= visitor.weight
            if visitor.caller.is_open:
                self._admit(visitor)
        self._is_admitting = False

    def _watch(self) -> None:
        if self._lines and not self._is_watching:
            self._is_watching = True
            asyncio.get_running_loop().call_later(STALL_S / 2, self._stop_counting_the_stuck)

    def _stop_counting_the_stuck(self) -> None:
        now, self._is_watching = monotonic_s(), False
        is_stalled = now - self._moved_at > STALL_S
        for visitor, since in list(self._inside.items()):
            if is_stalled or now - since > LONGEST_STAY_S:
                self._end(visitor)
        self._watch()

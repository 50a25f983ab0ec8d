"""When a batch leaves: at once while there is CPU to spare, and later as the load rises.

A frame or a commit costs much the same whatever it carries, in packets and wake-ups at both ends.
"""

import asyncio
from collections.abc import Callable
from math import floor, inf, log2
from weakref import WeakKeyDictionary

from cairn.runtime.clock import beat_clock_s
from cairn.runtime.load import load

LONGEST_BEAT_S = 0.2
SHORTEST_BEAT_S = LONGEST_BEAT_S / 16
LONGEST_ROUND_S = 0.03
"""A slower answer than this is a fault elsewhere, and no reason to hold work here."""
ROUNDS_REMEMBERED = 8
EARLY_TIMER_S = 0.002
"""How early the loop may run a timer."""

Flush = Callable[[], None]


class Gatherer:
    """For messages that no client is waiting for. They leave for all peers together, on a beat.

    Beats are halvings of the longest and follow a shared clock, so that frames from different
    processes also arrive together. Only the saving depends on clocks agreeing.
    """

    def __init__(self) -> None:
        self.is_ticking = False
        """The cluster is busy. A worker would spend what the ticks save on more frequent pushes."""
        self._longest_s = inf
        self._due: list[Flush] = []
        self._links: list[Flush] = []
        self._is_scheduled = False

    def fit_to(self, listeners: int) -> None:
        """A beat costs a frame for each listener, so with few of them a long one saves little."""
        self._longest_s = SHORTEST_BEAT_S * listeners

    def beat_s(self) -> float:
        """Zero while the process has CPU to spare."""
        is_held = self.is_ticking and self._longest_s < inf
        hold_s = min(self._longest_s, LONGEST_BEAT_S if is_held else load.hold_s(LONGEST_BEAT_S))
        if hold_s < SHORTEST_BEAT_S:
            return 0.0
        return SHORTEST_BEAT_S * 2.0 ** floor(log2(hold_s / SHORTEST_BEAT_S))

    def schedule(self, flush: Flush) -> None:
        """Call `flush` once, at the next beat. What it gives to a link leaves in that beat."""
        self._due.append(flush)
        self._await_beat()

    def schedule_link(self, flush: Flush, far_beat_s: float = 0.0) -> None:
        """Links are flushed last, so that each sends one frame.

        A far end that is busy pays for each frame, however idle this process is. A link to one
        waits for the longer of the two beats. What is given to it during a beat waits for the
        next, and so mostly leaves with some call instead.
        """
        if far_beat_s:
            beat_s = max(far_beat_s, self.beat_s())
            wait_s = beat_s - (beat_clock_s() + EARLY_TIMER_S) % beat_s + EARLY_TIMER_S
            asyncio.get_running_loop().call_later(wait_s, flush)
        else:
            self._links.append(flush)
            self._await_beat()

    def _await_beat(self) -> None:
        if self._is_scheduled:
            return
        self._is_scheduled = True
        loop = asyncio.get_running_loop()
        if beat_s := self.beat_s():
            loop.call_later(beat_s - beat_clock_s() % beat_s, self._beat)
        else:
            loop.call_soon(self._beat)

    def _beat(self) -> None:
        try:
            due, self._due = self._due, []
            for flush in due:
                flush()
        finally:
            links, self._links, self._is_scheduled = self._links, [], False
            for flush in links:
                flush()
            if self._due:
                self._await_beat()


class Cadence:
    """For rounds that callers wait for, such as commits. Holds are in proportion to a round's time.

    With CPU to spare two rounds overlap, so that work waits a quarter of a round for the next. A
    busy process sends one at a time, and so spends half as much on them.
    """

    def __init__(self) -> None:
        self._round_s = 0.0

    def note_round(self, took_s: float) -> None:
        self._round_s += (min(took_s, LONGEST_ROUND_S) - self._round_s) / ROUNDS_REMEMBERED

    def spacing_s(self, is_overlapping: bool, longest_s: float = 0.0) -> float:
        """The least time between two rounds' starts. `longest_s` is for quick but costly ones."""
        held_s = load.hold_s(max(self._round_s, longest_s))
        return max(held_s, self._round_s / 2 if is_overlapping else 0.0)


def next_round(
    wanted_in_s: float, allowed_in_s: float, spacing_s: float, longest_s: float
) -> tuple[float, float]:
    """How long to wait for a round, and the period of the cycle that it falls on, or zero.

    A busy process rounds its spacing to `longest_s` or to half of that, and follows that clock,
    so that its rounds meet those of others. A round that its spacing does not hold never waits.
    """
    held_s = min(spacing_s, load.hold_s(longest_s))
    if wanted_in_s >= allowed_in_s or held_s <= 0.375 * longest_s:
        return max(wanted_in_s, allowed_in_s), 0.0
    cycle_s = longest_s / 2 if held_s < 0.75 * longest_s else longest_s
    early_s = max(wanted_in_s, allowed_in_s - cycle_s / 2)
    return early_s + -(beat_clock_s() + early_s) % cycle_s, cycle_s


_gatherers: WeakKeyDictionary[asyncio.AbstractEventLoop, Gatherer] = WeakKeyDictionary()


def gatherer(loop: asyncio.AbstractEventLoop) -> Gatherer:
    return _gatherers.setdefault(loop, Gatherer())

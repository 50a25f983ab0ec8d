"""What other machines' steady clocks say by now, at the least, judging by their heartbeats.

Nobody sets such a clock, so a new owner can tell how long ago an earlier one wrote something.
"""

from collections import deque

from xxhash import xxh3_64_intdigest

from cairn.cluster.directory import View
from cairn.runtime.clock import elapsed_s
from cairn.runtime.cores import machine_boot

SAMPLES = 16
"""Of a clock's latest readings, the one that came quickest counts."""
FORGET_AFTER_S = 600.0

Reading = tuple[int, int]
"""A clock's name, which changes when its machine boots, and its time in milliseconds."""


class SteadyClocks:
    def __init__(self, node: str) -> None:
        self._own = xxh3_64_intdigest(f"{node} {machine_boot()}".encode())
        self._heard: dict[int, deque[tuple[int, float]]] = {}
        """By clock, its readings and when each came."""

    def read(self) -> Reading:
        return self._own, int(1000 * elapsed_s())

    def least_age_s(self, reading: Reading) -> float:
        """Zero for a clock that was never heard."""
        (name, then_ms), now_s = reading, elapsed_s()
        samples = [(0, 0.0)] if name == self._own else self._heard.get(name, ())
        ages = ((told_ms - then_ms - 1) / 1000 + now_s - heard_s for told_ms, heard_s in samples)
        return max([0.0, *ages])

    def follow(self, view: View) -> None:
        now_s = elapsed_s()
        for worker in view.workers.values():
            if worker.steady_clock:
                name, told_ms = worker.steady_clock
                samples = self._heard.setdefault(name, deque(maxlen=SAMPLES))
                if not samples or told_ms > samples[-1][0]:
                    samples.append((told_ms, now_s))
        for name, samples in list(self._heard.items()):
            if now_s > samples[-1][1] + FORGET_AFTER_S:
                del self._heard[name]

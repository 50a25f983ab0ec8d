"""How busy this process's event loop is, and so how long it is worth holding work for a batch.

A message costs a wake-up and system calls at both ends whatever it carries, so batches save CPU.
That is worth latency only when CPU is short. Holding lowers the load, so the two settle together.
"""

from collections.abc import Callable
from math import exp

from cairn.runtime.clock import monotonic_s, wanted_cpu_s

SAMPLE_S = 0.1
SAMPLES_REMEMBERED = 5
SPARE_SHARE, FULL_SHARE = 0.15, 0.6
"""Below the first nothing is held, and from the second on holds are at their longest."""


class Load:
    """Sampled when it is asked for, so an idle process has no timer."""

    def __init__(self, busy_s: Callable[[], float], sample_s: float = SAMPLE_S) -> None:
        """`busy_s` is a clock that runs only while the thing to be measured is busy."""
        self._busy_s = busy_s
        self._sample_s = sample_s
        self._share = 0.0
        self._sampled_at, self._used_s = monotonic_s(), busy_s()

    def busy_share(self) -> float:
        """The share of recent time for which it was busy, from 0 to 1."""
        now = monotonic_s()
        if (span_s := now - self._sampled_at) >= self._sample_s:
            used_s = self._busy_s()
            latest = min(1.0, max(0.0, used_s - self._used_s) / span_s)
            kept = exp(-span_s / (SAMPLES_REMEMBERED * self._sample_s))
            self._share = latest + (self._share - latest) * kept
            self._sampled_at, self._used_s = now, used_s
        return self._share

    def pressure(self, spare_share: float, full_share: float) -> float:
        """From 0 at the first share to 1 at the second."""
        return min(1.0, max(0.0, (self.busy_share() - spare_share) / (full_share - spare_share)))

    def hold_s(self, longest_s: float) -> float:
        """Nothing while there is CPU to spare, rising to `longest_s` as it runs out."""
        return longest_s * self.pressure(SPARE_SHARE, FULL_SHARE)


load = Load(wanted_cpu_s)
"""For the event loop's thread only. It is busy while it runs or waits for a core."""

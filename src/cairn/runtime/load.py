"""How busy this process's event loop is, and so how long it is worth holding work for a batch.

A message costs a wake-up and system calls at both ends whatever it carries, so batches save CPU.
That is worth latency only when CPU is short. Holding lowers the load, so the two settle together.
"""

from math import exp

from cairn.runtime.clock import monotonic_s, wanted_cpu_s

SAMPLE_S = 0.1
MEMORY_S = 0.5
SPARE_SHARE, FULL_SHARE = 0.15, 0.6
"""Below the first nothing is held, and from the second on holds are at their longest."""


class Load:
    """Sampled when it is asked for, so an idle process has no timer."""

    def __init__(self) -> None:
        self._share = 0.0
        self._sampled_at, self._cpu_s = monotonic_s(), wanted_cpu_s()

    def busy_share(self) -> float:
        """The share of recent time for which the loop ran or waited for a core, from 0 to 1."""
        now = monotonic_s()
        if (span_s := now - self._sampled_at) >= SAMPLE_S:
            used_s = wanted_cpu_s()
            latest = min(1.0, max(0.0, used_s - self._cpu_s) / span_s)
            self._share = latest + (self._share - latest) * exp(-span_s / MEMORY_S)
            self._sampled_at, self._cpu_s = now, used_s
        return self._share

    def hold_s(self, longest_s: float) -> float:
        """Nothing while there is CPU to spare, rising to `longest_s` as it runs out."""
        pressure = (self.busy_share() - SPARE_SHARE) / (FULL_SHARE - SPARE_SHARE)
        return longest_s * min(1.0, max(0.0, pressure))


load = Load()
"""For the event loop's thread only."""

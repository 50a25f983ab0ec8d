"""The only clocks that Cairn reads, so that a simulation can replace them."""

import time
from contextlib import suppress
from functools import partial

monotonic_s = time.monotonic
"""For measuring and pacing work."""

elapsed_s = partial(time.clock_gettime, time.CLOCK_BOOTTIME)
"""For leases and deadlines. It counts a machine's suspension, so no lease outlives one."""

wall_s = time.time
"""For timestamps and expiry. Nothing about safety may rest on it."""

cpu_s = time.thread_time
"""The processor time of the calling thread."""


def wanted_cpu_s() -> float:
    """The time for which the calling thread has run, or waited for a core."""
    with suppress(OSError), open("/proc/thread-self/schedstat", "rb", buffering=0) as counts:
        return cpu_s() + int(counts.read(99).split()[1]) / 1e9
    return cpu_s()


_beat_offset_s: float | None = None


def beat_clock_s() -> float:
    """For work that is cheaper when all nodes do it at once. Nothing about safety may rest on it.

    It is the clock that the nodes' exchanges share, since wall clocks may differ by many ticks.
    """
    return wall_s() if _beat_offset_s is None else monotonic_s() + _beat_offset_s


def follow_beat_clock(offset_s: float) -> None:
    global _beat_offset_s
    _beat_offset_s = offset_s


def now_ms() -> int:
    return int(wall_s() * 1000)

"""Waking a busy event loop on a tick, and not for every packet.

Each wake-up costs system calls, and runs code that has left the processor's caches. A loop that
rests for a few milliseconds then finds many sockets ready, and its messages leave in fewer frames.
A loop with CPU to spare does not rest, and one that has work waiting never does.
"""

import asyncio
import time

from cairn.runtime.clock import monotonic_s
from cairn.runtime.load import SAMPLE_S, load

SHORTEST_TICK_S = 0.0005
QUIET_PASS_S = 0.00003
"""A pass of the loop that is this short has run nothing else."""
QUIET_PASSES = 2


class Ticks:
    def __init__(self, longest_s: float) -> None:
        self._longest_s = longest_s
        self._loop = asyncio.get_running_loop()
        self._woke_at = self._looked_at = 0.0
        self._quiet_passes = 0
        self._look()

    def _look(self) -> None:
        now = monotonic_s()
        self._quiet_passes = self._quiet_passes + 1 if now - self._looked_at < QUIET_PASS_S else 0
        if self._quiet_passes >= QUIET_PASSES:
            tick_s = load.hold_s(self._longest_s)
            if tick_s < SHORTEST_TICK_S:
                self._loop.call_later(5 * SAMPLE_S, self._look)
                return
            time.sleep(max(0.0, self._woke_at + tick_s - now))
            now = self._woke_at = monotonic_s()
            self._quiet_passes = 0
        self._looked_at = now
        self._loop.call_soon(self._look)

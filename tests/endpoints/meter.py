"""A server's CPU time to the nanosecond, which a busy machine disturbs less than wall time."""

import asyncio
import time
from dataclasses import dataclass

IDLE_SAMPLE_S = 0.5
QUIET_S, QUIET_SHARE, MOST_WAITS = 0.01, 0.2, 100


@dataclass(frozen=True, order=True)
class Cost:
    cpu_ms: float
    wall_ms: float


class Meter:
    def __init__(self, server):
        # Linux's clock_getcpuclockid(3), which Python lacks.
        self._clocks = [~process.pid << 3 | 2 for process in server.programs.living()]
        self.idle_rate = 0.0

    def _cpu_s(self):
        return sum(map(time.clock_gettime, self._clocks))

    async def calibrate(self):
        """Learn what the server spends with nobody asking, so that it can be left out."""
        rates = []
        for _ in range(3):
            began = self._cpu_s()
            await asyncio.sleep(IDLE_SAMPLE_S)
            rates.append((self._cpu_s() - began) / IDLE_SAMPLE_S)
        self.idle_rate = min(rates)

    async def rest(self):
        """Wait, for a second at most, until the server has done with earlier requests."""
        for _ in range(MOST_WAITS):
            began = self._cpu_s()
            await asyncio.sleep(QUIET_S)
            if self._cpu_s() - began < QUIET_S * QUIET_SHARE:
                return

    async def cost(self, request, settle_s=0.0):
        """Returns it with the request's result. Work in the `settle_s` after the reply counts."""
        cpu, began = self._cpu_s(), time.perf_counter()
        result = await request
        wall_s = time.perf_counter() - began
        await asyncio.sleep(settle_s)
        cpu_s = self._cpu_s() - cpu - self.idle_rate * (time.perf_counter() - began)
        return Cost(cpu_s * 1000, wall_s * 1000), result

"""Holding the vault's upkeep to a small share of a busy event loop.

Most of its cost falls in callbacks of the connections, where it cannot be told from live work. So
each step is charged an estimate. See journal/upkeep-at-full-size.md.
"""

import asyncio

from cairn.runtime.clock import monotonic_s
from cairn.runtime.load import load

SPARE_SHARE, FULL_SHARE = 0.4, 0.7
"""Of the loop's time. Below the first nothing is held back."""
LEAST_SHARE = 0.1
"""What upkeep gets of a full loop, so that a repair always ends."""
BURST_S = 1.0
"""Rests that add up to less than this are not taken, so a small job is done at once."""
BLOB_COST_S, BYTE_COST_S = 0.0015, 5e-9


def transfer_cost_s(size: int) -> float:
    """Of reading or writing so much of one blob."""
    return BLOB_COST_S + BYTE_COST_S * size


class Pace:
    def __init__(self) -> None:
        self._rested_at = 0.0

    async def take_turn(self, cost_s: float) -> None:
        """Wait before a step that will take about this much of the loop."""
        now = monotonic_s()
        rest_s = cost_s / LEAST_SHARE * load.pressure(SPARE_SHARE, FULL_SHARE)
        self._rested_at = max(self._rested_at, now - BURST_S) + rest_s
        await asyncio.sleep(max(0.0, self._rested_at - now))

"""Collecting a worker's garbage by the clock, so that no collection is long.

Python collects when allocations outnumber frees. Caches that are full free as much as they take,
so the young generation grows unnoticed to their whole size, and is then walked in one step.
"""

import asyncio
import gc
from itertools import count

INTERVAL_S = 0.2
FULL_EVERY = 9000


async def collect_garbage() -> None:
    for turn in count(1):
        await asyncio.sleep(INTERVAL_S)
        # Both younger generations at once, so that what survives is walked only one time.
        gc.collect(1 if turn % FULL_EVERY else 2)

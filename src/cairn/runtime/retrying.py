"""Trying again while part of the cluster is unavailable."""

import asyncio
import math
import time
from collections.abc import Awaitable, Callable
from typing import TypeVar

from cairn.runtime.errors import Unavailable

T = TypeVar("T")


async def persist(
    step: Callable[[], Awaitable[T]], rest_s: float, patience_s: float = math.inf
) -> T:
    """Repeat `step` while it raises `Unavailable`, and pass that on once patience runs out."""
    deadline = time.monotonic() + patience_s
    while True:
        try:
            return await step()
        except Unavailable:
            if time.monotonic() > deadline:
                raise
        await asyncio.sleep(rest_s)

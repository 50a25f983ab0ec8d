"""Trying again while part of the cluster is unavailable."""

import asyncio
import math
from collections.abc import Awaitable, Callable
from typing import TypeVar

from cairn.runtime.clock import monotonic_s
from cairn.runtime.errors import Unavailable

T = TypeVar("T")


async def persist(
    step: Callable[[], Awaitable[T]], rest_s: float, patience_s: float = math.inf
) -> T:
    """Repeat `step` while it raises `Unavailable`, and pass that on once patience runs out."""
    deadline = monotonic_s() + patience_s
    while True:
        try:
            return await step()
        except Unavailable:
            if monotonic_s() > deadline:
                raise
        await asyncio.sleep(rest_s)

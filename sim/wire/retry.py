"""Repeating an idempotent request through passing faults."""

import asyncio
import time
from collections.abc import Awaitable, Callable

from sim.wire.client import Response

_FIRST_PAUSE_SECONDS = 0.02
_LONGEST_PAUSE_SECONDS = 0.5


async def persist(
    attempt: Callable[[], Awaitable[Response]],
    patience_seconds: float,
    on_retry: Callable[[str], None] | None = None,
) -> Response:
    """Try again after a lost connection, a 429 or a 5xx. Out of patience, give the last result.

    Pauses are short, so that a measured outage is the server's and not this loop's.
    """
    deadline = time.monotonic() + patience_seconds
    pause = _FIRST_PAUSE_SECONDS
    while True:
        try:
            response = await attempt()
            passing = response.status == 429 or response.status >= 500
            if not passing or time.monotonic() >= deadline:
                return response
            reason = f"{response.request[:120]} gave {response.status} {response.body[:200]!r}"
        except OSError as error:
            if time.monotonic() >= deadline:
                raise
            reason = repr(error)
        if on_retry is not None:
            on_retry(reason)
        await asyncio.sleep(pause)
        pause = min(2 * pause, _LONGEST_PAUSE_SECONDS)

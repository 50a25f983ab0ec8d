"""What a standby's log tells its fronts about a running Synapse, and what the fronts answer."""

import asyncio
import secrets

from cairn.runtime.clock import monotonic_s
from cairn.storage.engine import prefix_end
from cairn.storage.log import Change, Log, Span

SYNAPSE_URL_KEY = b"v/synapse/url"
HOLD_KEY = b"v/synapse/hold"
"""A random value for each cutover. Empty or absent between cutovers."""
FRONT_PREFIX = b"v/synapse/fronts/"
"""For each front that forwards: the last hold that it saw, followed by `BUSY` or `IDLE`."""
BUSY, IDLE = b"busy", b"idle"

POLL_S = 0.05
SILENCE_S = 2.0
"""A front that has not seen a hold by then is taken for dead. If it lives, its writes may fail."""
DRAIN_S = 10.0
LONGEST_HOLD_S = 45.0
"""It outlasts a drain and the longest fence, but not the patience of a held request."""


async def set_synapse_url(log: Log, url: str) -> None:
    await log.commit([Change(put=[(SYNAPSE_URL_KEY, url.encode())])])


async def hold_writes(log: Log) -> bool:
    """False if Synapse has still not answered some write that a front forwarded earlier."""
    hold = secrets.token_bytes(8)
    await log.commit([Change(put=[(HOLD_KEY, hold)])])
    began_s = monotonic_s()
    while (waited_s := monotonic_s() - began_s) < DRAIN_S:
        [rows] = await log.read([Span(FRONT_PREFIX, prefix_end(FRONT_PREFIX))])
        answers = {value for _, value in rows} - {hold + IDLE}
        if not answers or (waited_s > SILENCE_S and hold + BUSY not in answers):
            return True
        await asyncio.sleep(POLL_S)
    return False


async def release_writes(log: Log) -> None:
    await log.commit([Change(put=[(HOLD_KEY, b"")])])

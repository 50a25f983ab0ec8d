"""Turning writes away, with a retry, while the disk budget has no room for them."""

import asyncio
import re
import time

from cairn.api.http import Request
from cairn.cluster.directory import Pressure
from cairn.protocol.errors import retry_later

POLL_S = 0.1
HOLD_S = 20.0
"""Compaction usually makes room within this. Clients give up at 30 s, and peers soon after."""
RETRY_AFTER_MS = 30_000
"""Some clients try only three times, so each wait must be long."""
MAX_HELD = 10_000

_UPLOAD = re.compile(r"/_matrix/media/[^/]+/(upload|create)")
_STORES_NOTHING_MUCH = re.compile(
    r"/_(synapse|cairn)/|/_matrix/key/"
    r"|/_matrix/federation/v1/(get_missing_events/|user/keys/|publicRooms)"
    r"|/_matrix/client/[^/]+/(login|logout|keys/(query|claim)|publicRooms|user_directory/"
    r"|account/(password|deactivate)|delete_devices|user/[^/]+/filter|[^/]+/sync"
    r"|rooms/[^/]+/(redact|typing)/)"
)
_held: set[Request] = set()


async def admit(request: Request) -> None:
    """Call this for a request that arrives while the view shows any pressure."""
    if request.method not in ("POST", "PUT") or _STORES_NOTHING_MUCH.match(request.path):
        return
    limit = Pressure.NO_UPLOADS if _UPLOAD.match(request.path) else Pressure.NO_WRITES
    deadline = time.monotonic() + HOLD_S
    _held.add(request)
    try:
        while request.front.cluster.view.pressure >= limit:
            if time.monotonic() > deadline or len(_held) > MAX_HELD:
                raise retry_later("The server's disk budget is full", RETRY_AFTER_MS)
            await asyncio.sleep(POLL_S)
    finally:
        _held.remove(request)

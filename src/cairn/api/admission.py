"""Turning writes away, with a retry, while the disk budget has no room for them."""

import asyncio
import re
import time

from cairn.api.http import Request
from cairn.cluster.front import Front
from cairn.cluster.ownership.directory import Pressure
from cairn.protocol.errors import retry_later

POLL_S = 0.1
HOLD_S = 20.0
"""Compaction usually makes room within this. Clients give up at 30 s, and peers soon after."""
RETRY_AFTER_MS = 30_000
"""Some clients try only three times, so each wait must be long."""
MAX_HELD = 10_000
PACED_BELOW_BYTES = 1_000_000_000
PACE_PER_S = 0.04
"""The share of a small budget that may arrive in a second. Unpaced, a burst could fill all of it
in the second or two that the governor takes to see the disks grow and to refuse."""
BURST_S = 0.5

_UPLOAD = re.compile(r"/_matrix/media/[^/]+/(upload|create)")
_STORES_NOTHING_MUCH = re.compile(
    r"/_(synapse|cairn)/|/_matrix/key/"
    r"|/_matrix/federation/v1/(get_missing_events/|user/keys/|publicRooms)"
    r"|/_matrix/client/[^/]+/(login|logout|keys/(query|claim)|publicRooms|user_directory/"
    r"|account/(password|deactivate)|delete_devices|user/[^/]+/filter|[^/]+/sync"
    r"|rooms/[^/]+/(redact|typing)/)"
)
_held: set[Request] = set()


class _Pace:
    def __init__(self, front: Front) -> None:
        self.paid_until = 0.0


def _is_write(request: Request) -> bool:
    return request.method in ("POST", "PUT") and not _STORES_NOTHING_MUCH.match(request.path)


def charge(request: Request) -> None:
    """For an admitted request that succeeded, so that a stranger cannot slow others down."""
    view, size = request.front.cluster.view, int(request.header("content-length") or 0)
    if size and 0 < view.budget_bytes < PACED_BELOW_BYTES and _is_write(request):
        pace, fronts = request.front.service(_Pace), max(1, len(view.fronts()))
        cost_s = min(size * fronts / (PACE_PER_S * view.budget_bytes), HOLD_S / 2)
        pace.paid_until = max(pace.paid_until, time.monotonic() - BURST_S) + cost_s


async def admit(request: Request) -> None:
    """Call this, and later `charge`, while the view shows any pressure or the budget is small."""
    if not _is_write(request):
        return
    limit = Pressure.NO_UPLOADS if _UPLOAD.match(request.path) else Pressure.NO_WRITES
    deadline, pace = time.monotonic() + HOLD_S, request.front.service(_Pace)
    _held.add(request)
    try:
        await asyncio.sleep(min(pace.paid_until - time.monotonic(), HOLD_S))
        while request.front.cluster.view.pressure >= limit:
            if time.monotonic() > deadline or len(_held) > MAX_HELD:
                raise retry_later("The server's disk budget is full", RETRY_AFTER_MS)
            await asyncio.sleep(POLL_S)
    finally:
        _held.remove(request)

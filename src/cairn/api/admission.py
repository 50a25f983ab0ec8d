"""Reserving a request's bytes against the disk budget, before its handler runs."""

import re
from collections.abc import Awaitable, Callable
from typing import TypeVar

from cairn.api.http import Request
from cairn.cluster.budget.pacing import LARGE_BYTES, Lane, Pacing

T = TypeVar("T")

ROWS_BYTES = 1000
"""What even an empty write stores: an event's envelope and its indexes."""
MOST_IN_ADVANCE = LARGE_BYTES
"""A length is only a claim until the request has succeeded, and then the rest is charged."""

_EXCEPTIONS = re.compile(
    r"(?P<essential>/_matrix/client/[^/]+/(rooms/[^/]+/redact/|user/[^/]+/filter))"
    r"|/_(synapse|cairn)/|/_matrix/key/"
    r"|/_matrix/media/[^/]+/upload"  # reserved chunk by chunk
    r"|/_matrix/federation/v1/(get_missing_events/|user/keys/|publicRooms)"
    r"|/_matrix/client/[^/]+/(login|logout|keys/(query|claim)|publicRooms|user_directory/"
    r"|account/(password|deactivate)|delete_devices|[^/]+/sync|rooms/[^/]+/typing/)"
)
"""What is not an ordinary write. Apart from the essentials, these store nothing that grows."""


def lane_of(request: Request) -> Lane | None:
    if request.method not in ("POST", "PUT"):
        return None
    if (exception := _EXCEPTIONS.match(request.path)) is None:
        return Lane.WRITES
    return Lane.ESSENTIALS if exception["essential"] else None


async def admitted(request: Request, lane: Lane, handle: Callable[[], Awaitable[T]]) -> T:
    """Holds the request while there is no room, and in the end refuses it with a retry."""
    bucket, length = request.front.service(Pacing).lanes[lane], request.header("content-length")
    size = ROWS_BYTES + (int(length) if length and length.isdigit() else MOST_IN_ADVANCE)
    advance = min(size, MOST_IN_ADVANCE)
    if not bucket.try_take(size, advance):
        # A token, or the start of a server's signature, which names it.
        sender = (request.header("authorization") or "").partition(",")[0]
        await bucket.take(sender[:300], size, advance)
    try:
        reply = await handle()
    except BaseException:
        bucket.give_back(advance)
        raise
    bucket.give_back(advance - size)
    return reply

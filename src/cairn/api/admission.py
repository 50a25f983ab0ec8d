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
"""A length is only a claim until the body has come. Then the request waits for the rest."""

_EXCEPTIONS = re.compile(
    r"(?P<essential>/_matrix/client/[^/]+/(rooms/[^/]+/redact/|user/[^/]+/filter))"
    r"|/_(synapse|cairn)/|/_matrix/key/|/_matrix/cairn/(?!oidc/register)"
    r"|/_matrix/media/[^/]+/upload"  # reserved chunk by chunk
    r"|/_matrix/federation/v1/(get_missing_events/|user/keys/|publicRooms)"
    r"|/_matrix/client/[^/]+/(login|logout|refresh|keys/(query|claim)|publicRooms|user_directory/"
    r"|account/(password|deactivate)|delete_devices|[^/]+/sync|rooms/[^/]+/typing/"
    r"|user/[^/]+/openid/|(uk\.timedout\.msc4323/)?admin/(suspend|lock)/)"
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
    # A token, or the start of a server's signature, which names it.
    sender = (request.header("authorization") or "").partition(",")[0][:300]
    await bucket.take(sender, size, taken := min(size, MOST_IN_ADVANCE))

    async def take_the_rest(body_bytes: int) -> None:
        nonlocal size, taken
        if (size := ROWS_BYTES + body_bytes) > taken:
            await bucket.take(sender, size, size - taken)
            taken = size

    request.on_body = take_the_rest
    try:
        reply = await handle()
    except BaseException:
        bucket.give_back(taken)
        raise
    finally:
        request.on_body = None
    bucket.give_back(taken - size)
    return reply

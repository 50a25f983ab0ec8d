"""Waiting for room in the disk budget before storing what we have fetched.

No request of anybody's has reserved those bytes: a join of a few hundred can bring millions.
"""

from collections.abc import Iterable

from msgspec import Raw

from cairn.cluster.budget.pacing import LARGE_BYTES, Lane, Pacing
from cairn.cluster.front import Front
from cairn.federation.errors import RemoteError
from cairn.protocol.errors import MatrixError


class NoSpace(RemoteError):
    """Our own passing fault. It says nothing of the server that was asked."""


async def reserve_for(front: Front, room_id: str, events: Iterable[Raw]) -> None:
    """In pieces, so that members' sends go first, and nothing is overdrawn."""
    bucket, size = front.service(Pacing).lanes[Lane.WRITES], sum(map(len, events))
    try:
        for start in range(0, size, LARGE_BYTES):
            piece = min(LARGE_BYTES, size - start)
            await bucket.take(room_id, piece, piece)
    except MatrixError as full:
        raise NoSpace(full.status, full.errcode, full.message, full.extra) from None

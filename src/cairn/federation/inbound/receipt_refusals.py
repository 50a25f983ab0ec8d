"""Refusing a transaction whose receipts have no space to wait in, but not for long.

The space may be held by events that are about to be judged. It may also be held for 30 days, and a
refusal stops all that the server sends. So it is refused for a short while, and seldom.
"""

import logging

from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import retry_later
from cairn.rooms.client.receipts import ByRoom, receive_receipts
from cairn.runtime import clock

logger = logging.getLogger(__name__)

PATIENCE_S = 60.0
REST_S = 3600.0
"""From a server's first refusal until it can be refused anew."""
RETRY_MS = 5000


class _Refused:
    def __init__(self, shard: Shard) -> None:
        self.since_s: dict[str, float] = {}
        """By server. Each is in one of the shard's rooms."""


def take_receipts(shard: Shard, origin: str, receipts: ByRoom) -> None:
    """Those that fit are saved even if it refuses. Pauses."""
    if receive_receipts(shard, receipts):
        return
    refused, now_s = shard.local(_Refused), clock.monotonic_s()
    refused.since_s = {name: at for name, at in refused.since_s.items() if now_s < at + REST_S}
    if now_s < refused.since_s.setdefault(origin, now_s) + PATIENCE_S:
        raise retry_later("Too many of this server's receipts await their readers' joins", RETRY_MS)
    logger.info("Receipts from %s are dropped, as they have no space to await a join", origin)

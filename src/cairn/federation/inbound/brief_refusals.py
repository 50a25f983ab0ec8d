"""Refusing a transaction for the sake of one item that would be lost just now, but not for long.

What the item lacks may come in seconds, or never, and a refusal stops all that the server sends.
So a server is refused for a short while, and seldom.
"""

from cairn.cluster.shard.shard import Shard
from cairn.protocol.errors import retry_later
from cairn.runtime import clock

PATIENCE_S = 60.0
REST_S = 3600.0
"""From a server's first refusal until it can be refused anew for that reason."""
RETRY_MS = 5000


class BriefRefusals:
    def __init__(self, shard: Shard) -> None:
        self._since_s: dict[tuple[str, str], float] = {}
        """By server and reason. Each server is in one of the shard's rooms."""

    def refuse(self, origin: str, reason: str) -> None:
        """Raises a 429, unless that has gone on for long enough."""
        now_s = clock.monotonic_s()
        self._since_s = {key: at for key, at in self._since_s.items() if now_s < at + REST_S}
        if now_s < self._since_s.setdefault((origin, reason), now_s) + PATIENCE_S:
            raise retry_later(reason, RETRY_MS)

    def forget(self, origin: str, reason: str) -> None:
        """The fault has passed, so the next is worth waiting for too."""
        self._since_s.pop((origin, reason), None)

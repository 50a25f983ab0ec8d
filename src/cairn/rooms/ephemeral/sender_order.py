"""Putting another server's notices of typing and presence back in the order of their sending.

Two transactions may come through different fronts, and reach the shard in either order. Both are
dated by the sender's own clock, so no two clocks need to agree.
"""

from cairn.cluster.shard.shard import Shard
from cairn.runtime.cache import Cache
from cairn.runtime.memory import MIB, MemoryClass

LONGEST_DELAY_MS = 60_000
"""A notice that is dated earlier still is from a clock that has been set back."""
_NEWEST = MemoryClass("dates of remote notices", 8 * MIB)


class SenderOrder:
    def __init__(self, shard: Shard) -> None:
        self._newest: Cache[str, int] = Cache(_NEWEST, lambda subject, _: 150 + len(subject))

    def admits(self, subject: str, sent_ms: int) -> bool:
        """False if a later notice about the same subject has already taken effect."""
        if 0 < self._newest.get(subject, 0) - sent_ms <= LONGEST_DELAY_MS:
            return False
        self._newest[subject] = sent_ms
        return True

"""Telling whether a position that was given out belongs to this shard's history.

A shard that comes back from a backup or a copy uses its later positions again, for other things.
So each opening starts an *era* with a random name, and whoever keeps a position keeps its era too.
The shard remembers where each era ended. A position from a future that was rolled back then names
an era that the shard never had, or lies past that era's end, however far the shard has gone since.
"""

import secrets

from msgspec import Struct

from cairn.cluster.shard.budget_classes import WORKING
from cairn.cluster.shard.operations import operation
from cairn.cluster.shard.shard import Shard
from cairn.cluster.shard.tables import Keep, Records, Retention

MAX_ERAS = 512
"""A position from an era that has been forgotten counts as rolled back, which is safe."""
LINEAGE_ERAS = 3
ANY_ERA = 1
"""For a position that is vouched for in another way."""
LOST_ERA = 2
"""No shard has had it. For a position that is known in another way to be rolled back."""
BLOCK_POSITIONS = 4096
_RANDOM_BITS = 24
"""Below a count of openings, so that later eras have greater names."""


class _Row(Struct, array_like=True):
    current: int = 0
    """Era 0 is all that came before eras were kept."""
    ends: dict[int, int] = {}


ERAS = Records(
    175, "eras", _Row, Retention(Keep.EXPIRES, f"The last {MAX_ERAS}, in one row.", (WORKING,))
)


class Lineage(Struct, array_like=True, gc=False):
    """A shard's last few eras, by which a front can accept most tokens without asking it."""

    current: int = 0
    ends: dict[int, int] = {}

    def has(self, era: int, position: int) -> bool:
        return era == self.current or position <= self.ends.get(era, -1)


class Eras:
    """Made as the shard opens, so that its row is committed with the era's first position."""

    def __init__(self, shard: Shard) -> None:
        row = ERAS.get(shard) or _Row()
        count = (row.current >> _RANDOM_BITS) + 1
        self.current = count << _RANDOM_BITS | secrets.randbits(_RANDOM_BITS)
        self._shard = shard
        self._ends = dict([*row.ends.items(), (row.current, shard.position)][-MAX_ERAS:])
        self.lineage = Lineage(self.current, dict(list(self._ends.items())[-LINEAGE_ERAS:]))
        ERAS.put(shard, value=_Row(self.current, self._ends))

    def start_after(self, position: int) -> None:
        """For an empty shard that takes over the positions of another server, as its era 0."""
        self._shard.position = self._ends[0] = max(self._shard.position, position)
        self._shard.next_position()
        ERAS.put(self._shard, value=_Row(self.current, self._ends))

    def surviving(self, era: int, position: int) -> int:
        """How much of the history up to this position is also this shard's."""
        if LOST_ERA < era < 1 << _RANDOM_BITS:
            return min(position, (era - LOST_ERA) * BLOCK_POSITIONS, self._shard.position)
        end = self._shard.position if era in (self.current, ANY_ERA) else self._ends.get(era, 0)
        return min(position, end)

    def has(self, era: int, position: int) -> bool:
        return self.surviving(era, position) == position


def parted_after(blocks: int) -> int:
    """Like `LOST_ERA`, for a history that is known to share so many blocks of positions."""
    return min(LOST_ERA + blocks, (1 << _RANDOM_BITS) - 1)


def follows_from(later: Shard, earlier: Shard) -> bool:
    """Whether one stored copy of a shard is known to have all of another's history."""
    row, era = ERAS.get(later) or _Row(), (ERAS.get(earlier) or _Row()).current
    return earlier.position <= (later.position if era == row.current else row.ends.get(era, -1))


def era_of(shard: Shard) -> int:
    return shard.local(Eras).current


@operation("cluster.is_in_history")
def is_in_history(shard: Shard, index: int, era: int, position: int) -> bool:
    return shard.local(Eras).has(era, position)
